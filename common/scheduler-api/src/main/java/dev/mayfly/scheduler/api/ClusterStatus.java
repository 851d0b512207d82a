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
 * @param level that of the cluster's formats, or null from a scheduler of 0.6.0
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
    ClusterSpeeds speeds,
    @Nullable Integer level) {
  public ClusterStatus {
    functions = functions == null ? List.of() : List.copyOf(functions);
    speeds = speeds == null ? ClusterSpeeds.DEFAULTS : speeds;
  }

  /** One that does not say its level. */
  public ClusterStatus(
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
    this(
        slots,
        workers,
        busy,
        starting,
        activeJobs,
        queuedTasks,
        invoked,
        throttled,
        neverDialled,
        fleetProblem,
        storageProblem,
        functions,
        speeds,
        null);
  }

  public ClusterStatus atLevel(int now) {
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
        fleetProblem,
        storageProblem,
        functions,
        speeds,
        now);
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
        speeds,
        level);
  }
}
