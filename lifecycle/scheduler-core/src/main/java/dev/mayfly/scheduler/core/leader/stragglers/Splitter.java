package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.state.Task;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/**
 * Has a stage's slots finish together. Just before the first of them would idle, it cuts from each
 * late task what lies beyond the even finish, into pieces that wait for the slots that end early.
 */
final class Splitter {
  /** No piece is shorter than this many moves. */
  private static final double SHORTEST_PIECE = 1.5;

  /** The cuts are made this many moves before a slot comes free, so that the pieces are ready. */
  private static final int LEAD = 2;

  /**
   * Until this many moves before the even finish, a task yields only for a slot that would idle.
   */
  private static final int NEAR_END = 8;

  /** A task that would end less than this share later than the even finish is left alone. */
  private static final double MARGIN = 0.15;

  private final LeaderContext context;
  private final Executors executors;
  private final Placement placement;

  /** The cuts to make once each attempt has given its task back. */
  private final Map<LiveAttempt, List<Long>> planned = new HashMap<>();

  private int promised;

  Splitter(LeaderContext context, Executors executors, Placement placement) {
    this.context = context;
    this.executors = executors;
    this.placement = placement;
  }

  /** Workers that splits in the making will need. */
  int promised() {
    return promised;
  }

  void review(StageForecast stage) {
    double move = stage.pace().moveSeconds();
    double even = stage.evenSeconds();
    double[] left = stage.running().stream().mapToDouble(stage::secondsLeft).sorted().toArray();
    boolean slotsComeFree =
        stage.slots() > left.length || (left.length > 0 && left[0] <= LEAD * move);
    if (!slotsComeFree || Double.isInfinite(even)) {
      return;
    }
    double late = even + Math.max(SHORTEST_PIECE * move, MARGIN * even);
    double piece = Math.max(SHORTEST_PIECE * move, pieceSeconds(stage, even, left));
    double kept = Math.max(piece, even - move);
    for (Task task : stage.waiting()) {
      if (stage.secondsLeft(task) > late) {
        split(task, cuts(task, task.position(), stage.secondsLeft(task), kept, piece));
      }
    }
    // A yield is dear, and a speed seen over seconds says little about the minutes to come.
    long soonFree = Arrays.stream(left).filter(seconds -> seconds <= LEAD * move).count();
    if (even > NEAR_END * move
        && stage.slots() - left.length + soonFree <= stage.waiting().size()) {
      return;
    }
    for (LiveAttempt attempt : stage.running()) {
      ExecutorProxy holder = executors.holder(attempt.lease);
      double seconds = stage.secondsLeft(attempt);
      if (seconds > late
          && holder.responsive()
          && attempt.headway.speed() > 0
          && attempt.headway.stillMs() == 0
          && !planned.containsKey(attempt)) {
        List<Long> cuts =
            cuts(attempt.lease.task(), attempt.headway.position(), seconds, kept, piece);
        if (!cuts.isEmpty()) {
          planned.put(attempt, cuts);
          promised += cuts.size();
          holder.requestYield();
        }
      }
    }
  }

  /** Fits most of the gaps that early slots leave, without making more pieces than slots. */
  private static double pieceSeconds(StageForecast stage, double even, double[] left) {
    double[] gaps =
        DoubleStream.concat(
                Arrays.stream(left), Arrays.stream(new double[stage.slots() - left.length]))
            .map(seconds -> even - seconds)
            .filter(gap -> gap > 0)
            .sorted()
            .toArray();
    return gaps.length == 0
        ? 0
        : Math.max(gaps[gaps.length / 4], Arrays.stream(gaps).sum() / stage.slots());
  }

  /** Cuts a range that would take {@code seconds}: first after {@code kept}, and then evenly. */
  private static List<Long> cuts(Task task, long from, double seconds, double kept, double piece) {
    long minSplit = task.stage().spec().getMinSplit();
    long first =
        from
            + Math.max(
                minSplit, (long) ((double) (task.end() - from) * Math.min(1, kept / seconds)));
    long pieces = Math.min(Math.round((seconds - kept) / piece), (task.end() - first) / minSplit);
    return task.allowedCuts(
        from,
        LongStream.range(0, pieces)
            .mapToObj(i -> first + (task.end() - first) / pieces * i)
            .toList());
  }

  /** Carries out the split, if any, for which the attempt was asked to yield. */
  void attemptEnded(LiveAttempt attempt) {
    List<Long> cuts = planned.remove(attempt);
    if (cuts != null) {
      promised -= cuts.size();
      Task task = attempt.lease.task();
      split(task, cuts.stream().filter(cut -> cut > task.position()).toList());
    }
  }

  private void split(Task task, List<Long> cuts) {
    if (!cuts.isEmpty() && task.runnable() && placement.hold(task)) {
      context.propose(
          LogRecord.newBuilder()
              .setSplit(
                  SplitTask.newBuilder()
                      .setJob(task.job().id())
                      .setStage(task.stage().index())
                      .setTask(task.index())
                      .addAllCuts(cuts)));
    }
  }
}
