package dev.mayfly.cli.jobs;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.JobText;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly status}. */
@Command(description = "Show the progress, cost and any failure of a job.")
public final class StatusCommand extends ReportingCommand {
  @Parameters(paramLabel = "JOB", description = "The job's id.")
  private String id;

  @Override
  protected boolean run() throws IOException {
    JobStatus job = api().catalog().statement(id).asOneJob();
    if (!job.id().equals(id)) {
      terminal().note(JobText.goesOnAs(id, job));
    }
    report(job, JobText.full(job));
    return true;
  }
}
