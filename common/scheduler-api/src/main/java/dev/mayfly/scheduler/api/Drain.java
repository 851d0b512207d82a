package dev.mayfly.scheduler.api;

/**
 * Asks that a host's tasks save and move, and that it gets no others.
 *
 * @param seconds how long it gets none. Zero ends that
 */
public record Drain(String host, int seconds) {
  /** How many tasks have yet to leave it. */
  public record Status(long tasks) {}
}
