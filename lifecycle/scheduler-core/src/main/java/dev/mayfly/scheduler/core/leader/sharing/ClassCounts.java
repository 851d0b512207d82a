package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.WorkerClass;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A number of workers or tasks for each class. */
final class ClassCounts {
  private final SortedMap<WorkerClass, Integer> counts = new TreeMap<>(Comparator.reverseOrder());
  private int total;
  private long megabytes;

  void add(WorkerClass workerClass, int change) {
    counts.put(workerClass, of(workerClass) + change);
    counts.remove(workerClass, 0);
    total += change;
    megabytes += (long) change * workerClass.memoryMb();
  }

  int of(WorkerClass workerClass) {
    return counts.getOrDefault(workerClass, 0);
  }

  /** Those that have any, the largest first. */
  List<WorkerClass> classes() {
    return List.copyOf(counts.keySet());
  }

  int total() {
    return total;
  }

  long megabytes() {
    return megabytes;
  }
}
