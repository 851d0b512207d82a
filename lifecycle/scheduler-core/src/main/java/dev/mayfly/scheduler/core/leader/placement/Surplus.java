package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executor;
import java.util.Set;
import java.util.stream.Stream;

/** Chooses the idle executors to let go, since they are billed. */
record Surplus(
    LeaderContext context, IdleExecutors idle, HostSpeeds speeds, Committers committers) {
  /** A worker waits this many idle timeouts for a stage that is sure to use it. */
  private static final int TIMEOUTS_FOR_A_PLANNED_STAGE = 15;

  /** A worker waits this many idle timeouts for its job's next stage. */
  private static final int TIMEOUTS_BETWEEN_STAGES = 5;

  /** One that no task would choose waits this many. */
  private static final double TIMEOUTS_IF_UNWANTED = 0.2;

  /**
   * Those that have been idle for too long, leaving at least {@code reserve}. Those that later
   * stages want may idle for longer, since a new worker would start late and run slowly. Workers on
   * slow hosts finish last, so they would be the ones to stay if they did not go first.
   */
  Stream<Executor> of(int reserve) {
    if (idle.size() <= reserve) {
      return Stream.empty();
    }
    Prospects wanted = Prospects.of(context.state.activeJobs());
    long overdue =
        Math.max(
            Math.min(idleFor(TIMEOUTS_BETWEEN_STAGES).count(), idle.size() - wanted.sure()),
            idleFor(TIMEOUTS_FOR_A_PLANNED_STAGE).count());
    long spare = Math.min(idle.size() - reserve, Math.max(overdue, idle.size() - wanted.soon()));
    if (spare <= 0) {
      return Stream.empty();
    }
    Set<Executor> awaited = committers.awaited();
    Stream<Executor> slow =
        idleFor(TIMEOUTS_IF_UNWANTED)
            .filter(each -> speeds.slowness(each.host()) >= HostSpeeds.SLOW);
    return Stream.concat(slow, idleFor(wanted.narrowing() ? TIMEOUTS_IF_UNWANTED : 1))
        .distinct()
        .filter(executor -> !awaited.contains(executor))
        .limit(spare);
  }

  private Stream<Executor> idleFor(double timeouts) {
    double millis = timeouts * (double) context.settings.idleTimeout().toMillis();
    return idle.idleBy(context.nowMs() - (long) millis);
  }
}
