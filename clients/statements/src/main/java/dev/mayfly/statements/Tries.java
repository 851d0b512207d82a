package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.submit.NoJobNeeded;
import dev.mayfly.client.submit.Recipe;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.CloseRequest;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.StatementStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes a statement to its one outcome, for every kind of client. The leader says whether another
 * try is due, and under which submit key, so any number of drivers start one job between them. A
 * try that starts no job closes that key. So an outcome that is reported is in the log, and is
 * final.
 */
public record Tries(MayflyClient client, Follower follower) {
  /** Finds what makes a try that is due. */
  @FunctionalInterface
  interface Planners {
    /** Null if another client has made the try meanwhile. */
    @Nullable TryPlanner of(StatementStatus due) throws IOException;
  }

  /** Stops the submit of a try that is no longer due. */
  private static final class NotDue extends NoJobNeeded {
    private static final long serialVersionUID = 1;
  }

  /** Follows the statement of a job to its end. It returns early if the follower does. */
  JobStatus finish(JobStatus first, Planners planner) throws IOException {
    try {
      return follow(first, planner);
    } catch (RefusedException | UnavailableException e) {
      throw stillOpen(first.id(), String.valueOf(e.getMessage()));
    }
  }

  private JobStatus follow(JobStatus first, Planners planner) throws IOException {
    JobStatus job = first;
    boolean repeat = first.repeat();
    while (true) {
      job = follower.follow(job);
      if (job.state() == JobState.CANCELLED) {
        var _ = statementOf(job);
      }
      if (job.state() != JobState.FAILED) {
        return repeat ? job.asRepeat() : job;
      }
      StatementStatus statement = statementOf(job);
      while (statement.next() != null) {
        tryAgain(statement, planner);
        statement = statementOf(job);
      }
      repeat |= statement.job().repeat();
      if (statement.job().id().equals(job.id())) {
        return repeat ? statement.asOneJob().asRepeat() : statement.asOneJob();
      }
      job = statement.job();
    }
  }

  /** Once this returns, the try that was due has started or never will. */
  private void tryAgain(StatementStatus due, Planners planners) throws IOException {
    try {
      TryPlanner planner = planners.of(due);
      if (planner != null) {
        start(due, planner);
      }
    } catch (IOException | RuntimeException e) {
      if (mayPass(e)) {
        throw e;
      } else if (UnavailableException.isStorageDown(e)) {
        throw new UnavailableException(String.valueOf(e.getMessage()));
      }
      end(
          client.api(),
          due,
          Closing.refused(Objects.requireNonNullElse(e.getMessage(), e.toString())));
    }
  }

  /** Whether a failure is the cluster's for now, or this client's, and not the statement's. */
  static boolean mayPass(Exception failure) {
    return switch (failure) {
      case UncheckedIOException e -> mayPass(Objects.requireNonNull(e.getCause()));
      case UnavailableException _, InterruptedIOException _ -> true;
      case RefusedException e -> e.refusal().reason() == Refusal.Reason.STALE;
      default -> false;
    };
  }

  /**
   * Makes the try that is due. If this fails, call {@link #end} before reporting that, since
   * another client may be making the same try.
   */
  public void start(StatementStatus due, TryPlanner planner) throws IOException {
    Closing closing = due.closing() == null ? submit(due, planner) : due.closing();
    if (closing != null) {
      end(client.api(), due, closing);
    }
  }

  /** Returns why the try needs no job of its own, or null. */
  private @Nullable Closing submit(StatementStatus due, TryPlanner planner) throws IOException {
    EarlierTry before = Recipes.earlierTry(client, due.job().id());
    // Such a job may have stood for long, and its user have taken it for dead.
    EarlierTry earlier = due.job().hasLostItsSender() ? before.retried() : before;
    // A send that has joined may make the try, but that is still the first send's, comments and
    // all.
    String text = client.api().source(due.job().id()).text();
    TryPlanner asSent =
        earlier.origin().containsKey(Recipe.SQL)
            ? planner.with(plain -> plain.describedAs(text))
            : planner;
    try {
      return switch (asSent.start(
          earlier, plain -> earlier.passOn(asTry(due, plain)), _ -> requireDue(due, earlier))) {
        case Outcome.Change(_, JobStatus job) when job.repeat() -> Closing.joining(job.id());
        case Outcome.Finished done when done.repeat() -> Closing.repeating(done.job(), done.rows());
        case Outcome.Finished _ -> Closing.NOTHING_TO_DO;
        case Outcome.Change _, Outcome.Query _ -> null;
        case Outcome.Rows _ -> throw new IllegalStateException("its first try needed a job");
      };
    } catch (NotDue e) {
      return null;
    }
  }

  private static Submission asTry(StatementStatus due, Submission plain) {
    JobStatus ended = due.job();
    StatementStatus.NextTry next = Objects.requireNonNull(due.next());
    Submission numbered =
        plain
            .named(ended.name())
            .limitedTo(ended.limits())
            .resumingIfKept(ended.hasLostItsSender() ? ended.id() : null)
            .madeFrom(Map.of(Recipe.TRY, String.valueOf(next.number())));
    // An output's own key must be spent by whichever try succeeds.
    return plain.key() == null
        ? numbered.withKey(next.key()).firstTriedAt(ended.endedAt())
        : numbered.retrying(true);
  }

  /** The log does not bar a try under an output's own key, so each looks once it has reserved. */
  private void requireDue(StatementStatus due, EarlierTry earlier) {
    try {
      if (!isStillDue(due)) {
        throw new NotDue();
      }
      requireNoneAtItsPath(due.job(), earlier);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Ends a statement instead of making the try that is due, unless another client has been first.
   */
  public static void end(SchedulerApi api, StatementStatus due, Closing why) throws IOException {
    String key = Objects.requireNonNull(due.next()).key();
    var _ = api.catalog().close(new CloseRequest(key, due.job().endedAt(), why));
  }

  /** A resumed job's path is free between its tries, until the next has reserved it. */
  private void requireNoneAtItsPath(JobStatus ended, EarlierTry earlier) throws IOException {
    String failed = earlier.resumes().orElse(null);
    if (failed != null
        && !ended.output().equals(Submission.NO_OUTPUT)
        && client.api().jobs().stream()
            .filter(job -> job.output().equals(ended.output()) && job.state() == JobState.SUCCEEDED)
            .anyMatch(job -> job.reservedAt() >= ended.endedAt())) {
      throw new BadInputException(
          "job %s can't be resumed: '%s' has been written since".formatted(failed, ended.output()));
    }
  }

  boolean isStillDue(StatementStatus due) throws IOException {
    StatementStatus now = statementOf(due.job());
    return now.closing() == null && Objects.equals(now.next(), due.next());
  }

  private StatementStatus statementOf(JobStatus job) throws IOException {
    return client.api().catalog().outcome(job.id());
  }

  static UnavailableException stillOpen(String job, String problem) {
    return new UnavailableException(
        "%s; job %s may still take effect, so run `mayfly wait %2$s` before you send it again"
            .formatted(problem, job));
  }
}
