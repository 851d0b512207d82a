package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.ToIntFunction;

/**
 * Shares the store's request rate among the running scans, and holds each to as many workers as its
 * share keeps busy. More would only wait, and be paid for. A scan's need is measured, since no plan
 * knows how fast its files parse or how much of them it reads.
 */
public final class ReadBudget {
  /** A width stands for this long, which lets workers warm up and their rates settle. */
  private static final long PERIOD_MS = 4000;

  /** What workers read unthrottled is believed for this long. They may have been cold. */
  private static final long FREE_RATE_HOLDS_MS = 4 * PERIOD_MS;

  /** A new scan's workers may read this many times faster once they are warm. */
  private static final int WARMING = 4;

  /** A width within this share of the best is left alone. */
  private static final double TOLERANCE = 0.07;

  /** Refused reads are sent again and overstate the need, so a scan narrows by steps. */
  private static final double LEAST_KEPT = 0.5;

  private static final class Scan {
    final SequencedSet<Task> parked = new LinkedHashSet<>();
    long decidedAtMs;
    boolean settled;

    /** What each worker would read in a second if the store let it. */
    double readsEach;

    /** The same, when it last did let it. */
    double freeReadsEach = Double.POSITIVE_INFINITY;

    long freeAtMs;

    // Of all its workers, in a second.
    double served;
    double throttled;
    int workers;

    /** The best width at the last decision, if that did not change it, or else NaN. */
    double bestBefore = Double.NaN;

    int width = Integer.MAX_VALUE;
  }

  private final LeaderContext context;
  private final Map<Stage, Scan> scans = new LinkedHashMap<>();

  private StoreRate rate;
  private long observedAtMs;

  public ReadBudget(LeaderContext context) {
    this.context = context;
    rate = assumedRate(context);
  }

  private static StoreRate assumedRate(LeaderContext context) {
    return new StoreRate(context.settings.speeds().scanReadsPerSecond());
  }

  /** The most workers that are worth giving to a stage. */
  public int width(Stage stage) {
    Scan scan = scans.get(stage);
    return scan == null ? Integer.MAX_VALUE : scan.width;
  }

  /** How many of a stage's tasks are kept from the queue. */
  public int parked(Stage stage) {
    Scan scan = scans.get(stage);
    return scan == null ? 0 : scan.parked.size();
  }

  /** Hears a sample of a stage's running attempts, and sets its width. */
  public void review(Stage stage, List<LiveAttempt> sample, int now) {
    double seconds = sample.stream().mapToDouble(each -> each.reads.seconds()).sum();
    // A level of mergers has no inputs either, since its payloads list its reads.
    boolean isLevel = stage.plannedAtRunTime() && stage.spec().getMinSplit() == 0;
    if (!stage.inputs().isEmpty() || isLevel || seconds == 0) {
      return;
    }
    Scan scan = scans.computeIfAbsent(stage, _ -> newScan());
    measure(scan, sample, now, seconds);
    // Warming up would only raise the need of a new scan that is already refused most of its reads.
    boolean swamped = !scan.settled && scan.throttled > scan.served;
    if (swamped || context.since(scan.decidedAtMs) >= PERIOD_MS) {
      observeStore();
      double best = shareOf(stage) / scan.readsEach;
      scan.width = choose(scan, now, best);
      scan.decidedAtMs = context.nowMs();
      scan.settled = true;
    } else if (!scan.settled) {
      int unfinished = stage.taskCount() - stage.finishedCount();
      scan.width = (int) Math.max(unfinished, budget() / scan.readsEach / WARMING);
    }
  }

  private void measure(Scan scan, List<LiveAttempt> sample, int workers, double seconds) {
    double sent = sample.stream().mapToDouble(each -> each.reads.count()).sum() / seconds;
    double throttled =
        sample.stream().mapToDouble(each -> each.throttledReads.count()).sum() / seconds;
    double served = Math.max(0, sent - throttled);
    if (!StoreRate.isThrottled(served, throttled)) {
      scan.freeReadsEach = sent;
      scan.freeAtMs = context.nowMs();
    } else if (context.since(scan.freeAtMs) > FREE_RATE_HOLDS_MS) {
      scan.freeReadsEach = Double.POSITIVE_INFINITY;
    }
    scan.readsEach = Math.clamp(scan.freeReadsEach, served, sent);
    scan.workers = workers;
    scan.served = served * scan.workers;
    scan.throttled = throttled * scan.workers;
  }

  private void observeStore() {
    if (context.settings.speeds().findsReadRate() && context.since(observedAtMs) >= PERIOD_MS) {
      observedAtMs = context.nowMs();
      rate.observe(
          scans.values().stream().mapToDouble(scan -> scan.served).sum(),
          scans.values().stream().mapToDouble(scan -> scan.throttled).sum(),
          scans.values().stream().mapToInt(scan -> scan.workers).sum());
    }
  }

  /**
   * Goes only as far as two periods in a row agree. A new worker reads slowly at first and refused
   * reads come back in bursts, so one period alone would widen a scan again and again, or swing it.
   */
  private static int choose(Scan scan, int now, double best) {
    double old = scan.width;
    double before = Double.isNaN(scan.bestBefore) ? old : scan.bestBefore;
    double agreed =
        best < LEAST_KEPT * now
            ? LEAST_KEPT * now
            : Math.clamp(old, Math.min(before, best), Math.max(before, best));
    int width = Math.abs(agreed - old) <= TOLERANCE * old ? scan.width : (int) Math.ceil(agreed);
    scan.bestBefore = width == scan.width ? best : Double.NaN;
    return width;
  }

  private Scan newScan() {
    Scan scan = new Scan();
    scan.decidedAtMs = context.nowMs();
    return scan;
  }

  private int budget() {
    return rate.perSecond();
  }

  /** What a scan could have if it asked for everything, and the others for what they can use. */
  private int shareOf(Stage stage) {
    List<Shares.Claim> claims = new ArrayList<>(List.of(new Shares.Claim(0, 0, budget())));
    scans.forEach(
        (other, scan) -> {
          if (scan.settled && !other.equals(stage)) {
            int workers = other.leases().size() + scan.parked.size();
            claims.add(new Shares.Claim(0, 0, (int) (scan.readsEach * workers)));
          }
        });
    return Math.max(1, Shares.of(budget(), claims)[0]);
  }

  /** Keeps a task from the queue if its scan has enough workers, and returns whether it did. */
  public boolean park(Task task, ToIntFunction<Stage> workers) {
    Scan scan = scans.get(task.stage());
    if (scan == null || !scan.settled || workers.applyAsInt(task.stage()) < scan.width) {
      return false;
    }
    scan.parked.add(task);
    return true;
  }

  /** Gives back the parked tasks for which there is now room, and forgets the scans that ended. */
  public List<Task> unpark(ToIntFunction<Stage> workers) {
    scans.keySet().removeIf(stage -> stage.finished() || stage.job().state() != JobState.RUNNING);
    if (scans.isEmpty()) {
      // The next scan may be of another bucket.
      rate = assumedRate(context);
    }
    List<Task> freed = new ArrayList<>();
    scans.forEach(
        (stage, scan) -> {
          int room = scan.parked.isEmpty() ? 0 : scan.width - workers.applyAsInt(stage);
          for (; room > 0 && !scan.parked.isEmpty(); room--) {
            freed.add(scan.parked.removeFirst());
          }
        });
    return freed;
  }
}
