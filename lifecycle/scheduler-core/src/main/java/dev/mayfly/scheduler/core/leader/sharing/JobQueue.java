package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.executors.Executor;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One running job's runnable tasks, and how many workers it holds. */
public final class JobQueue {
  /** A task in the queue. The sort keys are copied, since a task changes. */
  public record Waiting(
      Task task, boolean backup, boolean lost, boolean retry, double weight, long sinceWallMs) {}

  public final Job job;
  public final FairQueue.Analyst analyst;
  public int held;
  final ClassCounts holds = new ClassCounts();
  final ClassCounts waiting = new ClassCounts();

  /** The slot time that the job has had, under this leader and earlier ones. */
  long usedMs;

  /** When it would end on a slot of its own, while it has a head start. */
  long dueAtMs;

  /** The most workers that it may keep to itself while others wait. */
  public int share = Integer.MAX_VALUE;

  private long turnBeganMs;

  private final Map<WorkerClass, TaskQueue> queues = new TreeMap<>();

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

  /** It is getting a worker that any job could have had, and may keep that until shares are set. */
  public void beginTurn(long nowMs) {
    turnBeganMs = nowMs;
    share = Math.max(share, 1);
  }

  public long turnBeganMs() {
    return turnBeganMs;
  }

  int priority() {
    return job.spec().getPriority();
  }

  /** Whether its analyst has a job of higher priority that waits for a worker. */
  boolean outranked() {
    for (JobQueue other : analyst.jobs) {
      if (other.waiting() > 0 && other.priority() > priority()) {
        return true;
      }
    }
    return false;
  }

  public int waiting() {
    return waiting.total();
  }

  public int waiting(WorkerClass workerClass) {
    return waiting.of(workerClass);
  }

  TaskQueue queueOf(WorkerClass workerClass) {
    return queues.computeIfAbsent(workerClass, _ -> new TaskQueue());
  }

  /**
   * Sets the next task of its class aside for a busy worker, and returns it if the worker may know.
   */
  public @Nullable Task hint(Executor executor, Stage stage, long nowMs) {
    return queueOf(executor.workerClass()).hint(executor, stage, nowMs);
  }

  public @Nullable Task hintedTo(Executor executor) {
    return queueOf(executor.workerClass()).hintedTo(executor);
  }
}
