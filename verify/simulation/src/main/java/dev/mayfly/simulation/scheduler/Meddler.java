package dev.mayfly.simulation.scheduler;

import dev.mayfly.proto.DropMerge;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.PlanMerge;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.simulation.world.World;
import java.util.List;
import java.util.Optional;

/**
 * Plans and drops merges at random, and often wrongly. The leader itself would find the simulated
 * segments too small to merge, and the promises must not rest on its good sense.
 */
final class Meddler {
  /** It also raises the level now and then. */
  private static final int GRANTS_PER_LEVEL = 10;

  private Meddler() {}

  static Optional<LogRecord.Builder> draw(World world, State state, Upgrade upgrade) {
    if (state.level() < Release.CURRENT.level()
        && world.nowMs() > upgrade.endsAtMs
        && state.lastToken() >= (long) GRANTS_PER_LEVEL * state.level()
        && (state.jobsBelow(state.level() + 1).isEmpty()
            || (world.isStormy() && world.chance(0.02)))) {
      return Optional.of(
          LogRecord.newBuilder()
              .setRaiseLevel(RaiseLevel.newBuilder().setLevel(state.level() + 1)));
    }
    List<Stage> sources =
        state.activeJobs().stream()
            .flatMap(job -> job.stages().stream())
            .filter(stage -> stage.merges() != null && stage.startedAtMs() > 0)
            .toList();
    if (sources.isEmpty() || !world.chance(0.15)) {
      return Optional.empty();
    }
    Stage source = world.pick(sources);
    Job job = source.job();
    Stage merging = job.stages().get(source.index() + 1);
    if (merging.taskCount() > 0 && world.chance(0.08)) {
      DropMerge.Builder drop = DropMerge.newBuilder().setJob(job.id()).setStage(merging.index());
      drop.setTask(world.between(0, merging.taskCount() - 1));
      return Optional.of(LogRecord.newBuilder().setDropMerge(drop));
    }
    PlanMerge.Builder plan =
        PlanMerge.newBuilder()
            .setJob(job.id())
            .setStage(merging.index())
            .setEpoch(job.epoch())
            .setParts(world.pick(List.of(1, 1, 2, 4)));
    source.segments().stream()
        .filter(_ -> world.chance(0.6))
        .forEach(segment -> plan.addInputs(segment.getObject().getKey()));
    return plan.getInputsCount() < 2 || merging.taskCount() > 12
        ? Optional.empty()
        : Optional.of(LogRecord.newBuilder().setPlanMerge(plan));
  }
}
