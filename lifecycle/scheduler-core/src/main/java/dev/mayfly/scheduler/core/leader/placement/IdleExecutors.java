package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.executors.Executor;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The executors that could take a task now, by which tasks they may run. Each set is oldest first.
 */
final class IdleExecutors {
  /** With when each became idle. */
  private final Map<Executor, Long> all = new LinkedHashMap<>();

  private final Map<WorkerClass, SequencedSet<Executor>> shared = new HashMap<>();
  private final Map<Dedication, SequencedSet<Executor>> dedicated = new LinkedHashMap<>();

  private final SequencedSet<Executor> idleCommitters = new LinkedHashSet<>();

  /** The only job that some executors may run, and their class. */
  record Dedication(@Nullable String job, WorkerClass workerClass) {
    static Dedication of(Executor executor) {
      return new Dedication(executor.dedicatedTo(), executor.workerClass());
    }
  }

  void add(Executor executor, long nowMs) {
    if (executor.dedicatedTo() == null) {
      shared(executor.workerClass()).add(executor);
    } else {
      shared(executor.workerClass()).remove(executor);
      dedicated.computeIfAbsent(Dedication.of(executor), _ -> new LinkedHashSet<>()).add(executor);
    }
    if (executor.isCommitter()) {
      idleCommitters.add(executor);
    }
    all.putIfAbsent(executor, nowMs);
  }

  void remove(Executor executor) {
    all.remove(executor);
    idleCommitters.remove(executor);
    shared(executor.workerClass()).remove(executor);
    dedicated.computeIfPresent(
        Dedication.of(executor), (_, own) -> own.remove(executor) && own.isEmpty() ? null : own);
  }

  /** One that is silent may be frozen, which would cost more than loading the library. */
  SequencedSet<Executor> committersAmong(
      SequencedSet<Executor> candidates, @Nullable String notOn) {
    SequencedSet<Executor> warm = new LinkedHashSet<>(idleCommitters);
    warm.removeIf(
        executor ->
            !candidates.contains(executor)
                || executor.silenceMs() > 0
                || executor.host().equals(notOn));
    return warm;
  }

  int size(WorkerClass workerClass) {
    return shared(workerClass).size()
        + dedicated.entrySet().stream()
            .filter(own -> own.getKey().workerClass().equals(workerClass))
            .mapToInt(own -> own.getValue().size())
            .sum();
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

  /** Those of a class that may run any job. A live view. */
  SequencedSet<Executor> shared(WorkerClass workerClass) {
    return shared.computeIfAbsent(workerClass, _ -> new LinkedHashSet<>());
  }

  /** For each job that has idle executors to itself, a live view of them. */
  List<Map.Entry<Dedication, SequencedSet<Executor>>> dedicated() {
    return dedicated.entrySet().stream().map(Map.Entry::copyOf).toList();
  }
}
