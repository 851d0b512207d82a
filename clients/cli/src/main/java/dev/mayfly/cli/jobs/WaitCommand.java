package dev.mayfly.cli.jobs;

import dev.mayfly.cli.text.CommitText;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.PreparedSql;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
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
      JobStatus job = await(client, id);
      for (int tries = 0; ; tries++) {
        switch (nextTry(client, job, tries)) {
          case Outcome.Change(_, JobStatus next) -> job = await(client, next.id());
          case Outcome.Query(JobStatus next, _) -> job = await(client, next.id());
          case Outcome.Finished done -> {
            report(done, List.of(CommitText.of(done)));
            return true;
          }
          case null, default -> {
            return conclude(job);
          }
        }
      }
    }
  }

  /**
   * Null unless the job is one's own detached statement, which has met a conflict and has tries
   * left.
   */
  private @Nullable Outcome nextTry(MayflyClient client, JobStatus ended, int tries)
      throws IOException {
    if (!PreparedSql.isTriedAgain(ended, tries)
        || !ended.analyst().equals(client.api().me().name())) {
      return null;
    }
    JobSource source = client.api().source(ended.id());
    DetachedSql last = DetachedSql.in(source).orElse(null);
    if (last == null || !PreparedSql.isTriedAgain(ended, last.tries())) {
      return null;
    }
    terminal().note("job " + ended.id() + " has met a conflict, so its statement is tried again");
    return CommandLine.populateCommand(new SqlCommand(), last.options().toArray(String[]::new))
        .startAfter(ended, last, last.fileIn(source), client);
  }
}
