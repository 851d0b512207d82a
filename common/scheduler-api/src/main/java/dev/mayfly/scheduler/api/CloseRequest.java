package dev.mayfly.scheduler.api;

import org.jspecify.annotations.Nullable;

/**
 * Asks that no job start under one of the caller's submit keys, unless one already has.
 *
 * @param firstTriedAt as in {@link ReserveRequest}
 */
public record CloseRequest(String key, long firstTriedAt, Closing closing) {
  /**
   * What the key stands for from now on. It has one of the two.
   *
   * @param job the id of the job that had started under it
   * @param closing that of whoever closed it first
   */
  public record Result(@Nullable String job, @Nullable Closing closing) {}
}
