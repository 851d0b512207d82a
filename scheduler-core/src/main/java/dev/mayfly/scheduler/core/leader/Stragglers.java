package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Keeps slow attempts from setting a stage's end. A task on a crawling or stalled worker moves to
 * another, and spare slots share the unread input of the tasks that would finish last.
 */
final class Stragglers {
  /** No piece of a split is shorter than this, or than a few restores. */
  private static final double SHORTEST_PIECE_SECONDS = 1.5;

  private static final int RESTORES_PER_PIECE = 3;

  /** A task is split only if it would end this much later than an even share of the stage. */
  private static final double LATE = 1.25;

  /** A worker crawls at under this share of the stage's median speed. */
  private static final double CRAWL = 0.3;

  private static final long WATCH_MS = 4000;

  /** If a task is slow on this many workers, it is the task that is slow. */
  private static final int MOST_MOVES = 2;

  /** Work on the critical path is saved at least this often if it cannot be shared out. */
  private static final long CRITICAL_SAVE_MS = 10_000;

  private record Running(ExecutorProxy proxy, LiveAttempt attempt) {}

  private final Term term;
  private final Executors executors;
  private final Placement placement;
  private final Map<Task, Integer> moves = new HashMap<>();
  private final Map<Stage, Long> longestPauseMs = new HashMap<>();
  private final Map<Stage, Double> medianSpeed = new HashMap<>();

  /** Workers that splits in the making will need. */
  private int promised;

  Stragglers(Term term, Executors executors, Placement placement) {
    this.term = term;
    this.executors = executors;
    this.placement = placement;
  }

  int promised() {
    return promised;
  }

  void paused(Stage stage, long pauseMs) {
    longestPauseMs.merge(stage, pauseMs, Math::max);
  }

  /** Looks at every running stage. {@code spare} slots have no task to run. */
  void review(int spare) {
    int left = spare - promised;
    for (Job job : term.state.activeJobs()) {
      for (Stage stage : job.stages()) {
        if (!stage.leases().isEmpty()) {
          left -= review(stage, left);
        }
      }
    }
  }

  private int review(Stage stage, int spare) {
    List<Running> running = new ArrayList<>();
    for (Lease lease : stage.leases()) {
      ExecutorProxy proxy = executors.holder(lease);
      if (proxy.attempt != null && !proxy.attempt.released && !proxy.attempt.revoked) {
        running.add(new Running(proxy, proxy.attempt));
      }
    }
    double[] speeds =
        running.stream()
            .mapToDouble(each -> each.attempt().weightedSpeed())
            .filter(each -> each > 0)
            .sorted()
            .toArray();
    if (speeds.length >= 3) {
      medianSpeed.put(stage, speeds[speeds.length / 2]);
    }
    for (Running each : running) {
      moveIfSlow(each, spare > 0);
    }
    if (spare <= 0) {
      return 0;
    }
    if (stage.spec().getMinSplit() > 0) {
      return split(running, spare);
    }
    if (stage.finishedCount() * 2 >= stage.taskCount()) {
      running.stream()
          .filter(each -> term.since(each.attempt().savedAtMs) > CRITICAL_SAVE_MS)
          .forEach(each -> each.proxy().requestCheckpoint());
    }
    return 0;
  }

  private void moveIfSlow(Running running, boolean slotsAreSpare) {
    LiveAttempt attempt = running.attempt();
    Task task = attempt.lease.task();
    if (moves.getOrDefault(task, 0) >= MOST_MOVES) {
      return;
    }
    if (slotsAreSpare && stalled(running)) {
      moves.put(task, MOST_MOVES);
      running.proxy().retiring = true;
      running
          .proxy()
          .revoke(
              Ending.STUCK,
              Failure.newBuilder().setMessage("it stalled while others moved").build(),
              0);
    } else if (attempt.settled() && crawling(attempt)) {
      moves.merge(task, 1, Integer::sum);
      running.proxy().retiring = true;
      running.proxy().requestYield();
    }
  }

