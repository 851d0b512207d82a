package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Running;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps slow attempts from setting a stage's end. A task on a crawling, stalled or silent worker
 * moves to another, and the {@link Splitter} shares out the tasks that would finish last.
 */
public final class Stragglers {
  /** A worker crawls at under this share of the stage's median speed. */
  private static final double CRAWL = 0.3;

  private static final long WATCH_MS = 4000;

  /** If a task is slow on this many workers, it is the task that is slow. */
  private static final int MOST_MOVES = 2;

  /** Work on the critical path is saved at least this often if it cannot be shared out. */
  private static final long CRITICAL_SAVE_MS = 10_000;

  private final LeaderContext context;
  private final Executors executors;
  private final Splitter splitter;
  private final Map<Task, Integer> moves = new HashMap<>();
  private final Map<Stage, StagePace> paces = new HashMap<>();

  public Stragglers(LeaderContext context, Executors executors, Placement placement) {
    this.context = context;
    this.executors = executors;
    splitter = new Splitter(context, placement);
  }

  /** Workers that splits in the making will need. */
  public int promised() {
    return splitter.promised();
  }

  public StagePace pace(Stage stage) {
    return paces.computeIfAbsent(stage, _ -> new StagePace());
  }

  /**
   * Looks at every running stage. {@code spare} slots have no task; it is negative if tasks queue.
   */
  public void review(int spare) {
    for (Job job : context.state.activeJobs()) {
      for (Stage stage : job.stages()) {
        if (!stage.leases().isEmpty()) {
          review(stage, spare - splitter.promised());
        }
      }
    }
  }

  private void review(Stage stage, int spare) {
    List<Running> running = new ArrayList<>();
    for (Lease lease : stage.leases()) {
      ExecutorProxy proxy = executors.holder(lease);
      if (proxy.attempt != null && !proxy.attempt.released && !proxy.attempt.revoked) {
        running.add(new Running(proxy, proxy.attempt));
      }
    }
    StagePace pace = pace(stage);
    pace.update(running.stream().map(Running::attempt));
    boolean fewAreSlow = slow(running, pace) <= Math.max(spare, Math.ceilDiv(running.size(), 4));
    running.forEach(each -> moveIfSlow(each, pace, spare > 0, fewAreSlow));
    boolean splittable = stage.spec().getMinSplit() > 0;
    if (splittable && spare > 0) {
      splitter.splitRunning(running, spare);
    } else if (splittable && spare < 0 && -2 * spare <= running.size()) {
      splitter.splitWaiting(stage, pace, running);
    } else if (spare > 0 && stage.finishedCount() * 2 >= stage.taskCount()) {
      running.stream()
          .filter(each -> context.since(each.attempt().savedAtMs) > CRITICAL_SAVE_MS)
          .forEach(each -> each.proxy().requestCheckpoint());
    }
  }

  /**
   * How many attempts crawl or have yet to move. If many do, the fleet is short of something, and
   * replacing their workers would only add cold starts.
   */
  private long slow(List<Running> running, StagePace pace) {
    return running.stream()
        .map(Running::attempt)
        .filter(each -> context.since(each.startedAtMs) >= WATCH_MS)
        .filter(each -> each.weightedSpeed() < CRAWL * pace.medianSpeed())
        .count();
  }

  private void moveIfSlow(
      Running running, StagePace pace, boolean slotsAreSpare, boolean fewAreSlow) {
    LiveAttempt attempt = running.attempt();
    Task task = attempt.lease.task();
    if (moves.getOrDefault(task, 0) >= MOST_MOVES) {
      return;
    }
    if (slotsAreSpare && stalled(running, pace)) {
      moves.put(task, MOST_MOVES);
      revoke(running, Ending.STUCK, "it stalled while others moved");
    } else if (slotsAreSpare && holdsUpTheEnd(running)) {
      revoke(running, Ending.EXPIRED, "the worker was silent at the end of its stage");
    } else if (fewAreSlow && attempt.settled() && crawling(attempt, pace)) {
      moves.merge(task, 1, Integer::sum);
      running.proxy().retiring = true;
      running.proxy().requestYield();
    }
  }

  /** A guess, so it costs the task nothing. */
  private static void revoke(Running running, Ending ending, String reason) {
    running.proxy().revoke(ending, Failure.newBuilder().setMessage(reason).build(), 0);
  }

  /** Whether it has stood still for far longer than any attempt of its stage ever did. */
  private boolean stalled(Running running, StagePace pace) {
    LiveAttempt attempt = running.attempt();
    long usualMs = Math.max(context.settings.heartbeat().toMillis(), pace.longestPauseMs());
    return attempt.lease.task().stage().finishedCount() >= 3
        && attempt.commitsInLog == 0
        && attempt.phase == Heartbeat.Phase.RUNNING
        && attempt.stillMs(running.proxy().heardAtMs) > Math.max(WATCH_MS, 4 * usualMs);
  }

  /**
   * Whether a whole stage has waited for a silent worker for as long as it would take to redo that
   * worker's unsaved work. The wait is at most half a lease, which leaves time to redial, and at
   * least half of that. A lease that this leader inherited always gets its full term.
   */
  private boolean holdsUpTheEnd(Running running) {
    ExecutorProxy proxy = running.proxy();
    Stage stage = running.attempt().lease.task().stage();
    long longestMs =
        Math.max(
            context.settings.lease().toMillis() / 2, 5 * context.settings.heartbeat().toMillis());
    long unsavedMs = proxy.heardAtMs - running.attempt().savedAtMs;
    long waitMs = proxy.connected() ? Math.clamp(unsavedMs, longestMs / 2, longestMs) : longestMs;
    return proxy.invocation != 0
        && 10L * stage.finishedCount() >= 9L * stage.taskCount()
        && context.since(proxy.heardAtMs) > waitMs;
  }

  private boolean crawling(LiveAttempt attempt, StagePace pace) {
    double speed = attempt.weightedSpeed();
    return attempt.watchedMs() >= WATCH_MS
        && speed > 0
        && speed < CRAWL * pace.medianSpeed()
        && attempt.secondsLeft(context.nowMs()) * 1000 > WATCH_MS;
  }

  /** Learns from an attempt that has ended, and splits its task if that is due. */
  public void attemptEnded(LiveAttempt attempt, Ending ending, int spare) {
    Task task = attempt.lease.task();
    splitter.attemptEnded(attempt);
    switch (ending) {
      case FINISHED ->
          pace(task.stage()).finished(attempt, context.settings.heartbeat().toMillis());
      case EXPIRED, DISCONNECTED, DIED -> {
        // A task that keeps killing its workers must not breed children with budgets of their own.
        if (moves.merge(task, 1, Integer::sum) == 1) {
          splitter.splitLost(attempt, spare);
        }
      }
      default -> {}
    }
  }

  public void jobEnded(Job job) {
    moves.keySet().removeIf(task -> task.job().equals(job));
    job.stages().forEach(paces::remove);
  }
}
