package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.DropMerge;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.PlanMerge;
import dev.mayfly.proto.SavedMerge;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Merge;
import dev.mayfly.scheduler.core.state.jobs.Merges;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * How merges begin, and how they are dropped. A stage is not finished while one of its merges is
 * open, and none begins once it is, so its readers all see one list of segments.
 */
public final class MergeRules {
  private final State state;
  private final Consumer<Change> changes;
  private final Endings endings;

  MergeRules(State state, Consumer<Change> changes, Endings endings) {
    this.state = state;
    this.changes = changes;
    this.endings = endings;
  }

  /** What is wrong with the merging stages among those that would follow a job's earlier ones. */
  public static Optional<String> problem(List<StageSpec> earlier, List<StageSpec> added) {
    for (int index = 0; index < added.size(); index++) {
      StageSpec stage = added.get(index);
      int parts = stage.getMerges().getMostParts();
      boolean wellPlaced =
          index > 0 && index + 1 < added.size() && !added.get(index - 1).hasMerges();
      boolean bare = stage.getTasksCount() + stage.getInputsCount() + stage.getMinSplit() == 0;
      if (stage.hasMerges() && !(wellPlaced && bare && parts > 0)) {
        return Optional.of(
            "the stage '%s' merges, so it must follow an ordinary stage, not be last, allow at least one part, and have no tasks, inputs or splits"
                .formatted(stage.getName()));
      }
      for (int input : stage.getInputsList()) {
        int own = input - earlier.size();
        if ((own < 0 ? earlier.get(input) : added.get(own)).hasMerges()) {
          return Optional.of(
              "the stage '%s' reads a merging stage, and not the stage that is merged"
                  .formatted(stage.getName()));
        }
      }
    }
    return Optional.empty();
  }

  Verdict plan(PlanMerge plan) {
    Job job = state.job(plan.getJob());
    if (job == null
        || job.state != JobState.RUNNING
        || job.epoch != plan.getEpoch()
        || plan.getStage() < 0
        || plan.getStage() >= job.stages.size()) {
      return Verdict.REFUSED;
    }
    Merges merges = job.stages.get(plan.getStage()).merges;
    Set<String> inputs = Set.copyOf(plan.getInputsList());
    if (merges == null
        || merges.source().finished()
        || inputs.isEmpty()
        || inputs.size() != plan.getInputsCount()
        || !merges.free.keySet().containsAll(inputs)
        || plan.getParts() < 1
        || plan.getParts() > Limits.MERGE_PARTS) {
      return Verdict.REFUSED;
    }
    for (Task task : merges.begin(plan.getInputsList(), plan.getParts()).tasks()) {
      changes.accept(new Change.TaskAdded(task));
    }
    return Verdict.DONE;
  }

  Verdict drop(DropMerge drop, long at) {
    Task task = state.task(drop.getJob(), drop.getStage(), drop.getTask());
    Merge merge = task == null ? null : task.merge;
    if (merge == null || merge.state != SavedMerge.State.OPEN) {
      return Verdict.REFUSED;
    }
    giveWay(merge, drop.getFailed() ? SavedMerge.State.FAILED : SavedMerge.State.DROPPED, at);
    return Verdict.DONE;
  }

  /** Ends an open merge, whose inputs are then free again. That can finish their stage. */
  void giveWay(Merge merge, SavedMerge.State how, long at) {
    Merges merges = discard(merge, how, at);
    merges.setFree(merge.inputs());
    if (merges.source().finished()) {
      changes.accept(new Change.StageFinished(merges.source()));
    }
  }

  /** After a roll-back, drops the open merges and all that were built on what is gone. */
  void revise(Merges merges, long at) {
    Set<String> standing = new HashSet<>();
    merges.source().tasks.stream()
        .flatMap(task -> task.segments.stream())
        .forEach(segment -> standing.add(segment.getKey()));
    for (Merge merge : merges.all) {
      boolean done = merge.state == SavedMerge.State.DONE;
      if (done
          && merge.tasksHaveFinished()
          && merge.inputs().stream().allMatch(input -> standing.contains(input.getKey()))) {
        merge.outputs().forEach(output -> standing.add(output.getKey()));
      } else if (done || merge.state == SavedMerge.State.OPEN) {
        discard(merge, SavedMerge.State.DROPPED, at);
      }
    }
    merges.recount();
  }

  private Merges discard(Merge merge, SavedMerge.State how, long at) {
    for (Task task : merge.tasks()) {
      if (task.lease != null) {
        endings.endLease(task.lease, Ending.WITHDRAWN, "its merge was dropped", at);
      }
      task.giveUp();
    }
    Merges merges = merge.tasks().getFirst().stage().requireMerges();
    merges.close(merge, how);
    return merges;
  }
}
