package dev.mayfly.scheduler.server.members;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import dev.mayfly.scheduler.core.CommitClock;
import dev.mayfly.storage.SigningClock;
import java.time.DateTimeException;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time by which a member works. It is that of its machine, unless the machines of most members
 * are all ahead of that or all behind it. A silent member's vote runs on. Thread-safe.
 */
public final class MajorityTime implements CommitClock, InstantSource, AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Sound clocks may differ by this much, and an answer may take as long. */
  private static final long NOISE_MS = 1000;

  /** So the times of two leaders may differ by this much, though each is the majority's. */
  private static final long HANDOVER_MS = 3 * NOISE_MS;

  private record Reading(long timeMs, long atNanos) {
    long msAt(long nanos) {
      return timeMs + Duration.ofNanos(nanos - atNanos).toMillis();
    }
  }

  private final InstantSource machine;
  private final LongSupplier nanos;
  private final int members;
  private final Map<Integer, Reading> others = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer;

  private volatile @Nullable Reading store;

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

  /**
   * The time for signatures, on which the store has a vote too. It has none on any other time,
   * since it may share a member's machine.
   */
  public SigningClock forSigning() {
    return new SigningClock() {
      @Override
      public Instant instant() {
        long own = machineMs();
        return Instant.ofEpochMilli(outvoted(own, withTheStores(timesBeside(own))));
      }

      @Override
      public void storeShowed(String date) {
        noteStore(date);
      }
    };
  }

  private void noteStore(String date) {
    try {
      // A date has whole seconds, so the last reading stays while it fits.
      long timeMs = RFC_1123_DATE_TIME.parse(date, Instant::from).toEpochMilli() + NOISE_MS / 2;
      long now = nanos.getAsLong();
      Reading last = store;
      if (last == null || Math.abs(last.msAt(now) - timeMs) > NOISE_MS) {
        store = new Reading(timeMs, now);
      }
    } catch (DateTimeException none) {
      // A store that states no time has no vote.
    }
  }

  /** Whether it has heard enough clocks to tell if its own is wrong. */
  public boolean isChecked() {
    return timesBeside(machineMs()).size() > 2;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(nowMs());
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
    // An even number has two medians, so a tie outvotes nobody.
    long agreed = Math.clamp(own, times.get((times.size() - 1) / 2), times.get(times.size() / 2));
    return Math.abs(agreed - own) <= NOISE_MS ? own : agreed;
  }

  private List<Long> withTheStores(List<Long> times) {
    Stream<Long> ofStore = Stream.ofNullable(store).map(last -> last.msAt(nanos.getAsLong()));
    return Stream.concat(times.stream(), ofStore).sorted().toList();
  }

  /** What the machines' clocks show now, in order. */
  private List<Long> timesBeside(long own) {
    long now = nanos.getAsLong();
    LongStream known = others.values().stream().mapToLong(reading -> reading.msAt(now));
    return LongStream.concat(known, LongStream.of(own)).sorted().boxed().toList();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
