package dev.mayfly.replication;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this member's trials, and hands the lead over when its {@link Pace} says so. */
final class PaceWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PaceWatch.class);
  private static final Duration PAUSE = Duration.ofMillis(Pace.PAUSE_MS);

  /** A commit passes through about this many threads, each of which must get a core. */
  private static final int NAPS = 4;

  /** A starved thread is often woken at once, so it must also compute after each nap. */
  private static final Duration WORK = Duration.ofMillis(1);

  private static final double BUSY_CORES = 0.7;
  private static final Duration REMEMBERED = Duration.ofHours(1);

  private record HandOver(long atMs, String successor, String cause) {}

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final OperatingSystemMXBean process =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final LogThreads.Loop trials = new LogThreads.Loop();
  private final Pace pace = new Pace();
  private final LocalRaft raft;
  private final Appends appends;
  private final StallWatch stalls;
  private final BooleanSupplier fit;
  private final Quorum quorum;
  private final List<Rival> rivals;
  private volatile boolean handingOver;
  private volatile @Nullable String slowness;
  private volatile @Nullable HandOver last;

  /**
   * @param fit whether nothing else keeps this member from leading
   */
  PaceWatch(
      AddressBook addresses,
      LocalRaft raft,
      PeerTransport transport,
      Appends appends,
      StallWatch stalls,
      BooleanSupplier fit) {
    this.raft = raft;
    this.appends = appends;
    this.stalls = stalls;
    this.fit = fit;
    quorum = addresses.quorum();
    rivals =
        addresses.otherNames().stream()
            .map(name -> new Rival(name, raft, transport.link(name)))
            .toList();
  }

  void start() {
    rivals.forEach(rival -> rival.start(PAUSE));
    trials.start("log-trials", Duration.ZERO, this::step);
  }

  private void step() {
    long term = raft.term();
    pace.add(trial(), raft.leads(term));
    Optional<String> cause = pace.slowness(standings(_ -> true));
    slowness = cause.orElse(null);
    if (cause.isPresent() && raft.leads(term) && !appends.isAbandoned(term)) {
      pace.successor(nowMs(), standings(Rival.Heard::caughtUp))
          .ifPresent(successor -> handOver(term, successor, cause.get()));
    }
  }

  private Pace.Trial trial() {
    long beganMs = nowMs();
    long usedNanos = process.getProcessCpuTime();
    long lateNanos = 0;
    for (int i = 0; i < NAPS; i++) {
      lateNanos += nap();
    }
    long computedAtMs = nowMs();
    stalls.probeDisk();
    long endMs = nowMs();
    long usedMs = Duration.ofNanos(process.getProcessCpuTime() - usedNanos).toMillis();
    // Without a majority there is no commit to time, and an election would not help.
    Optional<Rival.Heard> decisive =
        rivals.stream()
            .flatMap(rival -> rival.heard().stream())
            .sorted(Comparator.comparingLong(each -> each.tripMs() + each.standing().diskMs()))
            .skip(Math.max(0, quorum.supporters() - 1))
            .findFirst();
    return new Pace.Trial(
        endMs,
        Duration.ofNanos(lateNanos).toMillis(),
        endMs - computedAtMs,
        decisive.map(Rival.Heard::tripMs).orElse(0L),
        decisive.map(each -> each.standing().diskMs()).orElse(0L),
        (double) usedMs > BUSY_CORES * (double) (endMs - beganMs));
  }

  /** Returns how late it ended. Its length is random, so it keeps in step with no throttle. */
  private long nap() {
    long usual = PAUSE.dividedBy(NAPS).toNanos();
    long nanos = ThreadLocalRandom.current().nextLong(usual / 2, usual * 3 / 2);
    long due = System.nanoTime() + nanos + WORK.toNanos();
    LockSupport.parkNanos(nanos);
    long until = threads.getCurrentThreadCpuTime() + WORK.toNanos();
    while (threads.isThreadCpuTimeEnabled() && threads.getCurrentThreadCpuTime() < until) {
      Thread.onSpinWait();
    }
    return Math.max(0, System.nanoTime() - due);
  }

  private Map<String, Standing> standings(Predicate<Rival.Heard> counts) {
    Map<String, Standing> standings = new TreeMap<>();
    for (Rival rival : rivals) {
      rival.heard().filter(counts).ifPresent(heard -> standings.put(rival.name, heard.standing()));
    }
    return standings;
  }

  /**
   * It takes no more appends, but goes on sending those that it has, so that its successor's log
   * becomes as long as any. Then it resigns, whatever the answer.
   */
  private void handOver(long term, String successor, String cause) {
    Rival rival =
        rivals.stream().filter(each -> each.name.equals(successor)).findAny().orElseThrow();
    pace.handedOver(nowMs());
    handingOver = true;
    try {
      appends.abandon(term);
      rival.offerTheLead(raft.last());
      last = new HandOver(nowMs(), successor, cause);
      LOG.warn("Handed the lead of term {} to {}, since {}", term, successor, cause);
    } catch (IOException e) {
      LOG.warn("{} has not taken the lead, although {}: {}", successor, cause, e.getMessage());
    } finally {
      handingOver = false;
    }
  }

  boolean isHandingOver() {
    return handingOver;
  }

  Standing standing() {
    return pace.standing(nowMs(), fit.getAsBoolean(), raft.last().index());
  }

  /** What makes this member slow, if it is. */
  @Nullable String slowness() {
    return slowness;
  }

  /** When and why it handed the lead over, if it did so lately. */
  @Nullable String handedOver() {
    HandOver then = last;
    if (then == null || nowMs() - then.atMs() > REMEMBERED.toMillis()) {
      return null;
    }
    return "it handed the lead to %s %d s ago (%s)"
        .formatted(then.successor(), (nowMs() - then.atMs()) / 1000, then.cause());
  }

  private static long nowMs() {
    return Duration.ofNanos(System.nanoTime()).toMillis();
  }

  @Override
  public void close() {
    trials.close();
    rivals.forEach(Rival::close);
  }
}
