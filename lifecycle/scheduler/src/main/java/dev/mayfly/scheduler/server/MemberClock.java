package dev.mayfly.scheduler.server;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The clock that it is given, but for two cases that would count against jobs' deadlines and their
 * cost. A step forward waits while this member runs jobs, and a member that takes over keeps its
 * predecessor's {@linkplain LeadersTime time}. Thread-safe.
 */
final class MemberClock implements InstantSource {
  static final Duration STEP = Duration.ofSeconds(1);

  private final InstantSource wall;
  private final LongSupplier nanos;
  private final BooleanSupplier runsJobs;
  private Instant last;
  private long lastNanos;
  private Duration offset = Duration.ZERO;

  MemberClock(InstantSource wall, LongSupplier nanos, BooleanSupplier runsJobs) {
    this.wall = wall;
    this.nanos = nanos;
    this.runsJobs = runsJobs;
    last = wall.instant();
    lastNanos = nanos.getAsLong();
  }

  @Override
  public synchronized Instant instant() {
    return at(wall.instant());
  }

  private Instant at(Instant machine) {
    Instant now = machine.plus(offset);
    long nowNanos = nanos.getAsLong();
    Instant steady = last.plusNanos(nowNanos - lastNanos);
    if (!offset.isZero() && differ(now, steady)) {
      // The machine's clock has been set, perhaps to put it right.
      offset = offset.plus(Duration.between(now, steady));
      now = steady;
    }
    last = now.isAfter(steady.plus(STEP)) && runsJobs.getAsBoolean() ? steady : now;
    lastNanos = nowNanos;
    return last;
  }

  /**
   * Goes on from another member's time, unless the machine's clock or this one agrees with it.
   *
   * @param age how long ago, at most, the other member showed that time
   */
  synchronized void alignWith(Instant other, Duration age) {
    Instant middle = other.plus(age.dividedBy(2));
    Duration tolerance = STEP.plus(age.dividedBy(2));
    if (Duration.between(wall.instant(), middle).abs().compareTo(tolerance) <= 0) {
      setOffset(Duration.ZERO);
    } else if (Duration.between(instant(), middle).abs().compareTo(tolerance) > 0) {
      setOffset(Duration.between(wall.instant(), middle));
    }
  }

  /** How far it is ahead of the machine's clock. */
  synchronized Duration offset() {
    Instant machine = wall.instant();
    return Duration.between(machine, at(machine));
  }

  synchronized void setOffset(Duration ahead) {
    offset = ahead;
    last = wall.instant().plus(offset);
    lastNanos = nanos.getAsLong();
  }

  private static boolean differ(Instant one, Instant other) {
    return Duration.between(one, other).abs().compareTo(STEP) > 0;
  }
}
