package dev.mayfly.gateway.planning;

import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.scheduler.api.SignedIn;
import org.jspecify.annotations.Nullable;

/**
 * One try of a statement, as a planner is given it.
 *
 * @param submitKey the same at every gateway, so that the try starts at most one job
 * @param after the job whose next try this is instead, if any
 * @param receivedAt when the statement was first sent
 * @param clock the time of {@code now()}
 * @param output where a query publishes its rows
 * @param onlyLooks whether it asks only for an earlier commit under its key, and starts nothing
 */
public record PlanRequest(
    String token,
    SignedIn user,
    ClientStatement statement,
    String submitKey,
    @Nullable String after,
    long receivedAt,
    long clock,
    String output,
    boolean onlyLooks)
    implements PlannerTask {
  /** Leaves out the token. */
  @Override
  public String toString() {
    return submitKey;
  }
}
