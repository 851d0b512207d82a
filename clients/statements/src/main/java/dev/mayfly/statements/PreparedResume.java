package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.submit.Recipe;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.sql.script.SqlException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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
 * @param replacesNewer as {@link Session#replacesNewer}
 */
public record PreparedResume(
    MayflyClient client,
    String job,
    JobLimits limits,
    boolean repeatable,
    @Nullable Path jar,
    boolean replacesNewer) {
  public PreparedResume(
      MayflyClient client, String job, JobLimits limits, boolean repeatable, @Nullable Path jar) {
    this(client, job, limits, repeatable, jar, false);
  }

  public static PreparedResume of(MayflyClient client, String job) {
    return new PreparedResume(client, job, JobLimits.DEFAULTS, false, null);
  }

  public PreparedResume limitedTo(JobLimits newLimits) {
    return new PreparedResume(client, job, newLimits, repeatable, jar, replacesNewer);
  }

  public PreparedResume replacingNewer(boolean declared) {
    return new PreparedResume(client, job, limits, repeatable, jar, declared);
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
  public JobStatus run(Follower follower) throws IOException {
    var driver = new StatementDriver(client, follower);
    StatementStatus statement = client.api().catalog().statement(job);
    JobStatus last = statement.asOneJob();
    boolean hasGoneOn = !last.id().equals(job) || statement.job().needsANewPlan();
    if (hasGoneOn && (!last.state().ended() || last.state() == JobState.SUCCEEDED)) {
      return driver.finish(statement.job().asRepeat(), null);
    }
    TryPlanner planner;
    JobStatus heir;
    try {
      Optional<Recipe> kept = Recipe.read(client.api(), client.store(), last.id());
      if (kept.isEmpty()) {
        throw refusal(last, whyNoRecipe(client.api().catalog().statement(last.id())));
      }
      planner = plannerOf(last, kept.get());
      heir = startHeir(last, kept.get(), planner);
    } catch (UnavailableException | InterruptedIOException e) {
      throw e;
    } catch (IOException | SqlException | BadInputException e) {
      // The scheduler lets a job have one heir. A rival's can stop this one at any step.
      JobStatus winner = client.api().catalog().statement(last.id()).job();
      if (winner.id().equals(last.id())) {
        throw e;
      }
      return driver.finish(winner.asRepeat(), null);
    }
    return driver.finish(heir, planner);
  }

  private TryPlanner plannerOf(JobStatus failed, Recipe recipe) throws IOException {
    // The declaration is about the work that its user has seen, so each resume needs its own.
    Map<String, String> origin = new HashMap<>(recipe.origin());
    origin.compute(SessionOrigin.REPLACES_NEWER, (_, _) -> replacesNewer ? "" : null);
    return Replanning.of(client, failed, recipe.withOrigin(origin), jar)
        .with(plain -> keyed(plain, failed).repeatable(repeatable || recipe.repeatable()));
  }

  /** Under one key, rivals share the path's reservation, and one can finish a killed submit. */
  private static Submission keyed(Submission plain, JobStatus failed) {
    return plain.key() != null || failed.output().equals(Submission.NO_OUTPUT)
        ? plain
        : plain.withKey("resuming " + failed.id()).retrying(true).allowingLoop(true);
  }

  private JobStatus startHeir(JobStatus failed, Recipe recipe, TryPlanner planner)
      throws IOException {
    JobLimits old = failed.limits();
    JobLimits all =
        new JobLimits(
            limits.deadlineMs() == null ? old.deadlineMs() : limits.deadlineMs(),
            limits.maxDollars() == null ? old.maxDollars() : limits.maxDollars(),
            limits.priority() == null ? old.priority() : limits.priority());
    EarlierTry earlier = new EarlierTry(recipe.origin()).resumedFrom(failed.id());
    UnaryOperator<Submission> asHeir =
        plain -> earlier.passOn(plain).named(failed.name()).limitedTo(all).resuming(failed.id());
    return switch (planner.start(earlier, asHeir, _ -> {})) {
      case Outcome.Change started -> started.job();
      case Outcome.Query started -> started.job();
      case Outcome.Finished done when done.repeat() ->
          throw refusal(failed, "its key has since committed, in job " + done.job());
      default -> throw refusal(failed, "its statement now has nothing to change");
    };
  }

  private String whyNoRecipe(StatementStatus statement) throws IOException {
    JobStatus failed = statement.asOneJob();
    if (failed.state() != JobState.FAILED) {
      return "it has not failed; its state is " + failed.state().name().toLowerCase(Locale.ROOT);
    } else if (!failed.analyst().equals(client.api().me().name())) {
      return "it belongs to " + failed.analyst();
    } else if (failed.output().startsWith(Layout.PRINTED)) {
      return "no work is kept for a result that is only printed; run it with --output";
    } else if (failed.resume() instanceof JobStatus.Resume(_, _, _, String by, _) && by != null) {
      return "its work went to job " + by + ", which is another request; see what that has written";
    }
    return whyNoneIsKept(statement)
        + "; unless `mayfly jobs` shows a later try, submit it again, under its key if it had one";
  }

  private static String whyNoneIsKept(StatementStatus statement) {
    if (statement.job().canBeResumed()) {
      return "its recipe is lost, or is not one that this release reads";
    }
    return statement.job().needsANewPlan()
        ? Objects.requireNonNull(statement.asOneJob().failure()).message()
        : "none of its work is kept, since it had committed none, failed in a way that keeps none,"
            + " or has given it up";
  }

  private static IOException refusal(JobStatus failed, String why) {
    return new IOException("job " + failed.id() + " can't be resumed: " + why);
  }
}
