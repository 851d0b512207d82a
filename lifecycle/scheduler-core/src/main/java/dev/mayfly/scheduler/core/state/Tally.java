package dev.mayfly.scheduler.core.state;

/** What is counted for each job. Snapshots store these by ordinal, so only add at the end. */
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
  LEASE_MILLIS,
  MEGABYTE_MILLIS,
  STORAGE_READS,
  STORAGE_WRITES
}
