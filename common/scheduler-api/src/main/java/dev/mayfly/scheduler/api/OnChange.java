package dev.mayfly.scheduler.api;

/** What a retry does if its key has succeeded, and its query, input or output has changed since. */
public enum OnChange {
  /** It is refused, and says what changed. */
  REFUSE,
  /** It returns the job that succeeded, unless storage has lost that result. */
  KEEP,
  /** It runs on what is there now, unless that could apply its rows twice or undo another key's. */
  RERUN
}
