package dev.mayfly.statements;

import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;

/** Stays with a job until it has ended. */
@FunctionalInterface
public interface Follower {
  JobStatus follow(JobStatus job) throws IOException;
}
