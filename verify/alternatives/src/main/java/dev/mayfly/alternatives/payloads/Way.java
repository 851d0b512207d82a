package dev.mayfly.alternatives.payloads;

/** How a payload reaches a worker. */
enum Way {
  /** Queued whole behind the grant. It is one message, so a redial starts it again. */
  INLINE,
  /** As {@link #INLINE}, but the worker takes any arriving byte as a sign of the leader's life. */
  INLINE_PATIENT,
  /** On the control connection, a chunk for each credit, within a budget for the whole fleet. */
  CREDITS,
  /** From storage, on a connection of its own. This is what the product does. */
  STORAGE;

  boolean pushes() {
    return this == INLINE || this == INLINE_PATIENT;
  }
}
