package dev.mayfly.scheduler.core.leader;

import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.state.Markers;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One listing of the bucket's markers.
 *
 * @param number grows with the time at which a listing began
 * @param expected the marker that was the last confirmed one at that time
 * @param listed oldest first
 */
record Evidence(long number, @Nullable MarkerKey expected, List<MarkerKey> listed) {
  /** Whether the expected marker may have been deleted in good order during the listing. */
  boolean isOutdated(Markers log) {
    return expected != null && !listed.contains(expected) && expected.sequence() < log.floor();
  }

  /** What was lost, if {@code log} is at least as new as the listing. */
  Optional<String> loss(Markers log, String cluster) {
    boolean logIsStale = listed.stream().anyMatch(log::isUnknown);
    boolean bucketIsStale = expected != null && !listed.contains(expected) && !isOutdated(log);
    if (!logIsStale && !bucketIsStale) {
      return Optional.empty();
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
