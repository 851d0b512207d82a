package dev.mayfly.cli.jobs;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.JobText;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mayfly limit}. */
@Command(description = "Raise a running job's deadline or cost limit.")
public final class LimitCommand extends ReportingCommand {
  @Parameters(paramLabel = "JOB", description = "The job's id.")
  private String id;

  @Mixin private LimitOptions limits = new LimitOptions();

  @Override
  protected boolean run() throws IOException {
    JobLimits raised = limits.with(null);
    if (raised.equals(JobLimits.DEFAULTS)) {
      throw new IllegalArgumentException("give --deadline, --max-cost or both");
    }
    JobStatus job = api().raiseLimits(api().catalog().statement(id).job().id(), raised);
    report(job, List.of(JobText.heading(job), JobText.limits(job.limits())));
    return true;
  }
}
