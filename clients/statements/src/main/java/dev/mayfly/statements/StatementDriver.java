package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.submit.Recipe;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.StatementStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes any statement to its one outcome, and can plan its {@link Tries} from what its job has
 * kept.
 */
public record StatementDriver(MayflyClient client, Follower follower) {
  /** How long a client that can't make a try waits for the statement's sender to make it. */
  private static final Duration SENDERS_TURN = Duration.ofSeconds(30);

  private static final Duration POLL = Duration.ofMillis(250);

  /** One that waits silently. */
  public StatementDriver(MayflyClient client) {
    this(client, job -> client.await(job.id()));
  }

  /**
   * Follows the statement of a job to its end, and plans any further try from what the job has
   * kept.
   *
   * @return the statement {@linkplain StatementStatus#asOneJob as one job}
   * @throws UnavailableException if its outcome is still open
   */
  public JobStatus finish(String job) throws IOException {
    JobStatus first;
    try {
      first = client.api().status(job);
    } catch (RefusedException | UnavailableException e) {
      throw Tries.mayPass(e) ? Tries.stillOpen(job, String.valueOf(e.getMessage())) : e;
    }
    return finish(first, null);
  }

  /** The same, with the sender's own planner. It returns early if the follower does. */
  public JobStatus finish(JobStatus first, @Nullable TryPlanner planner) throws IOException {
    return tries().finish(first, due -> planner == null ? keptPlanner(due) : planner);
  }

  /** The steps that it shares with the gateway, whose clients poll. */
  public Tries tries() {
    return new Tries(client, follower);
  }

  /** Null if there is none, and the statement's sender has made the try. */
  private @Nullable TryPlanner keptPlanner(StatementStatus due) throws IOException {
    String analyst = due.job().analyst();
    if (!analyst.equals(client.api().me().name())) {
      if (isMadeByItsSender(due)) {
        return null;
      }
      throw new UnavailableException(
          "only " + analyst + " can give its statement the new plan that it needs");
    }
    try {
      Recipe recipe = Recipes.of(client, due.job().id()).orElseThrow(Recipes::tooLong);
      TryPlanner planner = Replanning.of(client, due.job(), recipe, null);
      if (!isOfAPoller(due)) {
        return planner;
      }
      return isMadeByItsSender(due) ? null : asRetry(planner);
    } catch (BadInputException notHere) {
      if (isMadeByItsSender(due)) {
        return null;
      }
      throw notHere;
    }
  }

  private static boolean isOfAPoller(StatementStatus due) {
    return !Objects.requireNonNull(due.next()).key().startsWith(StatementStatus.NextTry.AFTER);
  }

  /** A client that has gone never waits for its statement, and may have sent it again. */
  private static TryPlanner asRetry(TryPlanner planner) {
    return (earlier, options, reserved) ->
        planner.with(earlier.retried()::passOn).start(earlier.retried(), options, reserved);
  }

  /**
   * Makes the try that is due in a gateway, from what the log has kept. It returns false if that is
   * not enough.
   */
  public boolean startKept(StatementStatus due, boolean trusted) throws IOException {
    Recipe recipe = Recipes.of(client, due.job().id()).orElse(null);
    Optional<TryPlanner> planner =
        recipe == null
            ? Optional.empty()
            : Replanning.inGateway(client, due.job().name(), recipe, trusted);
    if (planner.isPresent()) {
      boolean isLate =
          isOfAPoller(due)
              || System.currentTimeMillis() - due.job().endedAt() > SENDERS_TURN.toMillis();
      tries().start(due, isLate ? asRetry(planner.get()) : planner.get());
    }
    return planner.isPresent();
  }

  private boolean isMadeByItsSender(StatementStatus due) throws IOException {
    long began = System.nanoTime();
    while (tries().isStillDue(due)) {
      if (System.nanoTime() - began > SENDERS_TURN.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(POLL);
      } catch (InterruptedException e) {
        throw Parallel.interrupted();
      }
    }
    return true;
  }
}
