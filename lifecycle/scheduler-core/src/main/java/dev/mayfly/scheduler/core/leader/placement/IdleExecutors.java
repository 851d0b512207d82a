package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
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
  private final SequencedSet<ExecutorProxy> all = new LinkedHashSet<>();
  private final SequencedSet<ExecutorProxy> shared = new LinkedHashSet<>();
  private final Map<String, SequencedSet<ExecutorProxy>> dedicated = new LinkedHashMap<>();

  /** Returns whether it was not idle before. */
  boolean add(ExecutorProxy proxy) {
    if (proxy.dedicatedTo == null) {
      shared.add(proxy);
    } else {
      shared.remove(proxy);
      dedicated.computeIfAbsent(proxy.dedicatedTo, _ -> new LinkedHashSet<>()).add(proxy);
    }
    return all.add(proxy);
  }

  void remove(ExecutorProxy proxy) {
    all.remove(proxy);
    shared.remove(proxy);
    SequencedSet<ExecutorProxy> own = dedicated.get(proxy.dedicatedTo);
    if (own != null && own.remove(proxy) && own.isEmpty()) {
      dedicated.remove(proxy.dedicatedTo);
    }
  }

  int size() {
    return all.size();
  }

  Stream<ExecutorProxy> stream() {
    return all.stream();
  }

  /** Those that may run any job. A live view. */
  SequencedSet<ExecutorProxy> shared() {
    return shared;
  }

  /** For each job that has idle executors to itself, a live view of them. */
  List<Map.Entry<String, SequencedSet<ExecutorProxy>>> dedicated() {
    return dedicated.entrySet().stream().map(Map.Entry::copyOf).toList();
  }
}
