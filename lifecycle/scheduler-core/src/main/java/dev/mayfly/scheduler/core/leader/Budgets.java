package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Task;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What each way of failing costs of a task's budget, in thousandths. Progress restores the whole
 * budget, and a hand-off costs nothing.
 */
final class Budgets {
  private static final int ONE_TRY = 1000;
  private static final int THREE_TRIES = 334;
  private static final int FOUR_TRIES = 250;
  private static final int TWENTY_TRIES = 50;

  /** Failing again on the same host says less about a task than failing on another does. */
  private static final int SAME_HOST_DISCOUNT = 4;

  /** Until losses are seen, assume that a worker lasts this long. */
  private static final long ASSUMED_TIME_TO_LOSS_MS = 600_000;

  private final Hosts hosts;
  private final Map<Task, String> lastFailedOn = new HashMap<>();
  private long workedMs;
  private long losses;

  Budgets(Hosts hosts) {
    this.hosts = hosts;
  }

  /** Ends an attempt whose worker reported a failure. */
  void reported(ExecutorProxy proxy, LiveAttempt attempt, Failure failure) {
    switch (failure.getCause()) {
      case RETURNED -> proxy.revoke(Ending.RETURNED, failure, 0);
      case BAD_INPUT -> proxy.revoke(Ending.FAILED, failure, ONE_TRY);
      case OUT_OF_TIME ->
          proxy.revoke(Ending.FAILED, failure, attempt.hadFreshWorker ? THREE_TRIES : 0);
      case LOST_OBJECT -> proxy.revoke(Ending.FAILED, failure, TWENTY_TRIES);
      case STORAGE -> proxy.revoke(Ending.FAILED, failure, blame(attempt.lease, TWENTY_TRIES));
      case JOB_CODE, OUT_OF_MEMORY, UNRECOGNIZED ->
          proxy.revoke(Ending.FAILED, failure, blame(attempt.lease, THREE_TRIES));
    }
  }

  /** Ends an attempt on the leader's own judgement. */
  void judged(ExecutorProxy proxy, Ending ending, String message) {
    LiveAttempt attempt = proxy.attempt;
    if (attempt == null || attempt.revoked) {
      return;
    }
    int charge =
        switch (ending) {
          case INVALID -> THREE_TRIES;
          case STUCK -> FOUR_TRIES;
          default -> TWENTY_TRIES;
        };
    losses++;
    proxy.revoke(
        ending,
        Failure.newBuilder().setMessage(message).setPosition(attempt.position()).build(),
        blame(attempt.lease, charge));
  }

  /** How many times in a row the task may have been stuck, going by its budget. */
  static int timesStuck(Task task) {
    return task.charge() / FOUR_TRIES;
  }

  private int blame(Lease lease, int charge) {
    hosts.failed(lease);
    boolean sameHost = lease.host().equals(lastFailedOn.put(lease.task(), lease.host()));
    if (hosts.bad(lease.host())) {
      return 0;
    }
    return sameHost && hosts.several() ? charge / SAME_HOST_DISCOUNT : charge;
  }

  @Nullable String lastFailedOn(Task task) {
    return lastFailedOn.get(task);
  }

  void worked(long millis) {
    workedMs += millis;
  }

  /** Workers weigh the cost of a checkpoint against this. */
  long meanTimeToLossMs() {
    return (workedMs + ASSUMED_TIME_TO_LOSS_MS) / (losses + 1);
  }

  void jobEnded(Job job) {
    lastFailedOn.keySet().removeIf(task -> task.job().equals(job));
  }
}
