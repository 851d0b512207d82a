package dev.mayfly.scheduler.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import dev.mayfly.scheduler.core.state.Lineage.Version;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What makes two jobs of a key the same. They do the same <em>work</em> if they have one query,
 * their files have the same names and bytes, and the outputs that they read came from the same
 * work. No time or ETag plays a part, so that holds through copies, lost logs and a forgotten
 * history. The client compares the files.
 *
 * <p>The same work may give other rows, as code need not be deterministic. So a source that was
 * made again proves a job's input unchanged only if it has the same bytes. If not, the input is in
 * doubt.
 *
 * <p>A job that gave no listing, as none of 0.3.0 did, is known only by all the ETags that it read.
 */
final class Sameness {
  /** How the listing of such a job's result begins. */
  private static final String BY_ETAGS = "=";

  private final State state;
  private final Lineage lineage;

  Sameness(State state) {
    this.state = state;
    lineage = state.lineage;
  }

  /** Identifies the bytes of a job's output. */
  static long contentOf(Job job) {
    MessageDigest digest = Hashes.sha256();
    for (ObjectRef file : job.outputSegments()) {
      digest.update((file.getSize() + " " + file.getCrc32C() + " ").getBytes(UTF_8));
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /**
   * Notes the work of a job in its result, which the lineage does not hold yet. One that may have
   * been the same as its key's last counts as that, so the doubt passes to its readers.
   */
  void describe(Result result, Job job) {
    ReserveJob request = job.reservation;
    result.sealedAtMs = job.seal.getAtMs();
    result.retried = request.getRetry();
    result.content = job.seal.getContent();
    boolean listed = !request.getListingHash().isEmpty();
    if (request.getContested() || !(listed || request.getRetry())) {
      return;
    }
    Reading reading = new Reading(request, lineage.numbered(result.sources.numbers), List.of());
    result.query = queryOf(request);
    result.listing = listed ? request.getListingHash() : byEtags(request);
    // The notes name the jobs that were read, which differ though their work does not.
    String files = InputListing.withoutNotes(result.listing);
    result.work =
        toCompareWith(result.key)
            .filter(last -> reading.doesSameWork(last) || reading.doubt(last).isPresent())
            .map(last -> last.work)
            .orElseGet(() -> hash(result.query + "\0" + files + reading.names(Sameness::byWork)));
  }

  /**
   * The result with which a retry is compared. That can mean reading its files, so a lost one
   * counts only while something that was made from it stands.
   */
  Optional<Result> toCompareWith(SubmitKey key) {
    List<Result> newestFirst = lineage.of(key).reversed();
    return newestFirst.stream()
        .filter(result -> !result.lost)
        .findFirst()
        .or(() -> newestFirst.stream().findFirst().filter(this::hasStandingOffspring))
        .filter(result -> !result.listing.isEmpty());
  }

  private boolean hasStandingOffspring(Result result) {
    return lineage.offspring(List.of(result)).stream().anyMatch(made -> !made.gone);
  }

  static boolean isKnownByEtags(Result result) {
    return result.listing.startsWith(BY_ETAGS);
  }

  /** Whether a request reads the very files and versions that a job has read. */
  boolean hasSameInput(Job job, ReserveJob request) {
    return job.reservation.getInputHash().equals(request.getInputHash())
        || lineage.of(job).filter(of(request)::hasSameVersions).isPresent();
  }

  Reading of(ReserveJob request) {
    Set<Version> reads = lineage.readBy(request).keySet();
    return new Reading(
        request,
        reads.stream().flatMap(read -> lineage.find(read).stream()).toList(),
        reads.stream().filter(read -> lineage.find(read).isEmpty()).toList());
  }

  /** A request and the outputs that it reads, to be compared with an earlier result of its key. */
  final class Reading {
    private final ReserveJob request;
    private final List<Result> known;
    private final List<Version> unknown;

    private Reading(ReserveJob request, List<Result> known, List<Version> unknown) {
      this.request = request;
      this.known = known;
      this.unknown = unknown;
    }

    boolean doesSameWork(Result earlier) {
      return isSame(earlier, Sameness::byWork);
    }

    /** Whether it does the same work on the same bytes. */
    boolean isUnchanged(Result earlier) {
      return isSame(earlier, source -> byWork(source) + " " + byContent(source));
    }

    private boolean hasSameVersions(Result earlier) {
      return hasSameFiles(earlier) && hasSameSources(earlier, source -> "" + source.number);
    }

    private boolean isSame(Result earlier, Function<Result, String> name) {
      return earlier.query == queryOf(request)
          && (earlier.listing.equals(byEtags(request))
              || (hasSameFiles(earlier) && hasSameSources(earlier, name)));
    }

    private boolean hasSameFiles(Result earlier) {
      return !earlier.listing.isEmpty()
          && List.of(request.getListingHash(), request.getSameAs()).contains(earlier.listing);
    }

    private boolean hasSameSources(Result earlier, Function<Result, String> name) {
      List<Result> its = lineage.numbered(earlier.sources.numbers);
      return names(name).equals(new Reading(request, its, List.of()).names(name));
    }

    private List<String> names(Function<Result, String> name) {
      return Stream.concat(known.stream().map(name), unknown.stream().map(Sameness::nameOf))
          .sorted()
          .distinct()
          .toList();
    }

    /** Why it is not known whether it has changed since a result's job, if that is so. */
    Optional<String> doubt(Result earlier) {
      String copied = "the bucket has been copied since, and nothing shows whether ";
      String remade = "what it read has been made again, and nothing shows whether ";
      if (doesSameWork(earlier)) {
        return Optional.of(remade + "that has the same rows").filter(_ -> !isUnchanged(earlier));
      }
      boolean sameSources = hasSameSources(earlier, Sameness::byWork);
      if (request.getQueryUnsure() && sameSources && !hasSameEtags(earlier)) {
        return Optional.of(copied + "its code has changed, as it has no source");
      }
      if (earlier.query != queryOf(request) || request.getListingHash().isEmpty()) {
        return Optional.empty();
      }
      if (!isKnownByEtags(earlier)) {
        return Optional.of(copied + "its files have changed, as their bytes don't give their ETags")
            .filter(_ -> request.getFilesUnsure() && sameSources);
      }
      String etags = "its input has changed, as Mayfly 0.3.0 kept only ETags";
      return state.markers().wasCopiedSince(earlier.sealedAtMs)
          ? Optional.of(copied + etags)
          : Optional.of(remade + etags).filter(_ -> readsOnlyRemakes(earlier));
    }

    private boolean hasSameEtags(Result earlier) {
      Job job = state.job(earlier.job);
      return job != null && job.reservation.getInputHash().equals(request.getInputHash());
    }

    /** Whether it reads outputs that are newer than a result, but were only made again. */
    private boolean readsOnlyRemakes(Result since) {
      List<Result> newer =
          known.stream()
              .filter(source -> source.number > since.number && source.isOfAKnownKey())
              .toList();
      return !newer.isEmpty() && newer.stream().allMatch(source -> wasMadeBefore(source, since));
    }
  }

  private boolean wasMadeBefore(Result source, Result reader) {
    return source.work != 0
        && lineage.of(source.key).stream()
            .anyMatch(first -> first.number < reader.number && first.work == source.work);
  }

  private static long queryOf(ReserveJob request) {
    return hash(request.getKey() + "\0" + request.getRequestHash());
  }

  private static String byEtags(ReserveJob request) {
    return BY_ETAGS + Long.toHexString(hash(request.getInputHash()));
  }

  private static long hash(String text) {
    return ByteBuffer.wrap(Hashes.sha256().digest(text.getBytes(UTF_8))).getLong();
  }

  private static String byContent(Result source) {
    return source.content == 0 ? "number " + source.number : "bytes " + source.content;
  }

  /** A result of unknown work is like no other. */
  private static String byWork(Result source) {
    return source.work == 0
        ? nameOf(new Version(source.path, source.firstVersion, source.job))
        : source.path + " of " + source.work;
  }

  private static String nameOf(Version version) {
    return version.path() + " by " + (version.job().isEmpty() ? version.version() : version.job());
  }
}
