package dev.mayfly.simulation.scheduler;

import dev.mayfly.proto.DropMerge;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.PlanMerge;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.proto.SpendingCap;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Spending;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Plans and drops merges at random, and often wrongly. The leader itself would find the simulated
 * segments too small to merge, and the promises must not rest on its good sense.
 */
final class Meddler {
  /** It also raises the level now and then. */
  private static final int GRANTS_PER_LEVEL = 10;

  /** In some runs it sets spending caps during the storm, and removes them after it. */
  private static final int RUNS_PER_CAPPED_RUN = 7;

  private Meddler() {}

  private static Optional<SpendingCap.Builder> drawCap(World world, State state) {
    List<String> names = new ArrayList<>(List.of(Spending.EVERYONE));
    names.addAll(state.spending().analysts());
    if (!world.isStormy()) {
      return names.stream()
          .filter(name -> state.spending().capOf(name).isPresent())
          .findFirst()
          .map(SpendingCap.newBuilder()::setAnalyst);
    }
    if (!world.chance(0.02)) {
      return Optional.empty();
    }
    SpendingCap.Builder cap = SpendingCap.newBuilder().setAnalyst(world.pick(names));
    return Optional.of(
        world.chance(0.3) ? cap : cap.setDollars(world.pick(List.of(0.0, 0.001, 0.005, 1.0))));
  }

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
    if (world.calmAtMs() % RUNS_PER_CAPPED_RUN == 0) {
      Optional<SpendingCap.Builder> cap = drawCap(world, state);
      if (cap.isPresent()) {
        return Optional.of(LogRecord.newBuilder().setSetCap(cap.get()));
      }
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
