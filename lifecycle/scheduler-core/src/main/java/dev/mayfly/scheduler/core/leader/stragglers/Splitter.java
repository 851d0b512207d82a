package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Has a stage's slots finish together. Just before the first of them would idle, it cuts from each
 * late task what lies beyond the even finish, into pieces that wait for the slots that end early.
 */
final class Splitter {
  /**
   * No piece is shorter than this many moves. The cuts are made as long before a slot comes free,
   * so that the pieces are ready.
   */
  private static final double SHORTEST_PIECE = 1.5;

  /** A task that would end less than this share later than the even finish is left alone. */
  private static final double MARGIN = 0.15;

  private final LeaderContext context;
  private final Executors executors;
  private final Recalls recalls;
  private final Placement placement;

  /** The cuts to make once each attempt has given its task back. */
  private final Map<LiveAttempt, List<Long>> planned = new HashMap<>();

  private int promised;

  Splitter(LeaderContext context, Executors executors, Recalls recalls, Placement placement) {
    this.recalls = recalls;
    this.context = context;
    this.executors = executors;
    this.placement = placement;
  }

  /** Workers that splits in the making will need. */
  int promised() {
    return promised;
  }

  void review(Stage of, StageForecast stage) {
    double move = stage.pace().moveSeconds();
    double shortest = SHORTEST_PIECE * move;
    double even = stage.evenSeconds();
    double[] left = stage.running().stream().mapToDouble(stage::secondsLeft).toArray();
    int vacant = stage.slots() - left.length;
    // While tasks wait beside vacant slots, workers are still starting, and speeds say little.
    boolean starting = vacant > 1 && !stage.waiting().isEmpty() && of.finishedCount() == 0;
    long soonFree =
        (starting ? 0 : vacant)
            + Arrays.stream(left).filter(seconds -> seconds <= shortest).count();
    // While other jobs queue, the slots that come free are theirs.
    boolean keepsSlots = stage.spare() + stage.waiting().size() >= -left.length / 2;
    if (of.spec().getMinSplit() == 0
        || !stage.lastWave()
        || !keepsSlots
        || soonFree == 0
        || Double.isInfinite(even)) {
      return;
    }
    double late = even + Math.max(shortest, MARGIN * even);
    // Pieces fill the time that early slots would idle, and are at most one for each other slot.
    double idle = vacant * even + Arrays.stream(left).map(each -> Math.max(0, even - each)).sum();
    double piece = Math.max(shortest, idle / Math.max(1, stage.slots() - 1));
    double kept = Math.max(piece, even - move);
    for (Task task : stage.waiting()) {
      if (stage.secondsLeft(task) > late) {
        split(task, cuts(task, task.position(), stage.secondsLeft(task), kept, piece));
      }
    }
    // A yield is dear, so it is only for a slot that nothing else would fill.
    if (soonFree <= stage.waiting().size()) {
      return;
    }
    for (LiveAttempt attempt : stage.running()) {
      ExecutorProxy holder = executors.holder(attempt.lease);
      double seconds = stage.secondsLeft(attempt);
      if (seconds > late
          && holder.responsive()
          && attempt.hasPaidItsWay()
          && attempt.headway.speed() > 0
          && attempt.headway.stillMs() == 0
          && !planned.containsKey(attempt)) {
        List<Long> cuts =
            cuts(attempt.lease.task(), attempt.headway.position(), seconds, kept, piece);
        if (!cuts.isEmpty()) {
          planned.put(attempt, cuts);
          promised += cuts.size();
          recalls.makeRoom(Stream.of(attempt));
        }
      }
    }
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
