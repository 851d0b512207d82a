package dev.mayfly.simulation.check;

import dev.mayfly.proto.DropMerge;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.PlanMerge;
import dev.mayfly.proto.SavedMerge;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Merge;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Keeps its own account of merges, by which each row is in exactly one current segment. */
final class MergeChecks {
  private final World world;
  private final Accounts accounts;

  MergeChecks(World world, Accounts accounts) {
    this.world = world;
    this.accounts = accounts;
  }

  void planned(PlanMerge plan) {
    JobAccount job = accounts.job(plan.getJob());
    MergeAccount merge = new MergeAccount(plan.getStage() - 1, Set.copyOf(plan.getInputsList()));
    Invariant.EXACT_OUTPUT.require(
        !job.isFinished(merge.source), () -> "a merge began after its stage had finished");
    Set<String> free = job.segmentsOf(merge.source);
    job.merges.forEach(other -> free.removeAll(other.inputs));
    Invariant.EXACT_OUTPUT.require(
        free.containsAll(merge.inputs) && merge.inputs.size() == plan.getInputsCount(),
        () -> "a merge reads a segment that is not current, or that another reads");
    world.reachIf(
        job.merges.stream()
            .anyMatch(other -> other.outputs().stream().anyMatch(merge.inputs::contains)),
        Branch.MERGE_OF_A_MERGE);
    for (int part = 0; part < plan.getParts(); part++) {
      job.add(
          plan.getStage(),
          Limits.MERGE_POSITIONS * part / plan.getParts(),
          Limits.MERGE_POSITIONS * (part + 1) / plan.getParts());
      merge.tasks.add(job.stages.get(plan.getStage()).getLast());
      merge.tasks.getLast().merge = merge;
    }
    job.merges.add(merge);
  }

  void dropped(DropMerge drop) {
    TaskAccount task = accounts.task(drop.getJob(), drop.getStage(), drop.getTask());
    MergeAccount merge = Objects.requireNonNull(task.merge);
    Invariant.EXACT_OUTPUT.require(!merge.isDone(), () -> "a finished merge was dropped");
    drop(task.job, merge);
    world.reachIf(task.job.isFinished(merge.source), Branch.MERGE_DROPPED_AT_THE_END);
  }

  /** Follows a checkpoint that counted. */
  void committed(LeaseRef lease) {
    TaskAccount task = accounts.task(lease);
    MergeAccount merge = task.merge;
    if (merge != null && merge.isDone()) {
      world.reach(Branch.MERGED);
      world.reachIf(task.job.isFinished(merge.source), Branch.MERGE_ENDED_ITS_STAGE);
    }
  }

  /** Follows the end of a lease, which may have used up the budget of a merge's task. */
  void ended(LeaseRef lease, State state) {
    Task task = state.task(lease);
    Merge known = task == null ? null : task.merge();
    if (known != null && known.state() == SavedMerge.State.FAILED) {
      TaskAccount account = accounts.task(lease);
      drop(account.job, Objects.requireNonNull(account.merge));
      world.reach(Branch.MERGE_FAILED);
    }
  }

  /** Follows a roll-back, once the tasks that it reached have been reset. */
  void rolledBack(JobAccount job) {
    job.merges.removeIf(merge -> merge.source >= job.stages.size());
    Set<String> standing = new HashSet<>();
    job.tasks().filter(task -> task.merge == null).forEach(task -> standing.addAll(task.segments));
    for (MergeAccount merge : List.copyOf(job.merges)) {
      if (merge.isDone() && standing.containsAll(merge.inputs)) {
        standing.addAll(merge.outputs());
        world.reach(Branch.MERGE_SURVIVED_A_ROLL_BACK);
      } else {
        world.reach(merge.isDone() ? Branch.MERGE_LOST_ITS_INPUT : Branch.MERGE_ROLLED_BACK);
        drop(job, merge);
      }
    }
  }

  private static void drop(JobAccount job, MergeAccount merge) {
    job.merges.remove(merge);
    for (TaskAccount task : merge.tasks) {
      task.reset();
      task.finished = true;
    }
  }
}
