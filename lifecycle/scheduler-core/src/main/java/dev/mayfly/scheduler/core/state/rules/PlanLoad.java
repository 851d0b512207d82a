package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.List;
import java.util.Optional;

/** How many tasks, and bytes of plans, the jobs that have not ended hold. */
public final class PlanLoad {
  private PlanLoad() {}

  public static long tasks(List<StageSpec> plan) {
    return plan.stream().mapToLong(StageSpec::getTasksCount).sum();
  }

  public static long tasks(Job job) {
    long tasks = 0;
    for (Stage stage : job.stages) {
      tasks += stage.taskCount();
    }
    return tasks;
  }

  public static long bytes(Job job) {
    return job.planBytes;
  }

  public static long tasks(State state) {
    return state.activeJobs().stream().mapToLong(PlanLoad::tasks).sum();
  }

  /** How many of a job's tasks come from splits and merges, and not from its plans. */
  public static long addedByLeader(Job job) {
    return job.stages.stream()
        .flatMap(
            stage ->
                stage.tasks.reversed().stream()
                    .takeWhile(task -> stage.spec.hasMerges() || task.origin() != task.index()))
        .count();
  }

  /** Why a submit must wait, if it must, when room for some more tasks is kept for other jobs. */
  public static Optional<String> shortage(State state, SubmitJob request, long kept) {
    long held = tasks(state) + kept;
    long tasks = tasks(request.getSpec().getStagesList());
    if (held + tasks > request.getMaxTasks()) {
      return Optional.of(
          "the cluster holds %s tasks, and %s more would pass its limit of %s"
              .formatted(held, tasks, request.getMaxTasks()));
    }
    long heldBytes = state.activeJobs().stream().mapToLong(other -> other.planBytes).sum();
    if (heldBytes + request.getSpec().getSerializedSize() > request.getMaxPlanBytes()) {
      return Optional.of(
          "the plans of running jobs fill %s MiB, and this one would pass the limit"
              .formatted(heldBytes >> 20));
    }
    return Optional.empty();
  }
}
