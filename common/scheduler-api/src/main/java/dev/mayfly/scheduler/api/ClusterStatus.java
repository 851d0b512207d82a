package dev.mayfly.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fleet and the queue, as the leader sees them. Totals count from when it took the lead.
 *
 * @param slots the most workers that the scheduler will run at once
 * @param starting invocations that have not yet dialled in
 * @param neverDialled invocations that ended or timed out without dialling in
 * @param fleetProblem why workers are not arriving, in the platform's or the worker's words
 * @param storageProblem why the leader can't use storage, if it can't
 */
public record ClusterStatus(
    int slots,
    int workers,
    int busy,
    int starting,
    int activeJobs,
    long queuedTasks,
    long invoked,
    long throttled,
    long neverDialled,
    @Nullable String fleetProblem,
    @Nullable String storageProblem,
    List<FunctionStatus> functions,
    ClusterSpeeds speeds) {
  public ClusterStatus {
    functions = functions == null ? List.of() : List.copyOf(functions);
    speeds = speeds == null ? ClusterSpeeds.DEFAULTS : speeds;
  }

  /** The same, saying only whether there are problems. */
  public ClusterStatus withoutDetails() {
    String hidden = "an operator can see why";
    return new ClusterStatus(
        slots,
        workers,
        busy,
        starting,
        activeJobs,
        queuedTasks,
        invoked,
        throttled,
        neverDialled,
        fleetProblem == null ? null : hidden,
        storageProblem == null ? null : hidden,
        List.of(),
        speeds);
  }
}
