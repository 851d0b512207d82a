package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.submit.ClassOrigin;
import dev.mayfly.client.submit.Recipe;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.sql.script.SqlException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A failed job, ready to go on as a new job. That is planned on the inputs as they are now, with
 * the failed job's options and clock, and runs only the tasks that differ or had not finished.
 *
 * {@snippet :
 * JobStatus job = PreparedResume.of(client, id).limitedTo(new JobLimits(null, 250.0, null)).run();
 * }
 *
 * @param limits each that is null is the failed job's. All count from the new job's submit
 * @param repeatable as in {@link Submission#repeatable}, unless the failed job has declared it
 * @param jar where a Java job's JAR is now, or null if it has not moved
 */
public record PreparedResume(
    MayflyClient client, String job, JobLimits limits, boolean repeatable, @Nullable Path jar) {
  /** Submits the failed job's work once, with some changes. */
  private interface Start {
    JobStatus with(UnaryOperator<Submission> changes) throws IOException;
  }

  public static PreparedResume of(MayflyClient client, String job) {
    return new PreparedResume(client, job, JobLimits.DEFAULTS, false, null);
  }

  public PreparedResume limitedTo(JobLimits newLimits) {
    return new PreparedResume(client, job, newLimits, repeatable, jar);
  }

  /**
   * Returns once the new job is durable. If the job has been resumed before, this returns the last
   * of that line as a repeat, or resumes it if it has failed too.
   */
  public JobStatus start() throws IOException {
    return run(started -> started);
  }

  /** The same, and returns once it has ended in whichever way. */
  public JobStatus run() throws IOException {
    return run(started -> client.await(started.id()));
  }

  /** The same. After a conflict it is planned again, as any statement is. */
  public JobStatus run(PreparedChange.Follower follower) throws IOException {
    JobStatus last = lastOfLine(job);
    if (!last.id().equals(job) && (!last.state().ended() || last.state() == JobState.SUCCEEDED)) {
      return followAnothers(last, follower);
    }
    Tries tries;
    JobStatus started;
    try {
      tries = triesOf(last);
      started = tries.first();
    } catch (UnavailableException | InterruptedIOException e) {
      throw e;
    } catch (IOException | SqlException | BadInputException e) {
      // The scheduler lets a job have one heir. A rival's can stop this one at any step.
      JobStatus winner = lastOfLine(last.id());
      if (winner.id().equals(last.id())) {
        throw e;
      }
      return followAnothers(winner, follower);
    }
    JobStatus ended = follower.follow(started);
    for (int made = 1; PreparedSql.isTriedAgain(ended, made); made++) {
      started = tries.after(ended);
      ended = follower.follow(started);
    }
    return started.repeat() ? ended.asRepeat() : ended;
  }

  /** The last job that has gone on with this one's request, as its heir or after a conflict. */
  private JobStatus lastOfLine(String first) throws IOException {
    JobStatus heir = client.lastHeir(first);
    JobStatus next = NextTry.last(client.api(), heir);
    return next.id().equals(heir.id()) ? heir : lastOfLine(next.id());
  }

  /** The recipe went with the work, so only the command that took it can plan again. */
  private JobStatus followAnothers(JobStatus heir, PreparedChange.Follower follower)
      throws IOException {
    JobStatus ended = follower.follow(heir.asRepeat());
    return ended.needsANewPlan() ? run(follower) : ended.asRepeat();
  }

  /** The submits of a resume: the failed job's heir, and those that follow a conflict. */
  private record Tries(JobStatus failed, Recipe recipe, Start start) {
    JobStatus first() throws IOException {
      return start.with(plain -> keyed(plain).resuming(failed.id()));
    }

    JobStatus after(JobStatus ended) throws IOException {
      return start.with(
          plain -> recipe.key().isEmpty() ? NextTry.after(ended, plain) : keyed(plain));
    }

    private Submission keyed(Submission plain) {
      if (failed.output().equals(Submission.NO_OUTPUT)) {
        return plain;
      }
      // Under one key, rivals share the path's reservation, and one can finish a killed submit.
      boolean hadKey = !recipe.key().isEmpty();
      return plain
          .withKey(hadKey ? recipe.key() : "resuming " + failed.id())
          .retrying(true)
          .onChange(recipe.onChange())
          .allowingLoop(recipe.allowLoop() || !hadKey);
    }
  }

  private Tries triesOf(JobStatus failed) throws IOException {
    Optional<Recipe> kept = Recipe.read(client.api(), client.store(), failed.id());
    if (kept.isEmpty()) {
      throw refusal(failed, whyNoRecipe(client.api().status(failed.id())));
    }
    Recipe recipe = kept.get();
    Start plain = plainStart(failed, recipe.origin());
    String description = client.api().source(failed.id()).text();
    JobLimits old = failed.limits();
    JobLimits all =
        new JobLimits(
            limits.deadlineMs() == null ? old.deadlineMs() : limits.deadlineMs(),
            limits.maxDollars() == null ? old.maxDollars() : limits.maxDollars(),
            limits.priority() == null ? old.priority() : limits.priority());
    Start asBefore =
        changes ->
            plain.with(
                submission ->
                    changes
                        .apply(submission)
                        .named(failed.name())
                        .describedAs(description)
                        .limitedTo(all)
                        .repeatable(repeatable || recipe.repeatable())
                        .replacing(recipe.replace()));
    return new Tries(failed, recipe, asBefore);
  }

  private Start plainStart(JobStatus failed, Map<String, String> origin) throws IOException {
    String output = failed.output();
    boolean commits = output.equals(Submission.NO_OUTPUT);
    PreparedSql sql = PreparedSql.in(origin, client).orElse(null);
    ResultFiles files = ResultFiles.in(origin).orElse(null);
    if (sql != null && commits) {
      return starting(sql.asChange(), failed);
    } else if (sql != null && files != null) {
      return starting(
          sql.publishing(failed.name(), files, storage -> sql.plan(storage, files::write), output));
    }
    ClassOrigin code =
        ClassOrigin.in(origin, jar)
            .orElseThrow(
                () ->
                    refusal(
                        failed,
                        "only the program that planned it can plan it again, with"
                            + " Submission.resuming"));
    Optional<Session> session = SessionOrigin.in(origin);
    if (session.isEmpty()) {
      return starting(Submission.of(code.jar(), code.className(), code.arguments(), output));
    }
    var tables =
        new PreparedJob(client, code.jar(), code.className(), code.arguments(), session.get());
    return commits ? starting(tables.appending(), failed) : starting(tables.publishingAt(output));
  }

  private Start starting(Submission submission) {
    return changes -> client.submit(changes.apply(submission));
  }

  private Start starting(PreparedChange change, JobStatus failed) {
    return changes ->
        switch (change.start(changes, _ -> {})) {
          case Outcome.Change started -> started.job();
          case Outcome.Finished done when done.repeat() ->
              throw refusal(failed, "its key has since committed, in job " + done.job());
          default -> throw refusal(failed, "its statement now has nothing to change");
        };
  }

  private String whyNoRecipe(JobStatus failed) throws IOException {
    if (failed.state() != JobState.FAILED) {
      return "it has not failed; its state is " + failed.state().name().toLowerCase(Locale.ROOT);
    } else if (!failed.analyst().equals(client.api().me().name())) {
      return "it belongs to " + failed.analyst();
    } else if (failed.output().startsWith(Layout.PRINTED)) {
      return "no work is kept for a result that is only printed; run it with --output";
    } else if (failed.resume() instanceof JobStatus.Resume(_, _, _, String by, _) && by != null) {
      return "its work went to job " + by + ", which is another request; see what that has written";
    }
    return whyNoneIsKept(failed)
        + "; unless `mayfly jobs` shows a later try, submit it again, under its key if it had one";
  }

  private static String whyNoneIsKept(JobStatus failed) {
    if (failed.canBeResumed()) {
      return "its recipe is lost, or is not one that this release reads";
    }
    return failed.needsANewPlan()
        ? "it needed a new plan, which its client may be running as another job"
        : "none of its work is kept, since it had committed none, failed in a way that keeps none,"
            + " or has given it up";
  }

  private static IOException refusal(JobStatus failed, String why) {
    return new IOException("job " + failed.id() + " can't be resumed: " + why);
  }
}
