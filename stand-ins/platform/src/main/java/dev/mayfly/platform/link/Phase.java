package dev.mayfly.platform.link;

/** The parts of an invocation that a fault can be aimed at. */
public enum Phase {
  /** From taking the invocation until the first task is granted. */
  DIAL,
  /** From a grant until the task's code is fetched and its state restored. */
  FETCH,
  TASK
}
