package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One thing that could be done now.
 *
 * @param task the one that it is done to, or null if it concerns a whole stage
 * @param gain the seconds by which the job is expected to end sooner
 * @param price the seconds of workers' time that it is expected to add, or to save if negative
 * @param deed does it, and returns false if that turns out to be impossible
 */
record Option(
    Action action,
    Reason reason,
    @Nullable Task task,
    double gain,
    double price,
    BooleanSupplier deed) {
  /**
   * What it is worth beyond its price, in seconds of a worker. A second of a job is worth one of
   * each of its workers, so an action must take a larger share off its time than it adds to its
   * bill.
   */
  double surplus(int workers) {
    return gain * workers - price;
  }
}
