package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.proto.Heartbeat;
import org.jspecify.annotations.Nullable;

/** How hard an attempt has worked in its last few seconds, and how far that got it. */
public final class RecentEffort {
  /** A new JVM spends all that it has on compiling for about this long. */
  private static final long WARM_UP_MS = 4000;

  /** Longer than a checkpoint's pause and the catching up after it. */
  private static final long WINDOW_MS = 6000;

  private record Sample(
      long atMs, long processorMs, long starvedMs, long position, long progress) {}

  private final long startedAtMs;
  private @Nullable Sample opening;
  private @Nullable Sample first;
  private double busy = Double.NaN;
  private double cores;
  private double starved;
  private long positionsPerSecond;
  private double progressPerMs;
  private boolean isNew;

  RecentEffort(long startedAtMs) {
    this.startedAtMs = startedAtMs;
  }

  void observe(Heartbeat heartbeat, long nowMs) {
    Sample now =
        new Sample(
            nowMs,
            heartbeat.getProcessorMs(),
            heartbeat.getStarvedMs(),
            heartbeat.getPosition(),
            heartbeat.getProgress());
    if (first == null) {
      first = now;
    } else if (nowMs > first.atMs()) {
      long ranMs = now.processorMs() - first.processorMs();
      long starvedMs = now.starvedMs() - first.starvedMs();
      busy = (double) (ranMs + starvedMs) / (double) (nowMs - first.atMs());
    }
    if (opening == null) {
      opening = nowMs - startedAtMs >= WARM_UP_MS ? now : null;
    } else if (nowMs - opening.atMs() >= WINDOW_MS) {
      long elapsedMs = nowMs - opening.atMs();
      cores = (double) (now.processorMs() - opening.processorMs()) / (double) elapsedMs;
      positionsPerSecond =
          (long) (1000.0 * (double) (now.position() - opening.position()) / (double) elapsedMs);
      starved = (double) (now.starvedMs() - opening.starvedMs()) / (double) elapsedMs;
      progressPerMs = (double) (now.progress() - opening.progress()) / (double) elapsedMs;
      opening = now;
      isNew = true;
    }
  }

  /** Zero until it has been watched for long enough. */
  public double cores() {
    return cores;
  }

  /** The cores that it has used, and those that it has waited for. */
  public double wantedCores() {
    return cores + starved;
  }

  /** The part of its life in which it had a core or waited for one. At first it is NaN. */
  public double busy() {
    return busy;
  }

  /** Whether its rates have changed since this last returned true. */
  public boolean takeNews() {
    boolean was = isNew;
    isNew = false;
    return was;
  }

  /** Its steps and bytes. Zero until it has been watched for long enough. */
  public double progressPerMs() {
    return progressPerMs;
  }

  public long positionsPerSecond() {
    return positionsPerSecond;
  }
}
