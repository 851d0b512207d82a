package dev.mayfly.cli.jobs;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.statements.PreparedResume;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly resume}. */
@Command(
    description = {
      "Go on with a failed job, from the work that it had committed.",
      "The new job has the old one's options, and its limits count from now."
    })
public final class ResumeCommand extends FollowingCommand {
  static final String REPEATABLE =
      "Declare that the job's own code reads no clock, no chance and nothing but its inputs, so"
          + " that a resume or a retry may reuse its work.";

  static final String REPLACE_NEWER =
      "Replace rows and tables even if others have written them since the first try.";

  @Parameters(paramLabel = "JOB", description = "The failed job's id.")
  private String id;

  @Mixin private LimitOptions limits = new LimitOptions();

  @Option(names = "--detach", description = "Print the new job's id, and do not wait for it.")
  private boolean detach;

  @Option(names = "--repeatable", description = REPEATABLE)
  private boolean repeatable;

  @Option(names = "--replace-newer", description = REPLACE_NEWER)
  private boolean replacesNewer;

  @Option(names = "--jar", paramLabel = "JAR", description = "A Java job's JAR, if it has moved.")
  private @Nullable Path jar;

  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connectPatiently()) {
      abandonSubmitsAtExit(client);
      try {
        return resume(client);
      } catch (SqlException e) {
        noteKeptWork(client, e);
        throw new IllegalArgumentException("the job's SQL, " + e.getMessage(), e);
      } catch (RefusedException | BadInputException e) {
        noteKeptWork(client, e);
        throw e;
      }
    }
  }

  private boolean resume(MayflyClient client) throws IOException {
    var resume = new PreparedResume(client, id, limits.with(null), repeatable, jar, replacesNewer);
    if (!detach) {
      return conclude(resume.run(job -> follow(client, job)));
    }
    JobStatus job = resume.start();
    report(job, List.of(job.id()));
    return true;
  }

  /** A refusal ends only this request. What stood in its way may pass, as a table's rename can. */
  private void noteKeptWork(MayflyClient client, Exception refusal) {
    try {
      if (client.api().catalog().statement(id).asOneJob().canBeResumed()) {
        terminal()
            .note(
                "the job's work is still kept, so a later resume may still commit it; run `mayfly cancel %s` before you send it anew"
                    .formatted(id));
      }
    } catch (IOException e) {
      refusal.addSuppressed(e);
    }
  }

  private JobStatus follow(MayflyClient client, JobStatus job) throws IOException {
    if (job.repeat()) {
      terminal()
          .note("job " + job.id() + " has gone on with it already, so nothing new was started");
    } else {
      noteAccepted(job);
    }
    return await(client, job.id());
  }
}
