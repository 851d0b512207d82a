package dev.mayfly.scheduler.server.members;

import dev.mayfly.scheduler.core.CommitClock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * The time of tables' histories. It is that of this member's machine, unless the machines of most
 * members are all ahead of that or all behind it. Thread-safe.
 */
public final class MajorityTime implements CommitClock, AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** A member that has just failed, as the last leader may have, still has its vote. */
  private static final Duration REMEMBERED = Duration.ofMinutes(1);

  /** Sound clocks may differ by this much, and an answer may take as long. */
  private static final long NOISE_MS = 1000;

  /** So the times of two leaders may differ by this much, though each is the majority's. */
  private static final long HANDOVER_MS = 3 * NOISE_MS;

  private record Reading(long timeMs, long atNanos) {}

  private final InstantSource machine;
  private final LongSupplier nanos;
  private final int members;
  private final Map<Integer, Reading> others = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer;

  public MajorityTime(InstantSource machine, LongSupplier nanos, int members) {
    this.machine = machine;
    this.nanos = nanos;
    this.members = members;
    timer =
        Executors.newScheduledThreadPool(
            members, Thread.ofPlatform().name("majority-time").daemon().factory());
  }

  /** Asks each other member for its machine's time from now on. A silent one holds up no other. */
  public void watch(Directory directory, Peers peers) {
    int self = directory.urls().indexOf(directory.ownUrl());
    for (int index = 0; index < members; index++) {
      int member = index;
      if (member != self) {
        Runnable ask = () -> ask(member, directory.urls().get(member), peers);
        var _ = timer.scheduleWithFixedDelay(ask, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
      }
    }
  }

  private void ask(int member, String url, Peers peers) {
    long askedAt = nanos.getAsLong();
    peers
        .greet(url)
        .flatMap(Peers.Greeting::machineTime)
        .ifPresent(time -> note(member, time, askedAt));
  }

  void note(int member, Instant time, long askedAtNanos) {
    long tookNanos = nanos.getAsLong() - askedAtNanos;
    if (Duration.ofNanos(tookNanos).toMillis() <= NOISE_MS) {
      others.put(member, new Reading(time.toEpochMilli(), askedAtNanos + tookNanos / 2));
    }
  }

  public long machineMs() {
    return machine.millis();
  }

  public long nowMs() {
    long own = machineMs();
    return outvoted(own, timesBeside(own));
  }

  /**
   * A commit follows every time as of which a query was answered. But if most machines have not
   * nearly reached that time, the query had it from a wrong clock, and no commit is to inherit
   * that.
   */
  @Override
  public long dateMs(long leaderMs, long pastMs) {
    long own = machineMs();
    List<Long> times = timesBeside(own);
    long now = outvoted(own, times);
    boolean wasFuture = times.size() > members / 2 && pastMs > times.get(members / 2) + HANDOVER_MS;
    return wasFuture ? now : UNCHECKED.dateMs(now, pastMs);
  }

  private long outvoted(long own, List<Long> times) {
    if (times.size() <= members / 2) {
      return own;
    }
    long agreed = Math.clamp(own, times.reversed().get(members / 2), times.get(members / 2));
    return Math.abs(agreed - own) <= NOISE_MS ? own : agreed;
  }

  /** What the machines' clocks show now, in order. */
  private List<Long> timesBeside(long own) {
    long now = nanos.getAsLong();
    LongStream known =
        others.values().stream()
            .filter(reading -> now - reading.atNanos() <= REMEMBERED.toNanos())
            .mapToLong(
                reading -> reading.timeMs() + Duration.ofNanos(now - reading.atNanos()).toMillis());
    return LongStream.concat(known, LongStream.of(own)).sorted().boxed().toList();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
