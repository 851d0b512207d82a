package dev.mayfly.scheduler.server;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The machine's clock, but for two cases that would count against jobs' deadlines and their cost. A
 * step forward waits while this member runs jobs, and a member that takes over keeps its
 * predecessor's {@linkplain LeadersTime time}. Thread-safe.
 */
final class MemberClock implements InstantSource {
  private static final Duration STEP = Duration.ofSeconds(1);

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
    Instant now = wall.instant().plus(offset);
    long nowNanos = nanos.getAsLong();
    Instant steady = last.plusNanos(nowNanos - lastNanos);
    last = now.isAfter(steady.plus(STEP)) && runsJobs.getAsBoolean() ? steady : now;
    lastNanos = nowNanos;
    return last;
  }

  /** Goes on from the time that another member shows now, unless the machine's agrees with it. */
  synchronized void alignWith(Instant other) {
    Duration difference = Duration.between(wall.instant(), other);
    offset = difference.abs().compareTo(STEP) > 0 ? difference : Duration.ZERO;
    var _ = instant();
  }

  synchronized void alignWithMachine() {
    offset = Duration.ZERO;
  }
}
