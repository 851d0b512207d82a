package dev.mayfly.scheduler.api;

/** Where a job is in its life. */
public enum JobState {
  /** It has an id and an output path, and its client is uploading. */
  RESERVED,
  RUNNING,
  /** Its output is sealed and the manifest is being written. It can no longer be cancelled. */
  PUBLISHING,
  SUCCEEDED,
  FAILED,
  CANCELLED,
  /** Its reservation ran out or was released before it was submitted. Its key is free again. */
  ABANDONED;

  /** Whether the job has ended for good. */
  public boolean ended() {
    return compareTo(SUCCEEDED) >= 0;
  }
}
