package dev.mayfly.scheduler.core.leader.ending;

import java.util.Comparator;
import java.util.List;

/**
 * The store as one queue, through which each of a stage's segments passes twice: to be written, and
 * to be read. Times are in seconds from now.
 *
 * @param work what the store has yet to do for the stage, if no task saves before its end
 * @param drained when it will have done that
 */
record StoreQueue(double work, double drained) {
  /** Some tasks end at a time, and their last segments then take so much of the store. */
  record Arrival(double at, double work) {}

  /** With {@code queued} to do already. */
  static StoreQueue of(double queued, List<Arrival> arrivals) {
    double later = 0;
    double drained = 0;
    for (Arrival each :
        arrivals.stream().sorted(Comparator.comparingDouble(Arrival::at).reversed()).toList()) {
      later += each.work();
      drained = Math.max(drained, each.at() + later);
    }
    return new StoreQueue(queued + later, Math.max(drained, queued + later));
  }

  /** The time for which it will idle before that, so that more work now would delay nothing. */
  double slack() {
    return drained - work;
  }
}
