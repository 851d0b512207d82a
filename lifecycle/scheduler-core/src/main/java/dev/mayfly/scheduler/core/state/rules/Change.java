package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.List;

/** One consequence of a record, reported after the whole record has been applied. */
public sealed interface Change {
  /** The job that it is about. */
  Job job();

  /** A change of one lease. */
  sealed interface OfLease extends Change {
    Lease lease();

    @Override
    default Job job() {
      return lease().task().job();
    }
  }

  /** A job began to run. */
  record Submitted(Job job) implements Change {}

  /** A job got its next phase. */
  record Continued(Job job) implements Change {}

  /** A lease or a backup began. */
  record Granted(Lease lease) implements OfLease {}

  /** A backup became its task's lease. */
  record Promoted(Lease lease) implements OfLease {}

  /** A checkpoint became its task's head. */
  record Checkpointed(Lease lease, Commit.Kind kind) implements OfLease {}

  /** A lease ended. The detail is for people. */
  record LeaseEnded(Lease lease, Ending ending, String detail) implements OfLease {}

  /** A stage's last task finished. */
  record StageFinished(Stage stage) implements Change {
    @Override
    public Job job() {
      return stage.job();
    }
  }

  /** A stage's tasks need larger workers from now on. */
  record StageOutgrown(Stage stage) implements Change {
    @Override
    public Job job() {
      return stage.job();
    }
  }

  /** A split made a task. */
  record TaskAdded(Task task) implements Change {
    @Override
    public Job job() {
      return task.job();
    }
  }

  /**
   * Some of the job's tasks lost their committed work, and these stages are open again or dropped.
   */
  record RolledBack(Job job, List<Stage> stages) implements Change {}

  /** A job's output is fixed. */
  record Sealed(Job job) implements Change {}

  /** A job ended. */
  record JobEnded(Job job) implements Change {}

  /** Its commit stage is to run again, though nothing was lost. */
  record StagedAgain(Job job) implements Change {}
}
