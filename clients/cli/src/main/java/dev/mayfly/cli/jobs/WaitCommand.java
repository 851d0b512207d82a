package dev.mayfly.cli.jobs;

import dev.mayfly.cli.text.JobText;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.StatementDriver;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly wait}. */
@Command(description = "Follow a job to its end, and fail unless it succeeds.")
public final class WaitCommand extends FollowingCommand {
  @Parameters(paramLabel = "JOB", description = "The job's id.")
  private String id;

  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connectPatiently()) {
      var driver = new StatementDriver(client, job -> follow(client, job));
      boolean succeeded = conclude(driver.finish(id));
      if (succeeded) {
        warnIfUnconfirmed(client);
      }
      return succeeded;
    }
  }

  private JobStatus follow(MayflyClient client, JobStatus job) throws IOException {
    if (!job.id().equals(id)) {
      terminal().note(JobText.goesOnAs(id, job));
    }
    JobStatus ended = await(client, job.id());
    if (ended.statementGoesOn()) {
      terminal().note("job " + job.id() + " has met a conflict, so its statement is tried again");
    }
    return ended;
  }
}
