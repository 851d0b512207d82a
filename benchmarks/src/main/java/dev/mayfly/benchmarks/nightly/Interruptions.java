package dev.mayfly.benchmarks.nightly;

import dev.mayfly.scheduler.api.Attempt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How long tasks stood still, from the scheduler's timeline and the platform's record of faults.
 */
final class Interruptions {
  private record TaskId(int stage, int task) {}

  private final List<Attempt> attempts;
  private final Map<Long, Attempt> successors = new HashMap<>();

  Interruptions(List<Attempt> attempts) {
    this.attempts = attempts;
    Map<TaskId, Attempt> last = new HashMap<>();
    for (Attempt attempt : attempts) {
      Attempt before = last.put(new TaskId(attempt.stage(), attempt.task()), attempt);
      if (before != null) {
        successors.put(before.token(), attempt);
      }
    }
  }

  /** For each attempt that ended in this way, the seconds until its task was granted again. */
  List<Double> secondsToRegrant(String ending) {
    return attempts.stream()
        .filter(
            attempt -> ending.equals(attempt.ending()) && successors.containsKey(attempt.token()))
        .map(
            attempt ->
                (double)
                        (Objects.requireNonNull(successors.get(attempt.token())).startedAt()
                            - attempt.endedAt())
                    / 1000)
        .toList();
  }

  Map<String, Long> endings() {
    return attempts.stream()
        .collect(
            Collectors.groupingBy(
                attempt -> String.valueOf(attempt.ending()), TreeMap::new, Collectors.counting()));
  }
}
