package dev.mayfly.cli.jobs;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Errors;
import dev.mayfly.cli.text.JobText;
import dev.mayfly.cli.text.ProgressDisplay;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A command that may stay with a job until it ends. */
public abstract class FollowingCommand extends ReportingCommand {
  /** Shows progress until the job has ended. */
  protected final JobStatus await(MayflyClient client, String id) throws IOException {
    return client.await(id, new ProgressDisplay(terminal()));
  }

  /** Shows how a job ended, and returns whether it succeeded. */
  protected final boolean conclude(JobStatus job) {
    if (job.state() != JobState.SUCCEEDED) {
      report(job, List.of());
      explain(job);
      return false;
    }
    List<String> lines = new ArrayList<>(List.of(JobText.heading(job), JobText.output(job)));
    lines.addAll(JobText.account(job));
    report(job, lines);
    return true;
  }

  /** For a success that rests on the log alone. Python passes on what begins like this. */
  protected final void warnIfUnconfirmed(MayflyClient client) {
    String problem;
    try {
      problem = client.api().cluster().storageProblem();
    } catch (IOException e) {
      problem = e.getMessage();
    }
    if (problem != null) {
      terminal()
          .note(
              "warning: storage can't confirm just now that the result is still there: " + problem);
    }
  }

  /** Says why a job ended without publishing. */
  protected final void explain(JobStatus job) {
    terminal().note("mayfly: " + JobText.heading(job) + "; nothing was published");
    JobText.failure(job).forEach(terminal()::note);
  }

  protected final void noteAccepted(JobStatus job) {
    terminal().note("job " + job.id() + " is accepted, and goes on if this command ends");
  }

  /** Ctrl-C during the upload would otherwise hold the output path until the reservation ends. */
  protected final void abandonSubmitsAtExit(MayflyClient client) {
    var _ =
        atExit(
            () -> {
              client.abandonSubmits();
              return true;
            },
            "the output path stays reserved");
  }

  /** Has a step run if this process is told to end. */
  protected final Thread atExit(Parallel.Call<?> step, String otherwise) {
    Thread hook =
        new Thread(
            () -> {
              try {
                var _ = step.run();
              } catch (IOException e) {
                terminal().note("mayfly: " + otherwise + ": " + Errors.describe(e));
              }
            });
    Runtime.getRuntime().addShutdownHook(hook);
    return hook;
  }
}
