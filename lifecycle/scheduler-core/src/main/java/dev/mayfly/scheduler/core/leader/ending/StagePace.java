package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.Heartbeat;
import dev.mayfly.scheduler.core.leader.executors.Headway;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.RecentEffort;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** What is usual for the attempts of one stage, to judge each of them by. */
final class StagePace {
  /** Finished attempts are remembered, or the last stragglers would be compared with each other. */
  private static final int REMEMBERED = 32;

  /** A lag or a silence is usual if a quarter of the attempts have had it. */
  private static final double USUAL = 0.75;

  /** Bounds the usual lag, or an attempt with no peers could stand still for ever. */
  private static final long LAG_FOR_EACH_SLOT_MS = 2000;

  private static final int FEWEST_TO_COMPARE = 4;

  private record Sample(
      Headway.Pace pace, long worstLagMs, long worstSilenceMs, long overheadMs, boolean fetching) {
    Sample(LiveAttempt attempt, Headway.Pace pace, boolean fetching) {
      this(
          pace,
          attempt.headway.worstLagMs(),
          attempt.worstSilenceMs(),
          attempt.priceMs(),
          fetching);
    }
  }

  /**
   * The time that a unit of progress has lately taken. Where links set the pace, only the time on a
   * core, or in its queue, shows that a host would be slow to compute.
   */
  private record Effort(double elapsed, double computing, double withQueuing) {
    static Optional<Effort> of(LiveAttempt attempt) {
      RecentEffort recent = attempt.effort;
      double ms = 1 / recent.progressPerMs();
      return recent.progressPerMs() > 0
          ? Optional.of(new Effort(ms, ms * recent.cores(), ms * recent.wantedCores()))
          : Optional.empty();
    }

    double against(Effort usual) {
      double byCores =
          usual.computing > 0
              ? Math.max(computing / usual.computing, withQueuing / usual.withQueuing)
              : 0;
      return Math.max(elapsed / usual.elapsed, byCores);
    }
  }

  private final Deque<Sample> finished = new ArrayDeque<>();
  private final int slots;
  private Headway.Pace pace = new Headway.Pace(0, 0);
  private long lagMs;
  private long silenceMs;
  private long overheadMs;
  private @Nullable Effort effort;

  StagePace(int slots) {
    this.slots = slots;
  }

  void finished(LiveAttempt attempt, long nowMs) {
    finished.addLast(new Sample(attempt, attempt.headway.finalPace(nowMs), false));
    if (finished.size() > REMEMBERED) {
      finished.removeFirst();
    }
  }

  void update(List<LiveAttempt> running) {
    List<Sample> all = new ArrayList<>(finished);
    running.forEach(
        each ->
            all.add(
                new Sample(each, each.headway.pace(), each.phase() == Heartbeat.Phase.FETCHING)));
    pace =
        new Headway.Pace(
            quantile(
                all.stream().mapToDouble(each -> each.pace().weight()).filter(each -> each > 0),
                0.5),
            quantile(
                all.stream().mapToDouble(each -> each.pace().progress()).filter(each -> each > 0),
                0.5));
    lagMs = usualLagOf(all);
    learnEffort(running);
    // Silence is never the task's doing, so it takes a few workers to make it usual.
    silenceMs =
        (long)
            quantile(
                DoubleStream.concat(
                    DoubleStream.of(0, 0, 0, 0),
                    all.stream().mapToDouble(each -> (double) each.worstSilenceMs())),
                USUAL);
    overheadMs =
        (long) quantile(all.stream().mapToDouble(each -> (double) each.overheadMs()), USUAL);
  }

  /** The last few of a stage are its slowest, so they don't replace what more have shown. */
  private void learnEffort(List<LiveAttempt> running) {
    List<Effort> efforts = running.stream().flatMap(each -> Effort.of(each).stream()).toList();
    if (efforts.size() >= Math.max(FEWEST_TO_COMPARE, Math.min(slots, Roster.SAMPLE) / 4)) {
      effort =
          new Effort(
              quantile(efforts.stream().mapToDouble(Effort::elapsed), 0.5),
              quantile(efforts.stream().mapToDouble(Effort::computing), 0.5),
              quantile(efforts.stream().mapToDouble(Effort::withQueuing), 0.5));
    }
  }

  /** How many times as long as is usual an attempt has lately taken, if that is known. */
  Optional<Double> slownessOf(LiveAttempt attempt) {
    Effort usual = effort;
    return usual == null ? Optional.empty() : Effort.of(attempt).map(own -> own.against(usual));
  }

  /**
   * An attempt that still fetches will lag for at least as long as it has. So its vote goes to
   * those that have lagged for longer, as in Kaplan and Meier's estimate.
   */
  private static long usualLagOf(List<Sample> all) {
    all.sort(Comparator.comparingLong(Sample::worstLagMs).thenComparing(each -> !each.fetching()));
    int votesAbove = all.size() - 1 - (int) (USUAL * (all.size() - 1));
    double votesLeft = all.size();
    long lag = 0;
    for (int index = 0; index < all.size() && Math.round(votesLeft) > votesAbove; index++) {
      lag = all.get(index).worstLagMs();
      if (!all.get(index).fetching()) {
        votesLeft -= votesLeft / (all.size() - index);
      }
    }
    return lag;
  }

  private static double quantile(DoubleStream values, double share) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) (share * (sorted.length - 1))];
  }

  Headway.Pace pace() {
    return pace;
  }

  long usualLagMs() {
    return Math.min(lagMs, LAG_FOR_EACH_SLOT_MS * slots);
  }

  /** By how much a worker's silence is more than twice the usual. */
  long unusualSilenceMs(long silentMs) {
    return silentMs - 2 * silenceMs;
  }

  /** The usual weight a second, or zero if that is unknown. */
  double speed() {
    return 1000 * pace.weight();
  }

  /** An attempt's own speed. If it has none or stands still, its work will go at the usual one. */
  double speedOf(Headway attempt) {
    return attempt.speed() > 0 && attempt.stillMs() == 0 ? attempt.speed() : speed();
  }

  /**
   * What it costs to stop a task on one worker and go on with it on another, or to start a piece of
   * it. At a full store that is so much that nothing is worth cutting or moving.
   */
  double moveSeconds() {
    return 0.75 + (double) overheadMs / 1000;
  }
}
