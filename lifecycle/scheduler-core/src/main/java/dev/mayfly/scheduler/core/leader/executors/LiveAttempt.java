package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.proto.Heartbeat;
import dev.mayfly.scheduler.core.state.Lease;
import org.jspecify.annotations.Nullable;

/** What heartbeats have said about a live lease, and what the leader has asked of its holder. */
public final class LiveAttempt {
  /** Speed is measured over the last one to two of these. */
  private static final long WINDOW_MS = 3000;

  /** A shorter wait for storage is the ordinary cost of a busy store. */
  private static final long HELD_UP_MS = 2000;

  private record Sample(long atMs, long position) {}

  public final Lease lease;
  public final long startedAtMs;

  /** Whether the worker had most of its life before it. */
  public final boolean hadFreshWorker;

  public Heartbeat.Phase phase = Heartbeat.Phase.FETCHING;
  public long grantSentAtMs;
  public long progressedAtMs;
  public long savedAtMs;

  /** Checkpoints that wait for the log, which is not the worker's fault. */
  public int commitsInLog;

  /** The holder has sent its last word. */
  public boolean released;

  /** The lease's end is in the log's queue. */
  public boolean revoked;

  public boolean yielding;

  /** How many tasks the unread range is to become once the task is given back. */
  public int pieces = 1;

  private boolean awaitsStorage;
  private long excusedAtMs;
  private long restoredAtMs = ExecutorProxy.NEVER;
  private long progress;
  private long position;
  private @Nullable Sample first;
  private @Nullable Sample older;
  private @Nullable Sample newer;
  private @Nullable Sample latest;

  public LiveAttempt(Lease lease, long nowMs, boolean hadFreshWorker) {
    this.lease = lease;
    this.hadFreshWorker = hadFreshWorker;
    startedAtMs = nowMs;
    grantSentAtMs = nowMs;
    progressedAtMs = nowMs;
    excusedAtMs = nowMs;
    savedAtMs = nowMs;
    position = lease.task().position();
  }

  /** Whether nothing is under way that will end the attempt. */
  public boolean settled() {
    return !released && !revoked && !yielding;
  }

  /** Takes in a heartbeat, and returns how long the pause in progress was that it ends, if any. */
  public long observe(Heartbeat heartbeat, long nowMs) {
    phase = heartbeat.getPhase();
    awaitsStorage = heartbeat.getAwaitsStorage();
    if (phase != Heartbeat.Phase.FETCHING) {
      position = Math.max(position, heartbeat.getPosition());
      latest = new Sample(nowMs, position);
      if (newer == null) {
        restoredAtMs = restoredAtMs == ExecutorProxy.NEVER ? nowMs : restoredAtMs;
        first = latest;
        older = latest;
        newer = latest;
      } else if (nowMs - newer.atMs() >= WINDOW_MS) {
        older = newer;
        newer = latest;
      }
    }
    if (heartbeat.getProgress() == progress) {
      return 0;
    }
    long pauseMs = stillMs(nowMs);
    progress = heartbeat.getProgress();
    progressedAtMs = nowMs;
    return pauseMs;
  }

  /** For how long it had stood still by then, leaving out a wait that was excused. */
  public long stillMs(long atMs) {
    return atMs - Math.max(progressedAtMs, excusedAtMs);
  }

  /** Whether it had by then stood still for a while, waiting for storage. */
  public boolean heldUpByStorage(long atMs) {
    return awaitsStorage && atMs - progressedAtMs >= HELD_UP_MS;
  }

  /** Holds its wait so far neither against its progress nor against its speed. */
  public void excuse(long nowMs) {
    excusedAtMs = nowMs;
    first = null;
    older = null;
    newer = null;
    latest = null;
  }

  public long position() {
    return position;
  }

  /** How long it was seen to fetch and restore before its first step. */
  public long restoreMs(long heartbeatMs) {
    return Math.max(0, restoredAtMs - startedAtMs - heartbeatMs);
  }

  /** How long its speed has been watched. */
  public long watchedMs() {
    return first == null || latest == null ? 0 : latest.atMs() - first.atMs();
  }

  /** Positions a second, or zero if the position has not been seen to move. */
  public double speed() {
    double recent = speedSince(older);
    return recent > 0 ? recent : speedSince(first);
  }

  private double speedSince(@Nullable Sample from) {
    return from == null || latest == null || latest.atMs() == from.atMs()
        ? 0
        : (double) (latest.position() - from.position())
            * 1000
            / (double) (latest.atMs() - from.atMs());
  }

  /** {@link #speed} in weight a second, which compares across the tasks of a stage. */
  public double weightedSpeed() {
    return speed() * lease.task().weightOf(1);
  }

  /** The seconds until it finishes at its present speed, or zero if that is unknown. */
  public double secondsLeft(long nowMs) {
    double speed = speed();
    return speed == 0 || latest == null
        ? 0
        : Math.max(
            0,
            (double) (lease.task().end() - position) / speed
                - (double) (nowMs - latest.atMs()) / 1000);
  }
}
