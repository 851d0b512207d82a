package dev.mayfly.scheduler.core.leader.fleet;

import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Invokes workers for the work at hand, and replaces invocations that never dial in. */
public final class Fleet {
  /** An invocation is always waited for this long, and longer when others are slow too. */
  private static final long LEAST_PATIENCE_MS = 2000;

  /** The patience while no later invocation has dialled in to compare with. */
  private static final long BLIND_PATIENCE_MS = 10_000;

  /** A worker that has left holds its place this long, unless the platform reports its end. */
  private static final long LEAVING_MS = 300;

  /** The same for an earlier leader's worker, whose end is never reported to this one. */
  private static final long INHERITED_LEAVING_MS = 50;

  /** After this many invocations in a row have not dialled in, only one at a time is tried. */
  private static final int FAILURES_BEFORE_PROBING = 5;

  /** A worker keeps dialling for longer than this, so a network that is mended is found at once. */
  private static final long PROBE_MS = 10_000;

  private final LeaderContext context;
  private final Throttle throttle;

  // Invocations, by when they entered each set.
  private final SequencedMap<Long, Long> starting = new LinkedHashMap<>();
  private final SequencedMap<Long, Long> overdue = new LinkedHashMap<>();
  private final SequencedMap<Long, Long> leaving = new LinkedHashMap<>();

  /** The invocations whose end the platform has yet to report. */
  private final Set<Long> unanswered = new HashSet<>();

  /** Follows the slowest recent dial-back: it rises at once and falls gradually. */
  private long slowDialMs;

  private long newestDialledSentAtMs = LeaderContext.NEVER;
  private int failuresInARow;
  private long invokedAtMs;
  private long invoked;
  private long throttled;
  private long neverDialled;
  private @Nullable String problem;

  public Fleet(LeaderContext context) {
    this.context = context;
    throttle = new Throttle(context);
  }

  int starting() {
    return starting.size();
  }

  /** How long before a worker's hand-off its successor is invoked. */
  public Duration leadTime() {
    return Duration.ofMillis(
        Math.min(slowDialMs + 300, context.settings.workerLifetime().toMillis() / 10));
  }

  /** How many workers can be had now, given how many are alive. */
  public int capacity(int alive) {
    int slots = context.settings.slots();
    return throttle.saturated() ? Math.min(slots, alive + starting.size() + leaving.size()) : slots;
  }

  /** Whether no more workers can be had now, given how many are alive. */
  public boolean full(int alive) {
    return alive + starting.size() + leaving.size() >= capacity(alive);
  }

  /**
   * Invokes so that {@code wanted} more workers are on their way.
   *
   * @param alive the workers that hold a slot now
   */
  public void supply(int wanted, int alive) {
    int room = context.settings.slots() - alive - leaving.size();
    int missing = Math.min(wanted, room) - starting.size();
    if (failuresInARow >= FAILURES_BEFORE_PROBING) {
      missing = Math.min(missing, context.since(invokedAtMs) >= PROBE_MS ? 1 : 0);
    }
    for (int i = missing > 0 ? throttle.take(missing) : 0; i > 0; i--) {
      long invocation = context.uniqueNumber();
      starting.put(invocation, context.nowMs());
      unanswered.add(invocation);
      invokedAtMs = context.nowMs();
      invoked++;
      context.count(Metric.INVOCATIONS, "sent");
      context.emit(new Effect.Invoke(invocation));
    }
  }

  public void dialled(long invocation) {
    Long sentAtMs = starting.remove(invocation);
    if (sentAtMs != null) {
      slowDialMs = Math.max(context.since(sentAtMs), slowDialMs - slowDialMs / 100);
      newestDialledSentAtMs = Math.max(newestDialledSentAtMs, sentAtMs);
    } else if (overdue.remove(invocation) != null) {
      // Patience ran out too soon. One very late start must not make it endless, though.
      slowDialMs =
          Math.min(slowDialMs + slowDialMs / 4 + 100, context.settings.dialTimeout().toMillis());
    }
    failuresInARow = 0;
    problem = null;
  }

  public void left(long invocation) {
    leaving.putIfAbsent(invocation, context.nowMs());
  }

  public void ended(Event.InvocationEnded end) {
    context.count(Metric.INVOCATIONS, end.result().name().toLowerCase(Locale.ROOT));
    unanswered.remove(end.invocation());
    leaving.remove(end.invocation());
    boolean awaited = starting.remove(end.invocation()) != null;
    boolean late = overdue.remove(end.invocation()) != null;
    if (!awaited && !late) {
      throttle.placeFreed();
      return;
    }
    throttle.refused();
    switch (end.result()) {
      case THROTTLED -> {
        throttled++;
        problem = "the platform has no more capacity: " + end.detail();
      }
      case UNKNOWN -> problem = "the platform cannot be invoked: " + end.detail();
      case RETURNED, DIED -> failed("a worker ended without dialling back: " + end.detail());
    }
  }

  public void tick() {
    throttle.tick();
    for (var each = leaving.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Long, Long> left = each.next();
      boolean own = unanswered.contains(left.getKey());
      if (context.since(left.getValue()) >= (own ? LEAVING_MS : INHERITED_LEAVING_MS)) {
        each.remove();
        if (!own) {
          throttle.placeFreed();
        }
      }
    }
    while (!starting.isEmpty() && late(starting.firstEntry().getValue())) {
      Map.Entry<Long, Long> oldest = starting.pollFirstEntry();
      overdue.put(oldest.getKey(), oldest.getValue());
      if (problem == null && oldest.getValue() > newestDialledSentAtMs) {
        problem = "invoked workers have not dialled back; check that they can reach the schedulers";
      }
    }
    long timeoutMs = context.settings.dialTimeout().toMillis();
    while (!overdue.isEmpty() && context.since(overdue.firstEntry().getValue()) >= timeoutMs) {
      overdue.pollFirstEntry();
      failed(
          Objects.requireNonNullElse(
              problem, "an invocation did not dial back in " + timeoutMs / 1000 + " s"));
    }
  }

  private boolean late(long sentAtMs) {
    long patienceMs =
        sentAtMs <= newestDialledSentAtMs
            ? Math.max(LEAST_PATIENCE_MS, 3 * slowDialMs)
            : Math.max(BLIND_PATIENCE_MS, 3 * slowDialMs);
    return context.since(sentAtMs)
        >= Math.min(patienceMs, context.settings.dialTimeout().toMillis());
  }

  private void failed(String how) {
    neverDialled++;
    problem = how;
    failuresInARow++;
  }

  public @Nullable String problem() {
    return problem;
  }

  public ClusterStatus status(int workers, FairQueue queue) {
    return new ClusterStatus(
        context.settings.slots(),
        workers,
        queue.held(),
        starting.size(),
        context.state.activeJobs().size(),
        queue.waiting(),
        invoked,
        throttled,
        neverDialled,
        problem);
  }
}
