package dev.mayfly.scheduler.api;

import java.util.List;

/**
 * The whole result of a gateway's query that has succeeded with no manifest.
 *
 * @param rows as a file of that result would hold them
 */
public record QueryAnswer(List<Column> columns, String rows) {
  /** As a manifest has it. */
  public record Column(String name, String type) {}

  /** Asks to drop the answers of the jobs that ended at least so long ago. */
  public record Expiry(long ageMs) {}
}
