package dev.mayfly.statements;

import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;

/**
 * The try that follows a job which needs a new plan, where several commands may be waiting for that
 * job. It has a submit key that they all know, so they start only one.
 */
public final class NextTry {
  private NextTry() {}

  /** Makes a submit with no key of its own the try after a job. */
  public static Submission after(JobStatus ended, Submission plain) {
    return plain.withKey(keyAfter(ended)).firstTriedAt(ended.endedAt());
  }

  /** The latest try that has followed a job, or else that job. It starts none. */
  public static JobStatus last(SchedulerApi api, JobStatus job) throws IOException {
    JobStatus next = job.needsANewPlan() ? api.key(keyAfter(job)).job() : null;
    return next == null || next.state() == JobState.ABANDONED || next.state() == JobState.RESERVED
        ? job
        : last(api, next);
  }

  private static String keyAfter(JobStatus job) {
    return "after a conflict of " + job.id();
  }
}
