package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.scheduler.core.state.Task;
import java.time.Duration;

/** A worker as placement sees it: somewhere to run a task for a limited time. */
interface Executor {
  String host();

  /** How long until it must hand off. */
  Duration timeLeft();

  /** Asks the log for a lease on the task, and sends the task once the lease is durable. */
  void launch(Task task);

  /** Asks for a checkpoint, after which the task goes on. */
  void requestCheckpoint();

  /** Asks for a checkpoint, after which the task is given back. */
  void requestYield();

  /** Asks the log to end the lease, without a checkpoint. */
  void revoke(Ending ending, Failure failure, int charge);

  /** Lets an executor with no task go. */
  void drain(String reason);
}
