package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits one stage's remedies. If they don't help, the trouble is not with single workers but with
 * the store, the network or the data.
 */
final class RemedyBudget {
  /** Less doubt than this is the jitter of heartbeats. */
  static final long LEAST_DOUBT_MS = 500;

  private static final int FEW = 3;

  /** A remedy wastes about one slot at worst, so this bounds their share of the bill. */
  private static final double SHARE_OF_SLOTS = 0.03;

  private record Tries(int count, long position) {}

  private final double allowance;
  private final Map<Task, Tries> tries = new HashMap<>();

  /** For each task that has not run well since, its leases and their doubt at the last remedy. */
  private final Map<Task, Map<Lease, Long>> open = new HashMap<>();

  private int openLeases;

  RemedyBudget(int slots) {
    allowance = FEW + SHARE_OF_SLOTS * slots;
  }

  /** Each further remedy takes more doubt, so that the last has had time to work. */
  boolean allow(Lease lease, Action action, Doubt doubt) {
    Long lastMs = open.getOrDefault(lease.task(), Map.of()).get(lease);
    boolean harmless = isHarmless(action, doubt);
    if (harmless && lastMs != null) {
      return true;
    }
    // A second silence is as likely to be bad luck as the task's doing.
    int tried = Math.max(0, triesAt(lease.task()) - (harmless ? 1 : 0));
    if ((double) doubt.ms() < LEAST_DOUBT_MS * Math.pow(4, tried)) {
      return false;
    }
    // Slow tasks cannot use up what is allowed for silent workers.
    return lastMs == null
        ? openLeases < allowance * (doubt.silent() ? 2 : 1)
        : doubt.ms() >= 2 * lastMs;
  }

  /** A backup loses no work, and a silence ends with its lease, so these can't go on for long. */
  private static boolean isHarmless(Action action, Doubt doubt) {
    return action == Action.BACKUP && doubt.silent();
  }

  void place(Lease lease, Action action, Doubt doubt) {
    boolean first =
        open.computeIfAbsent(lease.task(), _ -> new HashMap<>()).put(lease, doubt.ms()) == null;
    openLeases += first ? 1 : 0;
    tries.put(
        lease.task(),
        new Tries(
            triesAt(lease.task()) + (first || !doubt.silent() ? 1 : 0), lease.task().position()));
  }

  /** Trouble that the task has got past says nothing of the next. */
  private int triesAt(Task task) {
    Tries earlier = tries.get(task);
    return earlier == null || task.position() > earlier.position() ? 0 : earlier.count();
  }

  /** The task runs well, or has finished. */
  void settle(Task task) {
    Map<Lease, Long> settled = open.remove(task);
    openLeases -= settled == null ? 0 : settled.size();
  }
}
