package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Task;
import org.jspecify.annotations.Nullable;

/** A worker as placement sees it: somewhere to run one task at a time, for a limited time. */
public interface Executor {
  String id();

  String host();

  WorkerClass workerClass();

  /** The id of the only job that it may run, once it has been granted that job's own code. */
  @Nullable String dedicatedTo();

  /** The job whose task it runs or is about to run. */
  @Nullable Job worksFor();

  /** Whether it is so silent that its slot has gone to a backup. */
  boolean lapsed();

  /** By how much word from it is overdue. Zero or less while it is not. */
  long silenceMs();

  /** Whether it could take a task now, or after its present one. */
  boolean serves();

  /** Whether it has the library for commit stages loaded, or has been told to load it. */
  boolean isCommitter();

  void becomeCommitter();

  /** Whether it could take a task now. */
  boolean available();

  /** Whether the log shows, or may be about to show, a lease for it. */
  boolean engaged();

  /**
   * Asks the log for a lease on the task, or for a backup if the task is held, and sends the task
   * once that is durable.
   */
  void launch(Task task);

  /** Says that a task waits for its sandbox, which should outlast its {@link #drain}. */
  void keepSandbox();

  /** Lets an executor with no task go. */
  void drain(String reason);
}
