package dev.mayfly.cli.jobs;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.JobText;
import dev.mayfly.client.times.TimeTable;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.JobTimes;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly status}. */
@Command(description = "Show the progress, cost and any failure of a job.")
public final class StatusCommand extends ReportingCommand {
  @Parameters(paramLabel = "JOB", description = "The job's id.")
  private String id;

  @Option(
      names = "--times",
      description = "Show instead where its time went, and why its last tasks were last.")
  private boolean times;

  @Override
  protected boolean run() throws IOException {
    JobStatus job = api().catalog().statement(id).asOneJob();
    if (!job.id().equals(id)) {
      terminal().note(JobText.goesOnAs(id, job));
    }
    if (times) {
      JobTimes spent = api().times(job.id());
      report(spent, TimeTable.of(spent));
    } else {
      report(job, JobText.full(job));
    }
    return true;
  }
}
