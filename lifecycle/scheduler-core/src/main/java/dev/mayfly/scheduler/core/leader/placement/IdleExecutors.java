package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.scheduler.core.leader.executors.Executor;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * The executors that could take a task now, by which jobs they may run. Each set is oldest first.
 */
final class IdleExecutors {
  /** With when each became idle. */
  private final Map<Executor, Long> all = new LinkedHashMap<>();

  private final SequencedSet<Executor> shared = new LinkedHashSet<>();
  private final Map<String, SequencedSet<Executor>> dedicated = new LinkedHashMap<>();

  void add(Executor executor, long nowMs) {
    String job = executor.dedicatedTo();
    if (job == null) {
      shared.add(executor);
    } else {
      shared.remove(executor);
      dedicated.computeIfAbsent(job, _ -> new LinkedHashSet<>()).add(executor);
    }
    all.putIfAbsent(executor, nowMs);
  }

  void remove(Executor executor) {
    all.remove(executor);
    shared.remove(executor);
    SequencedSet<Executor> own = dedicated.get(executor.dedicatedTo());
    if (own != null && own.remove(executor) && own.isEmpty()) {
      dedicated.remove(executor.dedicatedTo());
    }
  }

  int size() {
    return all.size();
  }

  /** Those that were idle by a time. */
  Stream<Executor> idleBy(long timeMs) {
    return all.entrySet().stream()
        .takeWhile(each -> each.getValue() <= timeMs)
        .map(Map.Entry::getKey);
  }

  /** Those that may run any job. A live view. */
  SequencedSet<Executor> shared() {
    return shared;
  }

  /** For each job that has idle executors to itself, a live view of them. */
  List<Map.Entry<String, SequencedSet<Executor>>> dedicated() {
    return dedicated.entrySet().stream().map(Map.Entry::copyOf).toList();
  }
}
