package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.leader.executors.Executor;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Tally;
import dev.mayfly.scheduler.core.state.Task;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One running job's runnable tasks, and how many workers it holds. */
public final class JobQueue {
  /** A task in the queue. The sort keys are copied, since a task changes. */
  public record Waiting(
      Task task, boolean backup, boolean retry, double weight, long sinceWallMs) {}

  /**
   * Backups and merges go first, since a peer may have yielded for one. Then come interrupted
   * tasks, so that a hand-off is short and a doomed job fails early. Then the largest go first, so
   * that a stage ends on its smallest.
   */
  private static final Comparator<Waiting> ORDER =
      Comparator.comparing(Waiting::backup, Comparator.reverseOrder())
          .thenComparing(waiting -> waiting.task().merge() == null)
          .thenComparing(Waiting::retry, Comparator.reverseOrder())
          .thenComparingInt(waiting -> waiting.task().stage().index())
          .thenComparing(Comparator.comparingDouble(Waiting::weight).reversed())
          .thenComparingInt(waiting -> waiting.task().index());

  /** For how long other workers take later tasks before one that was hinted. */
  private static final long HINT_MS = 2000;

  private record Hint(Waiting waiting, long untilMs) {}

  public final Job job;
  public final FairQueue.Analyst analyst;
  public int held;

  /** The slot time that the job has had, under this leader and earlier ones. */
  long usedMs;

  /** The most workers that it may keep to itself while others wait. */
  public int share = Integer.MAX_VALUE;

  private final PriorityQueue<Waiting> queue = new PriorityQueue<>(ORDER);

  /** The rest of the waiting tasks, the oldest hint first. */
  private final SequencedMap<Executor, Hint> hints = new LinkedHashMap<>();

  private final Set<Task> queued = new HashSet<>();

  JobQueue(Job job, FairQueue.Analyst analyst, long wallMs) {
    this.job = job;
    this.analyst = analyst;
    usedMs =
        job.tally(Tally.WORKER_MILLIS)
            + job.stages().stream()
                .flatMap(Stage::attempts)
                .mapToLong(lease -> Math.max(0, wallMs - lease.grantedAtMs()))
                .sum();
  }

  int priority() {
    return job.spec().getPriority();
  }

  /** Whether its analyst has a job of higher priority that waits for a worker. */
  boolean outranked() {
    return analyst.jobs.stream()
        .anyMatch(other -> other.priority() > priority() && other.waiting() > 0);
  }

  public int waiting() {
    return queued.size();
  }

  public boolean add(Task task, boolean retry, long wallMs) {
    return queued.add(task)
        && queue.add(new Waiting(task, task.lease() != null, retry, task.weightLeft(), wallMs));
  }

  /**
   * Sets the next task aside for a busy worker, which may start to read its input. The task still
   * waits, and goes to any worker that would otherwise idle. A task that resumes is not hinted, nor
   * is one of a merge, which has inputs of its own.
   */
  public @Nullable Task hint(Executor executor, Stage stage, long nowMs) {
    dropHint(executor);
    Waiting next = queue.peek();
    if (next == null
        || !next.task().stage().equals(stage)
        || next.task().merge() != null
        || next.task().head() != null
        || next.task().lease() != null) {
      return null;
    }
    hints.put(executor, new Hint(queue.remove(), nowMs + HINT_MS));
    return next.task();
  }

  public @Nullable Task hintedTo(Executor executor) {
    Hint hint = hints.get(executor);
    return hint == null ? null : hint.waiting().task();
  }

  private void dropHint(Executor executor) {
    Hint hint = hints.remove(executor);
    if (hint != null) {
      queue.add(hint.waiting());
    }
  }

  /** A worker gets its hinted task, unless that would pass an interrupted one. */
  Waiting take(Executor executor, long nowMs) {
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

  public boolean remove(Task task) {
    return queued.remove(task)
        && (queue.removeIf(waiting -> waiting.task().equals(task))
            || hints.values().removeIf(hint -> hint.waiting().task().equals(task)));
  }

  void clear() {
    queue.clear();
    hints.clear();
    queued.clear();
  }
}
