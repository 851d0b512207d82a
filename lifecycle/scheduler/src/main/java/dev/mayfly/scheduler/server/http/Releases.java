package dev.mayfly.scheduler.server.http;

import dev.mayfly.http.Exchange;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.server.upgrade.UnstatedReleases;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Turns away the clients and gateways whose release does not support the cluster's level, and
 * remembers those that would not support a higher one. Thread-safe.
 */
final class Releases {
  /** A gateway calls the leader several times in this. */
  static final Duration WINDOW = Duration.ofSeconds(20);

  private record Sighting(Release release, String user, long atNanos) {}

  private final Release own;
  private final LongSupplier nanos;

  /** By the caller's level, which is below this member's own. */
  private final Map<Integer, Sighting> older = new HashMap<>();

  private long watchedTerm;
  private long watchedSinceNanos;

  Releases(Release own, LongSupplier nanos) {
    this.own = own;
    this.nanos = nanos;
  }

  /** A request that states none is taken to be written for this release. */
  static Release statedIn(Exchange request) {
    String header = request.header(Release.HEADER);
    return header == null
        ? UnstatedReleases.of(request).orElse(Release.CURRENT)
        : Release.parse(header)
            .orElseThrow(
                () -> Json.invalid(Release.HEADER + " must be like '" + Release.CURRENT + "'"));
  }

  /** The level of the job that a request brings. A leader serves no later one than its own. */
  static int levelOfJobIn(Exchange request) {
    Release stated = statedIn(request);
    Json.check(
        stated.level() <= Release.CURRENT.level(),
        "the leader is from Mayfly %s, and can't run a job that %s plans; upgrade the schedulers first"
            .formatted(Release.CURRENT.version(), stated.version()));
    return stated.level();
  }

  synchronized void admit(Release stated, String user, int level) {
    // A leader's first records bring an older log up to that level.
    Optional<String> problem = stated.problemAt(Math.max(level, own.oldestLevel()), "this client");
    if (problem.isPresent()) {
      throw Json.invalid(problem.get());
    }
    if (stated.level() < own.level()) {
      older.put(stated.level(), new Sighting(stated, user, nanos.getAsLong()));
    }
  }

  /**
   * How much longer a leader must listen before it knows who calls it. The first call starts that.
   */
  synchronized Duration stillToWatch(long term) {
    if (term != watchedTerm) {
      watchedTerm = term;
      watchedSinceNanos = nanos.getAsLong();
    }
    return WINDOW.minusNanos(nanos.getAsLong() - watchedSinceNanos);
  }

  /** Names the recent callers that do not support a level. */
  synchronized List<String> obstaclesTo(int level) {
    return older.values().stream()
        .filter(seen -> nanos.getAsLong() - seen.atNanos() < WINDOW.toNanos())
        .filter(seen -> !seen.release().supports(level))
        .map(
            seen ->
                "a client or gateway of Mayfly %s called as %s in the last %d s; upgrade it if it still runs"
                    .formatted(seen.release().version(), seen.user(), WINDOW.toSeconds()))
        .toList();
  }
}
