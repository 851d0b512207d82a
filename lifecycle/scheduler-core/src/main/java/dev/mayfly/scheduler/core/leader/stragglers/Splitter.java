package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Running;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Shares the unread input of the tasks that would end a stage between the slots that would idle.
 */
final class Splitter {
  /** No piece of a split is shorter than this, or than a few restores. */
  private static final double SHORTEST_PIECE_SECONDS = 1.5;

  private static final int RESTORES_PER_PIECE = 3;

  /** A task is split only if it would end this much later than an even share of the stage. */
  private static final double LATE = 1.25;

  private final LeaderContext context;
  private final Placement placement;

  /** Workers that splits in the making will need. */
  private int promised;

  Splitter(LeaderContext context, Placement placement) {
    this.context = context;
    this.placement = placement;
  }

  int promised() {
    return promised;
  }

  /** Gives each spare slot to the running task with the longest pieces, and asks it to yield. */
  void splitRunning(List<Running> running, int spare) {
    long now = context.nowMs();
    double evenSeconds = secondsLeft(running) / (running.size() + spare);
    PriorityQueue<Running> longest =
        new PriorityQueue<>(
            Comparator.comparingDouble(
                    (Running each) -> -each.attempt().secondsLeft(now) / each.attempt().pieces)
                .thenComparingLong(each -> each.attempt().lease.token()));
    running.stream()
        .filter(each -> each.attempt().settled() && each.proxy().responsive())
        .filter(each -> each.attempt().secondsLeft(now) > LATE * evenSeconds)
        .forEach(longest::add);
    for (int left = spare; left > 0 && !longest.isEmpty(); ) {
      Running next = longest.remove();
      LiveAttempt attempt = next.attempt();
      if (attempt.pieces < mostPieces(attempt, attempt.secondsLeft(now))) {
        if (attempt.pieces++ == 1) {
          next.proxy().requestYield();
        }
        left--;
        promised++;
        longest.add(next);
      }
    }
  }

  /** Cuts up the last few tasks in the queue, which would otherwise make a wave of their own. */
  void splitWaiting(Stage stage, StagePace pace, List<Running> running) {
    double speed = pace.medianSpeed();
    List<Task> waiting =
        speed == 0 ? List.of() : stage.tasks().stream().filter(Task::runnable).toList();
    double waitingSeconds = waiting.stream().mapToDouble(task -> task.weightLeft() / speed).sum();
    double evenSeconds = (secondsLeft(running) + waitingSeconds) / running.size();
    for (Task task : waiting) {
      double seconds = task.weightLeft() / speed;
      if (seconds > LATE * evenSeconds) {
        split(
            task,
            (int)
                Math.min(
                    Math.ceil(seconds / evenSeconds), seconds / shortestPiece(pace.restoreMs())));
      }
    }
  }

  /** Carries out the split, if any, for which the attempt was asked to yield. */
  void attemptEnded(LiveAttempt attempt) {
    promised -= attempt.pieces - 1;
    split(attempt.lease.task(), attempt.pieces);
  }

  /** Shares what a lost attempt left between spare slots. */
  void splitLost(LiveAttempt attempt, int spare) {
    Task task = attempt.lease.task();
    if (attempt.speed() > 0) {
      double seconds = (double) (task.end() - task.position()) / attempt.speed();
      split(task, Math.min(spare - promised, mostPieces(attempt, seconds)));
    }
  }

  private double secondsLeft(List<Running> running) {
    return running.stream().mapToDouble(each -> each.attempt().secondsLeft(context.nowMs())).sum();
  }

  private int mostPieces(LiveAttempt attempt, double seconds) {
    long restoreMs = attempt.restoreMs(context.settings.heartbeat().toMillis());
    return (int)
        Math.min(
            seconds / shortestPiece(restoreMs),
            (double) widest(attempt.lease.task(), attempt.position()));
  }

  private static double shortestPiece(long restoreMs) {
    return Math.max(SHORTEST_PIECE_SECONDS, (double) (RESTORES_PER_PIECE * restoreMs) / 1000);
  }

  /** The most pieces that the stage allows of the range after a position. */
  private static long widest(Task task, long position) {
    long minSplit = task.stage().spec().getMinSplit();
    return minSplit == 0 ? 1 : (task.end() - position) / minSplit;
  }

  private void split(Task task, int wanted) {
    long pieces = Math.min(wanted, widest(task, task.position()));
    if (pieces < 2 || !task.runnable() || !placement.hold(task)) {
      return;
    }
    SplitTask.Builder split =
        SplitTask.newBuilder()
            .setJob(task.job().id())
            .setStage(task.stage().index())
            .setTask(task.index());
    for (int i = 1; i < pieces; i++) {
      split.addCuts(task.position() + (task.end() - task.position()) / pieces * i);
    }
    context.propose(LogRecord.newBuilder().setSplit(split));
  }
}
