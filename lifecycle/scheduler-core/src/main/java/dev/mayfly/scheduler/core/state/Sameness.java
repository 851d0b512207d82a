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
 *
 * <p>A job that gave no listing, as none of 0.3.0 did, is known only by all the ETags that it read.
 */
final class Sameness {
  /** How the listing of such a job's result begins. */
  private static final String BY_ETAGS = "=";

  private final Lineage lineage;

  Sameness(Lineage lineage) {
    this.lineage = lineage;
  }

  /** Notes the work of a job in its result, which the lineage does not hold yet. */
  void describe(Result result, Job job) {
    ReserveJob request = job.reservation;
    boolean listed = !request.getListingHash().isEmpty();
    if (request.getContested() || !(listed || request.getRetry())) {
      return;
    }
    List<String> sources = sourcesOf(result);
    result.query = queryOf(request);
    result.listing = listed ? request.getListingHash() : byEtags(request);
    result.work =
        lineage.of(result.key).reversed().stream()
            .limit(1)
            .filter(last -> doesSameWork(last, request, sources))
            .mapToLong(last -> last.work)
            .findFirst()
            .orElseGet(() -> hash(result.query + "\0" + result.listing + "\0" + sources));
    result.listedAtMs =
        lineage.of(result.key).stream()
            .filter(earlier -> earlier.listing.equals(result.listing))
            .mapToLong(earlier -> earlier.listedAtMs)
            .reduce(job.seal.getAtMs(), Math::min);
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
        || lineage
            .of(job)
            .filter(its -> hasSameFiles(its, request))
            .filter(its -> Arrays.equals(its.sources.numbers, numbersRead(request)))
            .isPresent();
  }

  private static boolean hasSameFiles(Result result, ReserveJob request) {
    return !result.listing.isEmpty() && result.listing.equals(request.getListingHash());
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
    return doesSameWork(result, request, sourcesOf(request));
  }

  private boolean doesSameWork(Result result, ReserveJob request, List<String> sources) {
    return hasSameQuery(result, request)
        && (result.listing.equals(byEtags(request))
            || (hasSameFiles(result, request) && sources.equals(sourcesOf(result))));
  }

  static boolean hasSameQuery(Result result, ReserveJob request) {
    return result.query == queryOf(request);
  }

  /** Whether the outputs that a request reads came from the same work as a result's. */
  boolean hasSameSources(Result result, ReserveJob request) {
    return sourcesOf(request).equals(sourcesOf(result));
  }

  /** Whether a request reads outputs that are newer than a result, but were only made again. */
  boolean readsOnlyRemakes(ReserveJob request, Result since) {
    List<Result> newer =
        lineage.numbered(numbersRead(request)).stream()
            .filter(source -> source.number > since.number && source.isOfAKnownKey())
            .toList();
    return !newer.isEmpty() && newer.stream().allMatch(source -> wasMadeBefore(source, since));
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

  private List<String> sourcesOf(ReserveJob request) {
    return inOrder(
        lineage.readBy(request).keySet().stream()
            .map(read -> lineage.find(read).map(Sameness::nameOf).orElseGet(() -> nameOf(read))));
  }

  private List<String> sourcesOf(Result result) {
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
