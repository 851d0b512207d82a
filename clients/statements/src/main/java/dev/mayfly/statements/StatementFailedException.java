package dev.mayfly.statements;

import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;

/** A statement's job has failed or was cancelled, so the statement has changed nothing. */
public final class StatementFailedException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient JobStatus job;

  StatementFailedException(JobStatus job) {
    super(
        "job "
            + job.id()
            + (job.failure() == null ? " was cancelled" : " failed: " + job.failure().message()));
    this.job = job;
  }

  public JobStatus job() {
    return job;
  }
}
