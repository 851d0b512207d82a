package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.leader.executors.Executor;
import dev.mayfly.scheduler.core.leader.sharing.JobQueue.Waiting;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks of one job that wait for one class of worker, in the order in which they go. */
final class TaskQueue {
  /**
   * Backups go first, and then tasks that have lost their work, which are the furthest behind. Then
   * come merges, since a peer may have yielded for one, and other interrupted tasks, so that a
   * hand-off is short and a doomed job fails early. Then the largest go first, so that a stage ends
   * on its smallest.
   */
  private static final Comparator<Waiting> ORDER =
      Comparator.comparing(Waiting::backup, Comparator.reverseOrder())
          .thenComparing(Waiting::lost, Comparator.reverseOrder())
          .thenComparing(waiting -> waiting.task().merge() == null)
          .thenComparing(Waiting::retry, Comparator.reverseOrder())
          .thenComparingInt(waiting -> waiting.task().stage().index())
          .thenComparing(Comparator.comparingDouble(Waiting::weight).reversed())
          .thenComparingInt(waiting -> waiting.task().index());

  /** For how long others take later tasks before a hinted one. It spans a slow last write. */
  private static final long HINT_MS = 5000;

  /** One that is not {@code told} only lets the next worker be told of the task behind it. */
  private record Hint(Waiting waiting, long untilMs, boolean told) {}

  private final PriorityQueue<Waiting> queue = new PriorityQueue<>(ORDER);

  /** The rest of the waiting tasks, the oldest hint first. */
  private final SequencedMap<Executor, Hint> hints = new LinkedHashMap<>();

  private final Set<Task> queued = new HashSet<>();

  int waiting() {
    return queued.size();
  }

  boolean add(Waiting waiting) {
    return queued.add(waiting.task()) && queue.add(waiting);
  }

  /**
   * Sets the next task aside for a busy worker, which may start to read its input. The task still
   * waits, and goes to any worker that would otherwise idle. The worker is not told of a task that
   * resumes or has inputs of its own, and that goes to the first worker without a hint.
   */
  @Nullable Task hint(Executor executor, Stage stage, long nowMs) {
    dropHint(executor);
    Waiting next = queue.peek();
    if (next == null) {
      return null;
    }
    Task task = next.task();
    boolean told =
        task.stage().equals(stage)
            && task.merge() == null
            && task.head() == null
            && task.lease() == null;
    hints.put(executor, new Hint(queue.remove(), nowMs + HINT_MS, told));
    return told ? task : null;
  }

  @Nullable Task hintedTo(Executor executor) {
    Hint hint = hints.get(executor);
    return hint == null || !hint.told() ? null : hint.waiting().task();
  }

  private void dropHint(Executor executor) {
    Hint hint = hints.remove(executor);
    if (hint != null) {
      queue.add(hint.waiting());
    }
  }

  /** A worker gets its hinted task, unless that would pass an interrupted one. */
  Waiting take(Executor executor, long nowMs) {
    if (hintedTo(executor) == null) {
      dropHint(executor);
      hints.entrySet().stream()
          .filter(each -> !each.getValue().told())
          .findFirst()
          .ifPresent(each -> dropHint(each.getKey()));
    }
    Hint own = hints.remove(executor);
    while (!hints.isEmpty()
        && ((own == null && queue.isEmpty()) || hints.firstEntry().getValue().untilMs() <= nowMs)) {
      dropHint(hints.firstEntry().getKey());
    }
    Waiting next = own == null ? queue.remove() : own.waiting();
    if (!next.retry() && !queue.isEmpty() && queue.element().retry()) {
      queue.add(next);
      next = queue.remove();
    }
    queued.remove(next.task());
    return next;
  }

  boolean remove(Task task) {
    return queued.remove(task)
        && (queue.removeIf(waiting -> waiting.task().equals(task))
            || hints.values().removeIf(hint -> hint.waiting().task().equals(task)));
  }

  List<Waiting> all() {
    return Stream.concat(queue.stream(), hints.values().stream().map(Hint::waiting)).toList();
  }

  void clear() {
    queue.clear();
    hints.clear();
    queued.clear();
  }
}