  /** Whether it has stood still for far longer than any attempt of its stage ever did. */
  private boolean stalled(Running running) {
    LiveAttempt attempt = running.attempt();
    Stage stage = attempt.lease.task().stage();
    long usualMs =
        Math.max(term.settings.heartbeat().toMillis(), longestPauseMs.getOrDefault(stage, 0L));
    return stage.finishedCount() >= 3
        && attempt.commitsInLog == 0
        && attempt.phase == Heartbeat.Phase.RUNNING
        && running.proxy().heardAtMs - attempt.progressedAtMs > Math.max(WATCH_MS, 4 * usualMs);
  }

  private boolean crawling(LiveAttempt attempt) {
    double speed = attempt.weightedSpeed();
    return attempt.watchedMs() >= WATCH_MS
        && speed > 0
        && speed < CRAWL * medianSpeed.getOrDefault(attempt.lease.task().stage(), 0.0)
        && attempt.secondsLeft(term.nowMs()) * 1000 > WATCH_MS;
  }

  /** Gives each spare slot to the task with the longest pieces, and returns how many it used. */
  private int split(List<Running> running, int spare) {
    long now = term.nowMs();
    double evenSeconds =
        running.stream().mapToDouble(each -> each.attempt().secondsLeft(now)).sum()
            / (running.size() + spare);
    PriorityQueue<Running> longest =
        new PriorityQueue<>(
            Comparator.comparingDouble(
                    (Running each) -> -each.attempt().secondsLeft(now) / each.attempt().pieces)
                .thenComparingLong(each -> each.attempt().lease.token()));
    running.stream()
        .filter(each -> each.attempt().settled() && each.proxy().connected())
        .filter(
            each -> term.since(each.proxy().heardAtMs) <= 2 * term.settings.heartbeat().toMillis())
        .filter(each -> each.attempt().secondsLeft(now) > LATE * evenSeconds)
        .forEach(longest::add);
    int used = 0;
    while (used < spare && !longest.isEmpty()) {
      Running next = longest.remove();
      LiveAttempt attempt = next.attempt();
      if (attempt.pieces < mostPieces(attempt, attempt.secondsLeft(now), attempt.position())) {
        if (attempt.pieces++ == 1) {
          next.proxy().requestYield();
        }
        used++;
        longest.add(next);
      }
    }
    promised += used;
    return used;
  }

  private int mostPieces(LiveAttempt attempt, double seconds, long position) {
    Task task = attempt.lease.task();
    double restoreSeconds = (double) attempt.restoreMs(term.settings.heartbeat().toMillis()) / 1000;
    double byTime = seconds / Math.max(SHORTEST_PIECE_SECONDS, RESTORES_PER_PIECE * restoreSeconds);
    long byRange = (task.end() - position) / task.stage().spec().getMinSplit();
    return (int) Math.min(byTime, (double) byRange);
  }

  /**
   * Splits the task of an attempt that has ended, if that was planned or if the attempt was lost
   * while slots are spare.
   */
  void attemptEnded(LiveAttempt attempt, Ending ending, int spare) {
    promised -= attempt.pieces - 1;
    Task task = attempt.lease.task();
    long minSplit = task.runnable() ? task.stage().spec().getMinSplit() : 0;
    if (minSplit == 0) {
      return;
    }
    long unread = task.end() - task.position();
    int pieces = (int) Math.min(attempt.pieces, unread / minSplit);
    boolean lost =
        ending == Ending.EXPIRED || ending == Ending.DISCONNECTED || ending == Ending.DIED;
    // A task that keeps killing its workers must not breed children with budgets of their own.
    if (lost && attempt.speed() > 0 && moves.merge(task, 1, Integer::sum) == 1) {
      pieces =
          Math.min(
              spare - promised,
              mostPieces(attempt, (double) unread / attempt.speed(), task.position()));
    }
    if (pieces < 2) {
      return;
    }
    SplitTask.Builder split =
        SplitTask.newBuilder()
            .setJob(task.job().id())
            .setStage(task.stage().index())
            .setTask(task.index());
    for (int i = 1; i < pieces; i++) {
      split.addCuts(task.position() + unread / pieces * i);
    }
    placement.hold(task);
    term.propose(LogRecord.newBuilder().setSplit(split));
  }

  void jobEnded(Job job) {
    moves.keySet().removeIf(task -> task.job().equals(job));
    job.stages().forEach(longestPauseMs::remove);
    job.stages().forEach(medianSpeed::remove);
  }
}
