package dev.mayfly.cli.text;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.statements.Outcome;

/** What a change of tables has done, in words. */
public final class CommitText {
  private CommitText() {}

  /** Such as {@code INSERT: 3 rows}. */
  public static String of(Outcome.Finished change) {
    Long rows = change.rows();
    Long files = change.files();
    return change.type()
        + (rows == null ? "" : ": " + rows + (rows == 1 ? " row" : " rows"))
        + (files == null ? "" : " from " + files + (files == 1 ? " file" : " files"))
        + (change.repeat()
            ? " (a repeat: "
                + (change.job() == null ? "an earlier job" : "job " + change.job())
                + " has committed it under this key)"
            : "");
  }

  /** The line of a job's status that stands in place of its output. */
  static String of(JobStatus job) {
    CommitStatus commit = job.commit();
    return commit == null || job.state() != JobState.SUCCEEDED
        ? "commit: none" + (job.state().ended() ? "" : " yet")
        : of(
            new Outcome.Finished(
                "committed",
                commit.rows(),
                commit.job(),
                commit.outcome() == CommitStatus.Outcome.REPEAT,
                commit.files()));
  }
}
