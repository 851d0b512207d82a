package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.CommitStatus;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a statement has got, over its tries after conflicts, its resumes and the jobs that it has
 * joined.
 *
 * @param job the last of those. It is a {@code repeat} if another send or a resume started it
 * @param next the try that is due, which any client of its user may make. Null if none is
 * @param closing why no try follows the last. It counts only once {@code next} is null
 */
public record StatementStatus(JobStatus job, @Nullable NextTry next, @Nullable Closing closing) {
  /** Each conflict means that a rival has committed, so this many racing writers all succeed. */
  public static final int MOST_TRIES = 10;

  /**
   * A try that has yet to start.
   *
   * @param key the submit key under which it is started or closed
   * @param number the first try has 1
   */
  public record NextTry(String key, int number) {
    /** How the key starts, unless a gateway has named the statement. A job's id follows. */
    public static final String AFTER = "after a conflict of ";
  }

  /** The statement as if it were one job. That has ended only if no try can start any more. */
  public JobStatus asOneJob() {
    if (next != null) {
      return job.asQueuedAgain();
    } else if (closing == null) {
      return job;
    } else if (closing.cause() == Closing.Cause.CANCELLED) {
      return job.endedAs(JobState.CANCELLED, closing.detail(), null, null);
    }
    Optional<CommitStatus> success = closing.success();
    if (success.isPresent()) {
      return job.endedAs(JobState.SUCCEEDED, null, null, success.get());
    }
    String why =
        "it needed a new plan, and could not be tried again"
            + (closing.detail().isEmpty() ? "" : ": " + closing.detail());
    return job.endedAs(
        JobState.FAILED, null, new JobStatus.Failure(why, null, null, null, null, null), null);
  }

  /** The same, with its job as a user may see it. */
  public StatementStatus showing(JobStatus shown) {
    return new StatementStatus(shown, next, closing);
  }
}
