package dev.mayfly.api.task;

import java.io.Serializable;

/** A fact about a table that one task can see, but that only the whole job can judge. */
public sealed interface Finding {
  /**
   * How many bad records a table may have: a number, or if that is zero, so many of each billion
   * records.
   */
  record Allowance(long records, long perBillion) implements Serializable {
    public boolean isShare() {
      return perBillion > 0;
    }

    public boolean allowsAny() {
      return records > 0 || isShare();
    }
  }

  /**
   * Files of a table that each of the job's scans reads either all of or none of, as one scan has
   * them. Of the scans of one part, only the one that gets furthest counts.
   *
   * @param declaration tells apart two tables at one location
   * @param scan which of the job's scans it is, or zero if the stage is a scan of its own
   */
  record TablePart(String table, int declaration, int part, int scan, Allowance allowed) {}

  /**
   * A record that was left out. Report it once, before the next snapshot that has passed it.
   *
   * @param offset where it starts in the file's text, after any decompression
   * @param line counted from 1, or 0 if that would have taken too long
   */
  record BadRecord(TablePart part, String file, long offset, long line, String problem)
      implements Finding {
    /** A record of a table that may have {@code allowed}, for a stage that scans it by itself. */
    public BadRecord(
        String table, int allowed, String file, long offset, long line, String problem) {
      this(new TablePart(table, 0, 0, 0, new Allowance(allowed, 0)), file, offset, line, problem);
    }

    public String table() {
      return part.table();
    }

    /** The table's limit, as far as an int goes, or zero if that is a share. */
    public int allowed() {
      return (int) Math.min(Integer.MAX_VALUE, part.allowed().records());
    }
  }

  /** More rows that were read, of a table that allows a share of bad records. */
  record GoodRecords(TablePart part, long count) implements Finding {}

  /** Some rows lack a column. The job fails with the message unless some task finds it. */
  record ColumnAbsent(String table, String column, String message) implements Finding {}

  /** Something to tell the job's user when it has succeeded. A job keeps only its last. */
  record Notice(String text) implements Finding {}

  /** Some input has a column. */
  record ColumnFound(String table, String column) implements Finding, Serializable {}

  /** A file's numbers in a column count this unit. The job fails if some task finds another. */
  record ColumnUnit(String table, String column, String unit, String file) implements Finding {}
}
