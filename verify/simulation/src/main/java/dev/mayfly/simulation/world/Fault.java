package dev.mayfly.simulation.world;

/** What can go wrong. Each seed turns on some of these, so that none masks the others. */
public enum Fault {
  // The chance is for each message, invocation, request or attempt.
  DELAYED_MESSAGE(0.01),
  LOST_LOG_MESSAGE(0.03),
  REPEATED_LOG_MESSAGE(0.03),
  THROTTLED_INVOCATION(0.15),
  DROPPED_INVOCATION(0.06),
  LATE_INVOCATION(0.06),
  DUPLICATED_INVOCATION(0.12),
  UNANSWERED_INVOCATION(0.06),
  STORAGE_ERROR(0.08),
  SLOW_STORAGE(0.03),
  LATE_WRITE(0.04),
  LATE_CHORE(0.25),
  LATE_COMPLETION(0.15),
  KILLED_PUT(0.04),
  PAUSED_PUT(0.1),
  LOST_REPLY(0.25),
  REPEATED_REQUEST(0.25),
  THROWING_TASK(0.03),
  /** Every later attempt of a task that throws does so at once, until the calm. */
  RECURRING_THROW(0.15),
  STUCK_TASK(0.04),
  /** One step takes a large part of a worker's life. */
  BLOCKING_CALL(0.04),
  CRAWLING_WORKER(0.08),
  /** A worker goes on as if a checkpoint that never left it had been taken. */
  SKIPPED_CHECKPOINT(0.1),

  // The chance is for each half second.
  RESET_CONNECTION(0.08),
  SILENT_CONNECTION(0.05),
  RESET_ALL_CONNECTIONS(0.01),
  CUT_OFF_WORKER(0.05),
  FROZEN_WORKER(0.05),
  KILLED_WORKER(0.06),
  /** Storage refuses the workers of one host, until the calm. */
  WRONG_STORAGE_KEY(0.01),
  /** Storage refuses every worker for a while. */
  EXPIRED_TOKEN(0.008),
  /** No worker reaches a scheduler, until the calm. */
  NO_DIAL_BACK(0.003),
  CLOCK_JUMP(0.03),
  PAUSED_SCHEDULER(0.02),
  ISOLATED_SCHEDULER(0.02),
  CRASHED_SCHEDULER(0.02),
  CRASHED_CLUSTER(0.005),
  OLD_DISK(0.015),
  EMPTY_DISK(0.015),
  /** Two members commit alone, one of them forgets it, and the other stops. */
  FORGETFUL_MAJORITY(0.015),
  LOST_OBJECT(0.08),
  CORRUPT_OBJECT(0.08);

  final double chance;

  Fault(double chance) {
    this.chance = chance;
  }
}
