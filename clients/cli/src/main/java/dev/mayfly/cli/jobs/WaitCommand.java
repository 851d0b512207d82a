package dev.mayfly.cli.jobs;

import dev.mayfly.cli.text.JobText;
import dev.mayfly.cli.text.ProgressDisplay;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.statements.StatementDriver;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly wait}. */
@Command(description = "Follow a job to its end, and fail unless it succeeds.")
public final class WaitCommand extends FollowingCommand {
  @Parameters(paramLabel = "JOB", description = "The job's id.")
  private String id;

  @Override
  protected boolean run() throws IOException {
    if (!profile().hasStorage()) {
      return conclude(watch(patientApi()));
    }
    try (MayflyClient client = connectPatiently()) {
      var driver = new StatementDriver(client, job -> follow(client, job));
      boolean succeeded = conclude(driver.finish(id));
      if (succeeded) {
        warnIfUnconfirmed(client);
      }
      return succeeded;
    }
  }

  /** Without the bucket's keys, it can't plan a try after a conflict. */
  private JobStatus watch(SchedulerApi api) throws IOException {
    var progress = new ProgressDisplay(terminal());
    while (true) {
      StatementStatus statement = api.catalog().statement(id);
      if (statement.next() != null) {
        throw new IOException(
            "job %s has met a conflict, and commits only if its sender tries it again; if that has gone, cancel the job and send the statement again"
                .formatted(statement.job().id()));
      } else if (statement.asOneJob().state().ended()) {
        return statement.asOneJob();
      }
      progress.accept(api.status(statement.job().id(), Duration.ofSeconds(1)));
    }
  }

  private JobStatus follow(MayflyClient client, JobStatus job) throws IOException {
    if (!job.id().equals(id)) {
      terminal().note(JobText.goesOnAs(id, job));
    }
    JobStatus ended = await(client, job.id());
    if (ended.statementGoesOn()) {
      String cause = ended.hasLostItsSender() ? "lost its planner" : "met a conflict";
      terminal().note("job " + job.id() + " has " + cause + ", so its statement is tried again");
    }
    return ended;
  }
}
