package dev.mayfly.scheduler.core.leader.ending;

import java.util.function.Consumer;

/** Knows one kind of action, and what it would do to a job's end. It decides nothing. */
interface Estimator {
  /** Offers what could be done now for one stage. */
  void offer(Forecast stage, Consumer<Option> options);
}
