package dev.mayfly.statements;

import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;

/** A statement's job has failed or was cancelled, so the statement has changed nothing. */
public final class StatementFailedException extends IOException {
  private static final long serialVersionUID = 1;

  /** What to add when a statement fails that is not its file's first. */
  static final String AFTER_A_COMMIT = "The file's earlier changes have committed";

  private final transient JobStatus job;

  StatementFailedException(JobStatus job) {
    this(
        job,
        "job "
            + job.id()
            + (job.failure() == null ? " was cancelled" : " failed: " + job.failure().message()));
  }

  private StatementFailedException(JobStatus job, String message) {
    super(message);
    this.job = job;
  }

  StatementFailedException afterACommit() {
    return new StatementFailedException(job, getMessage() + " (" + AFTER_A_COMMIT + ")");
  }

  public JobStatus job() {
    return job;
  }
}
