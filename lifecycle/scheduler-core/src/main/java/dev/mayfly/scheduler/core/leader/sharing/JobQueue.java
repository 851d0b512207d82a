package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Task;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;

/** One running job's runnable tasks, and how many workers it holds. */
public final class JobQueue {
  /** A task in the queue. The sort keys are copied, since a task changes. */
  public record Waiting(Task task, boolean retry, double weight, long sinceWallMs) {}

  /**
   * Interrupted tasks go first, so that a hand-off is short and a doomed job fails early. Then the
   * largest go first, so that a stage ends on its smallest.
   */
  private static final Comparator<Waiting> ORDER =
      Comparator.comparing(Waiting::retry, Comparator.reverseOrder())
          .thenComparingInt(waiting -> waiting.task().stage().index())
          .thenComparing(Comparator.comparingDouble(Waiting::weight).reversed())
          .thenComparingInt(waiting -> waiting.task().index());

  public final Job job;
  public final FairQueue.Analyst analyst;
  public int held;

  /** The most workers that it may keep to itself while others wait. */
  public int share = Integer.MAX_VALUE;

  private final PriorityQueue<Waiting> queue = new PriorityQueue<>(ORDER);
  private final Set<Task> queued = new HashSet<>();

  JobQueue(Job job, FairQueue.Analyst analyst) {
    this.job = job;
    this.analyst = analyst;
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
    return queue.size();
  }

  public boolean add(Task task, boolean retry, long wallMs) {
    return queued.add(task) && queue.add(new Waiting(task, retry, task.weightLeft(), wallMs));
  }

  public Waiting take() {
    Waiting next = queue.remove();
    queued.remove(next.task());
    return next;
  }

  public boolean remove(Task task) {
    return queued.remove(task) && queue.removeIf(waiting -> waiting.task().equals(task));
  }

  void clear() {
    queue.clear();
    queued.clear();
  }
}
