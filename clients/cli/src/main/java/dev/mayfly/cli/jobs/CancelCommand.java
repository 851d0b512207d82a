package dev.mayfly.cli.jobs;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.JobText;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly cancel}. */
@Command(
    description = {
      "Stop a job and its workers. Nothing is published.",
      "A failed job gives up the work that is kept for a resume."
    })
public final class CancelCommand extends ReportingCommand {
  @Parameters(paramLabel = "JOB", description = "The job's id.")
  private String id;

  @Override
  protected boolean run() throws IOException {
    JobStatus job = cancel();
    if (job.state() == JobState.FAILED) {
      report(job, List.of(JobText.heading(job) + "; its kept work is given up"));
      return true;
    } else if (job.state() != JobState.CANCELLED) {
      throw new IOException("it is too late to cancel: " + JobText.heading(job));
    }
    report(job, List.of(JobText.heading(job)));
    return true;
  }

  /** It waits out an outage as long as a submit does, or the job would outlast its cancel. */
  private JobStatus cancel() throws IOException {
    try {
      SchedulerApi api = patientApi();
      var _ = api.cancel(id);
      return api.catalog().statement(id).asOneJob();
    } catch (UnavailableException e) {
      throw new IOException(
          "job %s may still run and publish, so cancel it again: %s".formatted(id, e.getMessage()),
          e);
    }
  }
}
