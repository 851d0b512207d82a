package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Whether the stages in a checkpoint may be added to its job. */
final class PlanChecks {

  private PlanChecks() {}

  static Optional<String> problem(Task task, Commit commit) {
    List<StageSpec> plan = commit.getCheckpoint().getPlanList();
    if (plan.isEmpty()) {
      return Optional.empty();
    }
    List<Stage> stages =
        task.job().stages.subList(task.job().phaseStart(), task.job().stages.size());
    if (commit.getKind() != Commit.Kind.FINISHED
        || !task.stage().equals(stages.getLast())
        || task.stage().taskCount != 1) {
      return Optional.of("only the result of the last stage's one task may plan more stages");
    }
    long tasks =
        PlanLoad.tasks(task.job()) + PlanLoad.tasks(plan) - PlanLoad.addedByLeader(task.job());
    if (stages.size() + plan.size() > Limits.JOB_STAGES || tasks > Limits.JOB_TASKS) {
      return Optional.of(
          "the job has grown to %s stages and %s tasks, and may have %s and %s"
              .formatted(stages.size() + plan.size(), tasks, Limits.JOB_STAGES, Limits.JOB_TASKS));
    }
    String folder = Layout.jobFolder(task.job().id());
    Set<String> kept = new HashSet<>();
    commit.getCheckpoint().getKeptList().forEach(object -> kept.add(object.getKey()));
    // Any object that the result does not keep could be swept while the plan needs it.
    Predicate<Blob> grantable =
        blob ->
            blob.hasStored()
                ? kept.contains(folder + blob.getStored().getName())
                : blob.getInline().size() <= Limits.INLINE_BLOB;
    for (int index = 0; index < plan.size(); index++) {
      if (!isSound(plan.get(index), stages.size() + index, grantable)) {
        return Optional.of(
            "the planned stage '%s' has a bad input, range or payload"
                .formatted(plan.get(index).getName()));
      }
    }
    return MergeRules.problem(stages.stream().map(Stage::spec).toList(), plan);
  }

  private static boolean isSound(StageSpec stage, int index, Predicate<Blob> grantable) {
    return stage.getMinSplit() >= 0
        && grantable.test(stage.getCode())
        && stage.getInputsCount() <= Limits.JOB_STAGES
        && stage.getInputsList().stream().allMatch(input -> input >= 0 && input < index)
        && stage.getTasksList().stream()
            .allMatch(
                task ->
                    task.getStart() >= 0
                        && task.getStart() <= task.getEnd()
                        && task.getWeight() >= 0
                        && grantable.test(task.getPayload()));
  }
}
