package dev.mayfly.api.task;

import java.io.Serializable;

/**
 * A fact about a table that one task can see, but that only the whole job can judge. Inputs are
 * pinned, so a finding is true whichever attempt makes it, and one that is made twice counts once.
 */
public sealed interface Finding {
  /**
   * A record that was left out. The job fails once its table has more than {@code allowed}.
   *
   * @param offset where it starts in the file's text, after any decompression
   * @param line counted from 1, or 0 if that would have taken too long
   */
  record BadRecord(String table, int allowed, String file, long offset, long line, String problem)
      implements Finding {}

  /** Some rows lack a column. The job fails with the message unless some task finds it. */
  record ColumnAbsent(String table, String column, String message) implements Finding {}

  /** Some input has a column. */
  record ColumnFound(String table, String column) implements Finding, Serializable {}
}
