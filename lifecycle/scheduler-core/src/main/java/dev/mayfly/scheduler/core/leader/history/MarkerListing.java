package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.cluster.Markers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One listing of the bucket's markers.
 *
 * @param number grows with the time at which a listing began
 * @param beganAtMs that time, in Unix milliseconds
 * @param era the log's at that time
 * @param expected the marker that was the last confirmed one at that time
 * @param expectedAtMs when the store had taken that marker, or zero
 * @param storedAtMs the listed markers, each with the time that the store now gives it, or zero
 * @param keys all that was listed
 * @param hasReceipts whether receipts were looked for, and some were found
 * @param hasUnknownCopies whether the bucket was found to have commits, and the log none
 */
record MarkerListing(
    long number,
    long beganAtMs,
    long era,
    @Nullable MarkerKey expected,
    long expectedAtMs,
    Map<MarkerKey, Long> storedAtMs,
    Set<String> keys,
    boolean hasReceipts,
    boolean hasUnknownCopies) {
  static final String UNFINISHED =
      "an 'accept-loss' has begun and has not finished. If it has failed, run 'mayfly accept-loss'"
          + " again, with the disk that is to stay";

  /** Some of a store's answers give a time to the second. */
  private static final long SAME_TIME_MS = 1000;

  /** The markers in storage's answer to a request for them, with their times. A spare will do. */
  static Map<MarkerKey, Long> markersIn(Event.ChoreResult listing) {
    Map<MarkerKey, Long> listed = new HashMap<>();
    BiConsumer<String, Long> note =
        (key, at) ->
            MarkerKey.parseEither(key)
                .filter(marker -> !listed.containsKey(marker) || key.equals(marker.toString()))
                .ifPresent(marker -> listed.put(marker, at));
    ((Event.Dated) listing).storedAtMs().forEach(note);
    return listed;
  }

  static Set<String> keysIn(Event.ChoreResult listing) {
    return ((Event.Dated) listing).storedAtMs().keySet();
  }

  /** Whether it is of a disk with this marker, or with one that was confirmed after it. */
  boolean shows(MarkerKey marker) {
    return storedAtMs.containsKey(marker)
        || (expected != null
            && expected.sequence() > marker.sequence()
            && storedAtMs.containsKey(expected));
  }

  MarkerListing withUnknownCopies() {
    return new MarkerListing(
        number, beganAtMs, era, expected, expectedAtMs, storedAtMs, keys, hasReceipts, true);
  }

  /** Oldest first. */
  List<MarkerKey> listed() {
    return storedAtMs.keySet().stream().sorted(Comparator.comparing(MarkerKey::toString)).toList();
  }

  /**
   * A marker whose time is logged was written once, so one with a new time was put there by a tool
   * that copies objects. Nothing shows whether that has reached all the others.
   */
  private boolean isCopy() {
    long now = expected == null ? 0 : storedAtMs.getOrDefault(expected, 0L);
    return now > 0 && expectedAtMs > 0 && Math.abs(now - expectedAtMs) >= SAME_TIME_MS;
  }

  /**
   * Whether the expected marker may have been deleted in good order during the listing, or the log
   * has since chosen a disk.
   */
  boolean isOutdated(Markers log) {
    return era != log.era()
        || (expected != null
            && !storedAtMs.containsKey(expected)
            && expected.sequence() < log.floor());
  }

  boolean hasMarkerOf(String cluster) {
    return storedAtMs.keySet().stream().anyMatch(marker -> marker.cluster().equals(cluster));
  }

  /** What was lost, if {@code log} is at least as new as the listing. */
  Optional<String> loss(Markers log, String cluster) {
    if (log.accepting()) {
      return Optional.of(UNFINISHED);
    }
    List<MarkerKey> listed = listed();
    if (!listed.isEmpty()
        && listed.getLast().isFence()
        && listed.getLast().cluster().equals(cluster)
        && log.isUnknown(listed.getLast())) {
      return Optional.of(UNFINISHED);
    }
    // This version confirms a marker before its first receipt. An earlier one may have accepted
    // the loss of that history, but has recalled none of its keys.
    boolean logIsStale =
        listed.stream().anyMatch(log::isUnknown)
            || (hasReceipts && log.inherited())
            || hasUnknownCopies;
    boolean bucketIsStale = expected != null && !listed.contains(expected) && !isOutdated(log);
    if (!logIsStale && !bucketIsStale) {
      return isCopy()
          ? Optional.of(
              "the bucket is a copy, and may not be complete. Once the copying has ended, go on"
                  + " with 'mayfly accept-loss'")
          : Optional.empty();
    }
    Optional<MarkerKey> foreign =
        listed.stream()
            .filter(marker -> log.isUnknown(marker) || marker.equals(listed.getLast()))
            .filter(marker -> !marker.cluster().equals(cluster))
            .findFirst();
    if (foreign.isPresent()) {
      return Optional.of(
          ("the bucket belongs to another cluster (%s; this one is %s). Give this cluster a bucket"
                  + " of its own, or take this one over with 'mayfly accept-loss', which stops the"
                  + " other cluster")
              .formatted(foreign.get().cluster(), cluster));
    }
    String problem =
        logIsStale
            ? "the schedulers' log is older than the bucket, or was emptied, so it has lost jobs"
                + " and submit keys. Put back the schedulers' current folders"
            : "the bucket is older than the schedulers' log, or was emptied, so it has lost data."
                + " Put back the current bucket";
    return Optional.of(problem + ", or go on without what is lost with 'mayfly accept-loss'");
  }
}
