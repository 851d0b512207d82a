package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.proto.Heartbeat;
import org.jspecify.annotations.Nullable;

/** How hard an attempt has worked in its last few seconds, and how far that got it. */
public final class RecentEffort {
  /** A new JVM spends all that it has on compiling for about this long. */
  private static final long WARM_UP_MS = 4000;

  /** Longer than a checkpoint's pause and the catching up after it. */
  private static final long WINDOW_MS = 6000;

  private record Sample(long atMs, long processorMs, long position) {}

  private final long startedAtMs;
  private @Nullable Sample opening;
  private double cores;
  private long positionsPerSecond;

  RecentEffort(long startedAtMs) {
    this.startedAtMs = startedAtMs;
  }

  void observe(Heartbeat heartbeat, long nowMs) {
    Sample now = new Sample(nowMs, heartbeat.getProcessorMs(), heartbeat.getPosition());
    if (opening == null) {
      opening = nowMs - startedAtMs >= WARM_UP_MS ? now : null;
    } else if (nowMs - opening.atMs() >= WINDOW_MS) {
      long elapsedMs = nowMs - opening.atMs();
      cores = (double) (now.processorMs() - opening.processorMs()) / (double) elapsedMs;
      positionsPerSecond =
          (long) (1000.0 * (double) (now.position() - opening.position()) / (double) elapsedMs);
      opening = now;
    }
  }

  /** Zero until it has been watched for long enough. */
  public double cores() {
    return cores;
  }

  public long positionsPerSecond() {
    return positionsPerSecond;
  }
}
