package dev.mayfly.scheduler.core.leader.ending;

/** Why an action was taken. The timeline shows these names. */
enum Reason {
  /** The task would still run after its stage's other slots had gone idle. */
  WOULD_END_LATE,
  FELL_SILENT,
  /** It is heard, and neither the store nor the job's own code explains its standstill. */
  STANDS_STILL,
  STORE_DOES_NOT_ANSWER,
  /** It is in a checkpoint or in its last write. */
  SLOW_TO_SAVE,
  /** The job's own code may be in a long call, which would take as long anywhere. */
  BLOCKED_IN_JOB_CODE,
  /** It moves at a fraction of its stage's pace, and can be asked to save. */
  CRAWLS,
  /** A fault would take longer to notice than the task takes to run. */
  SHORT_TASK,
  /** It is short, and still runs when most tasks of its stage have finished. */
  OUTLASTS_ITS_PEERS,
  /** The stage's readers would have less to read. */
  SPARES_THE_READERS,
  /** The stage's readers are quicker without the merge than by waiting for it. */
  SLOWER_THAN_THE_READERS,
  SHORT_OF_A_CORE
}
