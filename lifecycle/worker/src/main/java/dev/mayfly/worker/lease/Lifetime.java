package dev.mayfly.worker.lease;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** The moments that matter before the platform's cap. All are measured from the invocation. */
final class Lifetime {
  private final Duration cap;
  private final Duration baseMargin;
  private final Duration jitter;
  private final Duration reserve;

  Lifetime(Duration cap, RandomGenerator random) {
    this.cap = cap;
    // Long enough for a short step, a small upload and a commit; at full size, for a failover too.
    baseMargin =
        DurationMath.clamp(
            DurationMath.part(cap, 10), Duration.ofMillis(750), Duration.ofSeconds(10));
    // Workers that were started together must not all be replaced together.
    jitter = DurationMath.scale(cap, 0.1 * random.nextDouble());
    reserve =
        DurationMath.clamp(
            DurationMath.part(cap, 50), Duration.ofMillis(200), Duration.ofSeconds(1));
  }

  Duration cap() {
    return cap;
  }

  /** Whether a hand-off that had to wait for such a step might not be done in time. */
  boolean isLong(Duration step) {
    return DurationMath.reached(step, DurationMath.part(baseMargin, 2));
  }

  /** When to start a hand-off whose checkpoint should take {@code saveTime}. */
  Duration handOffAt(Duration saveTime) {
    Duration margin = baseMargin.plus(DurationMath.scale(saveTime, 2)).plus(jitter);
    return cap.minus(DurationMath.min(margin, DurationMath.scale(cap, 0.65)));
  }

  /** When to stop waiting for a step or a save, and say so. */
  Duration lastWordAt() {
    return cap.minus(reserve);
  }

  /** When to end the invocation whatever is unanswered. */
  Duration endAt() {
    return cap.minus(DurationMath.part(reserve, 2));
  }

  /** Whether an attempt that starts now has about as long as any worker could give it. */
  boolean isFresh(Duration now) {
    return !DurationMath.reached(now, DurationMath.part(cap, 4));
  }
}
