package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Has a stage's slots finish together. Just before the first of them would idle, it cuts from each
 * late task what lies beyond the even finish, into pieces that wait for the slots that end early. A
 * running task is cut by its own next checkpoint, and goes on.
 */
final class Splitter {
  /** A shorter piece would not repay its start. */
  private static final double SHORTEST_PIECE_SECONDS = 1.5;

  /** A task that would end less than this share later than the even finish is left alone. */
  private static final double MARGIN = 0.15;

  private final LeaderContext context;
  private final Placement placement;
  private final WriteAdmission writes;

  /** The cuts that each attempt has been asked for, and has yet to make or to pass. */
  private final Map<LiveAttempt, List<Long>> asked = new HashMap<>();

  Splitter(LeaderContext context, Placement placement, WriteAdmission writes) {
    this.context = context;
    this.placement = placement;
    this.writes = writes;
  }

  void review(Stage of, StageForecast stage) {
    // A request is not repeated, so one that was lost with a connection ends when it is too late.
    asked
        .entrySet()
        .removeIf(
            each ->
                each.getKey().lease.task().end() <= each.getValue().getLast()
                    || each.getKey().headway.position() > each.getValue().getFirst());
    if (of.spec().getMinSplit() == 0 || !stage.lastWave()) {
      return;
    }
    // The pieces exist only once a checkpoint is durable.
    double notice = 1.5 * stage.pace().moveSeconds();
    double even = stage.evenSeconds();
    double[] left = stage.running().stream().mapToDouble(stage::secondsLeft).toArray();
    int vacant = stage.slots() - left.length;
    // While tasks wait beside vacant slots, workers are still starting, and speeds say little.
    boolean starting = vacant > 1 && !stage.waiting().isEmpty() && of.finishedCount() == 0;
    long soonFree =
        (starting ? 0 : vacant) + Arrays.stream(left).filter(seconds -> seconds <= notice).count();
    // Far above its share, the slots that come free go to other jobs.
    boolean keepsSlots = stage.spare() + stage.waiting().size() >= -left.length / 2;
    if (!keepsSlots || soonFree == 0 || Double.isInfinite(even)) {
      return;
    }
    // Pieces fill the time that early slots would idle, and are at most one for each other slot.
    double idle = vacant * even + Arrays.stream(left).map(each -> Math.max(0, even - each)).sum();
    // Each piece is one more write. At a full store an uneven finish is the better one, since the
    // first slots write their rows while the last still read.
    double shortest = writes.isFull() ? 2 * stage.pace().moveSeconds() : SHORTEST_PIECE_SECONDS;
    double piece = Math.max(shortest, idle / Math.max(1, stage.slots() - 1));
    double kept = Math.max(piece, even);
    double late = kept + Math.max(shortest / 2, MARGIN * even);
    for (Task task : stage.waiting()) {
      if (stage.secondsLeft(task) > late) {
        split(task, cuts(task, task.position(), stage.secondsLeft(task), kept, piece));
      }
    }
    // A cut costs a checkpoint, so it is only for a slot that nothing else would fill.
    if (soonFree <= stage.waiting().size()) {
      return;
    }
    for (LiveAttempt attempt : stage.running()) {
      ExecutorProxy holder = attempt.holder;
      Task task = attempt.lease.task();
      double seconds = stage.secondsLeft(attempt);
      if (seconds > late
          && holder.responsive()
          && task.backup() == null
          && attempt.working()
          && attempt.hasPaidItsWay()
          && attempt.headway.speed() > 0
          && attempt.headway.stillMs() == 0
          && !asked.containsKey(attempt)) {
        // It has gone on since its last heartbeat.
        long at = task.end() - positions(task, seconds * attempt.headway.speed());
        List<Long> cuts =
            cuts(task, Math.max(at, attempt.headway.position()), seconds, kept, piece);
        if (!cuts.isEmpty()) {
          asked.put(attempt, cuts);
          holder.requestCheckpoint(cuts);
        }
      }
    }
  }

  private static long positions(Task task, double weight) {
    return (long) (weight / task.weightOf(1));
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

  void attemptEnded(LiveAttempt attempt) {
    asked.remove(attempt);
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
