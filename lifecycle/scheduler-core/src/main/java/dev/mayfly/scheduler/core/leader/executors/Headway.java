package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.proto.Heartbeat;
import dev.mayfly.scheduler.core.state.jobs.Task;
import org.jspecify.annotations.Nullable;

/** How far an attempt's heartbeats say it has got, and how that compares with its stage's pace. */
public final class Headway {
  /** An attempt is healthy while it goes at more than one part in this many of the usual pace. */
  private static final int TOLERANCE = 3;

  /**
   * Work in a millisecond, by both of its measures, or zero where that is unknown.
   *
   * @param weight by the position, which stands still in some formats and phases
   * @param progress by the worker's count of steps and bytes
   */
  public record Pace(double weight, double progress) {
    /** How long the work would take at this pace, by the measure that speaks best of it. */
    double millisFor(double someWeight, long someProgress) {
      double byWeight = weight > 0 ? someWeight / weight : 0;
      return Math.max(byWeight, someProgress == 0 ? 0 : (double) someProgress / progress);
    }
  }

  private record Sample(long atMs, long position, long progress) {}

  private final Task task;
  private final long heartbeatMs;
  private final boolean inherited;
  private Sample start;
  private Sample latest;

  /** Null until it has fetched its task. */
  private @Nullable Sample first;

  /** The first at which its position had moved, since a task's start says little of its speed. */
  private Sample underWay;

  private long movedAtMs;
  private long lagMs;
  private long worstLagMs;

  Headway(Task task, long nowMs, long heartbeatMs, boolean inherited) {
    this.task = task;
    this.inherited = inherited;
    this.heartbeatMs = heartbeatMs;
    start = new Sample(nowMs, task.position(), 0);
    latest = start;
    underWay = start;
    movedAtMs = nowMs;
  }

  /** Work that is {@code inVain} can't be saved, so it counts as a standstill. */
  void observe(Heartbeat heartbeat, long nowMs, Pace usual, boolean inVain) {
    Sample now =
        new Sample(
            nowMs, Math.max(latest.position(), heartbeat.getPosition()), heartbeat.getProgress());
    boolean fetching = heartbeat.getPhase() == Heartbeat.Phase.FETCHING;
    long elapsedMs = nowMs - latest.atMs();
    double worthMs =
        fetching || inVain
            ? 0
            : usual.millisFor(
                task.weightOf(now.position() - latest.position()),
                now.progress() - latest.progress());
    // A gap between heartbeats was silence, which is over, and says nothing of the pace.
    boolean healthy = TOLERANCE * worthMs > (double) elapsedMs || elapsedMs > 2 * heartbeatMs;
    lagMs = healthy ? 0 : lagMs + elapsedMs - (long) worthMs;
    worstLagMs = Math.max(worstLagMs, lagMs);
    if (now.progress() != latest.progress() && !inVain) {
      movedAtMs = nowMs;
    }
    if (first == null || underWay.position() == start.position()) {
      underWay = now;
    }
    if (first == null) {
      // What it did under another leader took a time that this one does not know.
      start = inherited ? now : start;
      first = fetching ? null : now;
    }
    latest = now;
  }

  /** Holds no standstill before now against it, since it was waiting for the leader. */
  void excuse(long nowMs) {
    movedAtMs = nowMs;
    lagMs = 0;
  }

  public long position() {
    return latest.position();
  }

  /** Its steps and bytes so far. */
  public long progress() {
    return latest.progress();
  }

  /** For how long it had done nothing at all, by its last heartbeat. */
  public long stillMs() {
    return Math.max(0, latest.atMs() - movedAtMs);
  }

  /** The time that it has lost against the usual pace since it was last healthy. */
  public long lagMs() {
    return lagMs;
  }

  public long worstLagMs() {
    return worstLagMs;
  }

  /** Its pace from its grant to its last heartbeat. */
  public Pace pace() {
    if (first == null) {
      return new Pace(0, 0);
    }
    // The bytes of its code and state came in a burst, beside which its steps would look slow.
    Sample fetched = latest.progress() > first.progress() ? first : start;
    return new Pace(
        task.weightOf(latest.position() - start.position()) / millisSince(start),
        (double) (latest.progress() - fetched.progress()) / millisSince(fetched));
  }

  private double millisSince(Sample sample) {
    return (double) Math.max(1, latest.atMs() - sample.atMs());
  }

  /**
   * Its pace over the whole of its task, which it has finished. A short task sends no heartbeat.
   */
  public Pace finalPace(long nowMs) {
    return new Pace(
        task.weightOf(task.end() - start.position()) / (double) Math.max(1, nowMs - start.atMs()),
        pace().progress());
  }

  /** Weight a second, or zero if the position has not been seen to move twice. */
  public double speed() {
    return task.weightOf(latest.position() - underWay.position())
        * 1000
        / (double) Math.max(1, latest.atMs() - underWay.atMs());
  }

  /** The seconds until it finishes at a speed in weight a second. Silent time counts as lost. */
  public double secondsLeft(double speed, long nowMs) {
    double sinceSeconds = (double) Math.min(heartbeatMs, nowMs - latest.atMs()) / 1000;
    return Math.max(0, task.weightOf(task.end() - position()) / speed - sinceSeconds);
  }
}
