package dev.mayfly.scheduler.server.http;

import dev.mayfly.scheduler.api.DueTry;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.keys.SubmitKey;
import dev.mayfly.scheduler.core.state.statements.StatementLine;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Offers gateways the tries that no client has made in its time. The offer is no lease, since any
 * number of planners start one job between them. Thread-safe.
 */
final class DueTries {
  /** A client that follows its statement has begun the next try by then. */
  private static final Duration CLIENTS_TURN = Duration.ofSeconds(2);

  /** One that polls a gateway may be slower, and a try that is made for it counts as late. */
  private static final Duration POLLERS_TURN = Duration.ofSeconds(30);

  private final Driver driver;
  private final Users users;
  private volatile boolean hasGateways;

  DueTries(Driver driver, Users users, boolean knowsOfGateways) {
    this.driver = driver;
    this.users = users;
    hasGateways = knowsOfGateways;
  }

  /** Whether the cluster has a gateway, though that may be down just now. */
  boolean areMade() {
    return hasGateways;
  }

  List<DueTry> list(Call call) {
    if (!call.access().equals(Access.GATEWAY)) {
      throw new RefusedException(Refusal.Reason.FORBIDDEN, "only a gateway makes others' tries");
    }
    hasGateways = true;
    long nowMs = driver.now().toEpochMilli();
    return Call.await(
            driver.query(
                core ->
                    core.state().jobs().stream()
                        .filter(job -> isDue(core.state(), job, nowMs))
                        .map(job -> Map.entry(job.id(), job.analyst()))
                        .toList()))
        .stream()
        .flatMap(
            job ->
                users
                    .proxyFor(job.getValue())
                    .map(token -> new DueTry(job.getKey(), token))
                    .stream())
        .toList();
  }

  private static boolean isDue(State state, Job job, long nowMs) {
    return job.state() == JobState.FAILED
        && !job.spec().getStatement().getRecipe().isEmpty()
        && StatementLine.keyDueAfter(state, job)
            .map(key -> SubmitKey.isAGateways(key) ? POLLERS_TURN : CLIENTS_TURN)
            .filter(turn -> nowMs - job.endedAtMs() >= turn.toMillis())
            .isPresent();
  }
}
