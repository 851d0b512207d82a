package dev.mayfly.platform.admin;

import dev.mayfly.platform.profile.FaultKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The faults that fired since the platform process started.
 *
 * @param drawn how many the profile has dealt, fired or still waiting for their moment
 * @param byKind counts by {@link FaultKind#label}
 * @param fired the most recent, oldest first
 */
public record FaultReport(
    long total, long midTask, long drawn, Map<String, Long> byKind, List<FiredFault> fired) {

  /** The counts of those that fired after an earlier report. */
  public Map<String, Long> byKindSince(FaultReport earlier) {
    Map<String, Long> counts = new TreeMap<>(byKind);
    counts.replaceAll((kind, count) -> count - earlier.byKind.getOrDefault(kind, 0L));
    return counts;
  }

  public long count(FaultKind kind) {
    return byKind.getOrDefault(kind.label(), 0L);
  }
}
