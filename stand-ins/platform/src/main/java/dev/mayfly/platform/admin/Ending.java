package dev.mayfly.platform.admin;

/** How a run of an invocation ended. */
public enum Ending {
  RESPONDED,
  /** The function posted an error. Its sandbox lives on. */
  FUNCTION_ERROR,
  TIMED_OUT,
  OUT_OF_MEMORY,
  /** By a kill fault. */
  KILLED,
  /** The process ended without the platform's doing. */
  EXITED,
  /** The process failed before it asked for the invocation. */
  NOT_STARTED,
  /** By a drop fault. */
  DROPPED,
  /** The host's link closed, as it does when the host dies with its workers. */
  HOST_LOST,
  /** The host stopped answering. The worker may still be running. */
  HOST_SILENT;

  public boolean keepsSandbox() {
    return this == RESPONDED || this == FUNCTION_ERROR;
  }
}
