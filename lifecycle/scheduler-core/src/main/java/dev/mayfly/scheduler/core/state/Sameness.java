package dev.mayfly.scheduler.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import dev.mayfly.scheduler.core.state.Lineage.Version;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What makes two jobs of a key the same. They do the same <em>work</em> if they have one query,
 * their files have the same names and bytes, and the outputs that they read came from the same
 * work. No time or ETag plays a part, so that holds through copies, lost logs and a forgotten
 * history. The client compares the files, and gives equal ones an equal listing hash.
 */
final class Sameness {
  private final State state;
  private final Lineage lineage;

  Sameness(State state) {
    this.state = state;
    lineage = state.lineage;
  }

  /** Notes the work of a job in its result, which the lineage does not hold yet. */
  static void describe(Result result, Job job, Lineage lineage) {
    ReserveJob request = job.reservation;
    if (request.getListingHash().isEmpty() || request.getContested()) {
      return;
    }
    result.listing = request.getListingHash();
    result.work = workOf(request, result.listing, sourcesOf(result, lineage));
    result.listedAtMs =
        lineage.of(result.key).stream()
            .filter(earlier -> earlier.listing.equals(result.listing))
            .mapToLong(earlier -> earlier.listedAtMs)
            .reduce(job.seal.getAtMs(), Math::min);
  }

  /**
   * The result with whose files a retry is to compare its own. That can mean reading them, so a
   * lost one counts only while something that was made from it stands.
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

  /** Whether a request reads the very files and versions that a job has read. */
  boolean hasSameInput(Job job, ReserveJob request) {
    return job.reservation.getInputHash().equals(request.getInputHash())
        || lineage
            .of(job)
            .filter(its -> !its.listing.isEmpty() && its.listing.equals(request.getListingHash()))
            .filter(its -> Arrays.equals(its.sources.numbers, numbersRead(request)))
            .isPresent();
  }

  /** A version that the lineage does not know has the number zero. */
  private long[] numbersRead(ReserveJob request) {
    return lineage.readBy(request).keySet().stream()
        .mapToLong(read -> lineage.find(read).map(result -> result.number).orElse(0L))
        .distinct()
        .sorted()
        .toArray();
  }

  boolean doesSameWork(Result result, ReserveJob request) {
    return result.work != 0
        && result.work == workOf(request, request.getListingHash(), sourcesOf(request));
  }

  /** Whether a request differs from a result only in what a copy of the bucket may have changed. */
  boolean isInDoubt(Result result, ReserveJob request) {
    if (!request.getQueryUnsure()) {
      return request.getFilesUnsure()
          && result.work == workOf(request, result.listing, sourcesOf(request));
    }
    Job job = state.job(result.job);
    return !doesSameWork(result, request)
        && sourcesOf(request).equals(sourcesOf(result, lineage))
        && (job == null || !job.reservation.getInputHash().equals(request.getInputHash()));
  }

  private static long workOf(ReserveJob job, String listing, List<String> sources) {
    String work =
        String.join("\0", job.getKey(), job.getRequestHash(), listing, sources.toString());
    return ByteBuffer.wrap(Hashes.sha256().digest(work.getBytes(UTF_8))).getLong();
  }

  private List<String> sourcesOf(ReserveJob request) {
    return inOrder(
        lineage.readBy(request).keySet().stream()
            .map(read -> lineage.find(read).map(Sameness::nameOf).orElseGet(() -> nameOf(read))));
  }

  private static List<String> sourcesOf(Result result, Lineage lineage) {
    return inOrder(lineage.numbered(result.sources.numbers).stream().map(Sameness::nameOf));
  }

  private static List<String> inOrder(Stream<String> names) {
    return names.sorted().distinct().toList();
  }

  /** A result of unknown work is like no other. */
  private static String nameOf(Result source) {
    return source.work == 0
        ? nameOf(new Version(source.path, source.firstVersion, source.job))
        : source.path + " of " + source.work;
  }

  private static String nameOf(Version version) {
    return version.path() + " by " + (version.job().isEmpty() ? version.version() : version.job());
  }
}
