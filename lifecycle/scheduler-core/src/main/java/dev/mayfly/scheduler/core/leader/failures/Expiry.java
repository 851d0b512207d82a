package dev.mayfly.scheduler.core.leader.failures;

import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;

/** Decides when a lease is overdue. It ends when the log says so. */
public final class Expiry {
  /** How long a worker whose connection was reset alone has to redial. */
  private static final long GRACE_MS = 1500;

  /** Resets in a crowd point at the network, and their redials queue, so each adds to the grace. */
  private static final long GRACE_PER_RESET_MS = 250;

  /** About this many overdue leases end in a second, so that their tasks return gradually. */
  private static final int ENDS_PER_SECOND = 500;

  /** On a large fleet it is more, so that the leases of all its slots could end in this time. */
  private static final int SECONDS_TO_END_ALL = 4;

  /**
   * A crowd of at least so many, and this part of all workers, is backed up after the short grace.
   */
  private static final int LEAST_MASS = 8;

  private static final int PART_OF_A_MASS = 20;

  private final LeaderContext context;
  private final Executors executors;
  private final Placement placement;
  private final Budgets budgets;
  private long endsLeft;
  private boolean massDeath;
  private long tickedAtMs;

  /** Disconnected holders, each with the most that have been away together since it left. */
  private final Map<ExecutorProxy, Integer> crowds = new HashMap<>();

  /** When workers dialled in, within the short grace. */
  private final Queue<Long> dialsMs = new ArrayDeque<>();

  public Expiry(LeaderContext context, Executors executors, Placement placement, Budgets budgets) {
    this.executors = executors;
    this.placement = placement;
    this.context = context;
    this.budgets = budgets;
  }

  public void reset(ExecutorProxy proxy) {
    crowds.put(proxy, crowds.size() + 1);
  }

  /** It is dialling in, whether or not it has been here before. */
  public void dialled(ExecutorProxy proxy) {
    LiveAttempt attempt = proxy.attempt();
    dialsMs.add(context.nowMs());
    if (crowds.remove(proxy) != null && attempt != null && proxy.lapsed()) {
      placement.cancelBackup(attempt.lease);
    }
  }

  public void forget(ExecutorProxy proxy) {
    crowds.remove(proxy);
  }

  public void startTick() {
    // A busy leader ticks less often.
    int perSecond = Math.max(ENDS_PER_SECOND, context.settings.slots() / SECONDS_TO_END_ALL);
    endsLeft = Math.ceilDiv(perSecond * context.since(tickedAtMs), 1000);
    tickedAtMs = context.nowMs();
    // The first resets of a crowd get the same grace as its last.
    crowds.replaceAll((_, crowd) -> Math.max(crowd, crowds.size()));
    while (!dialsMs.isEmpty() && context.since(dialsMs.element()) > GRACE_MS) {
      dialsMs.remove();
    }
    // If hardly any are left, new ones could not dial in. While many dial, these may be in a queue.
    massDeath =
        crowds.size() >= Math.max(LEAST_MASS, executors.size() / PART_OF_A_MASS)
            && executors.connected() * PART_OF_A_MASS >= crowds.size()
            && dialsMs.size() * PART_OF_A_MASS < crowds.size();
  }

  /** Ends the proxy's lease if it is overdue and this tick has not ended too many. */
  public void check(ExecutorProxy proxy) {
    if (endsLeft > 0 && endIfOverdue(proxy)) {
      endsLeft--;
    } else if (massDeath
        && crowds.containsKey(proxy)
        && context.since(proxy.disconnectedAtMs()) > GRACE_MS) {
      backUp(proxy);
    }
  }

  /** It keeps its lease for the crowd's grace, so it loses nothing if only the network failed. */
  private void backUp(ExecutorProxy proxy) {
    LiveAttempt attempt = proxy.attempt();
    if (attempt != null
        && attempt.running()
        && !proxy.lapsed()
        && placement.requestBackup(attempt.lease)) {
      proxy.lapse();
      placement.update(proxy);
    }
  }

  /** Also called before anything is taken from a worker, so that an overdue lease cannot revive. */
  public boolean endIfOverdue(ExecutorProxy proxy) {
    LiveAttempt attempt = proxy.attempt();
    if (attempt == null
        || attempt.state() == LiveAttempt.State.REVOKED
        || (!attempt.running() && attempt.awaitsLog())) {
      return false;
    }
    long leaseMs = context.settings.lease().toMillis();
    if (!proxy.connected() && proxy.reportedEnd() != null) {
      proxy.enter(ExecutorProxy.State.GONE);
      budgets.judged(proxy, Ending.DIED, "the worker died: " + proxy.reportedEnd());
    } else if (proxy.state() == ExecutorProxy.State.GONE) {
      proxy.revoke(Ending.RETURNED, "the worker had left");
    } else if (context.since(proxy.heardAtMs()) > leaseMs) {
      budgets.judged(proxy, Ending.EXPIRED, "the worker sent no heartbeat for " + seconds(leaseMs));
    } else if (graceIsOver(proxy)) {
      budgets.judged(
          proxy, Ending.DISCONNECTED, "the worker's connection closed and it did not redial");
    } else if (attempt.stuckMs() > context.settings.stuckAfter().toMillis()) {
      budgets.judged(
          proxy, Ending.STUCK, "the task made no progress for " + seconds(attempt.blockedMs()));
    }
    return attempt.state() == LiveAttempt.State.REVOKED;
  }

  private boolean graceIsOver(ExecutorProxy proxy) {
    Integer crowd = proxy.connected() ? null : crowds.get(proxy);
    return crowd != null
        && context.since(proxy.disconnectedAtMs()) > GRACE_MS + (crowd - 1) * GRACE_PER_RESET_MS;
  }

  private static String seconds(long millis) {
    return String.format(Locale.ROOT, "%.1f s", (double) millis / 1000);
  }
}
