package dev.mayfly.scheduler.core.state.jobs;

/**
 * What is counted for each job, and in part for each stage. Snapshots store these by ordinal, so
 * only add at the end.
 */
public enum Tally {
  GRANTS,
  RESUMES,
  CHECKPOINTS,
  HANDOFFS,
  YIELDS,
  SPLITS,
  LOST,
  FAILURES,
  FENCED,
  ROLLBACKS,
  WORKER_MILLIS,
  MEGABYTE_MILLIS,
  STORAGE_READS,
  STORAGE_WRITES,
  INVOCATIONS,

  /** These two are counted for stages alone, and a roll-back lowers them. */
  ROWS,
  BYTES,

  SLOT_WAIT_MILLIS,
  WORKER_WAIT_MILLIS,
  STORAGE_WAIT_MILLIS,
  INPUT_BYTES,
  /** Tasks that began with the committed work of a failed job. */
  INHERITED
}
