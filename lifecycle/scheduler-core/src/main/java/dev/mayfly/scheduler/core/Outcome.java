package dev.mayfly.scheduler.core;

/** What applying a log record did. */
public enum Outcome {
  /** It changed the state. */
  DONE,
  /** The same request had already been applied. */
  REPEAT,
  /** It came from an attempt whose lease had ended. */
  FENCED,
  /** It did not fit the state for another reason. */
  REFUSED
}
