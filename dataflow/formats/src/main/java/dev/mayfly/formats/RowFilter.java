package dev.mayfly.formats;

import dev.mayfly.api.data.Vector;
import java.io.Serializable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tells from a file's statistics which of its parts hold no row that the job keeps. */
public interface RowFilter extends Serializable {
  /**
   * What is known of a column in some rows.
   *
   * @param range two rows of the declared type, between which every value lies, if that is known
   */
  record Bounds(@Nullable Vector range, boolean mayHaveValues, boolean mayHaveNulls) {
    public static final Bounds UNKNOWN = new Bounds(null, true, true);
    public static final Bounds ONLY_NULLS = new Bounds(null, false, true);
  }

  /** A row group, with its bytes as they are stored, and whether it has an index of its pages. */
  record Group(long rows, long bytes, boolean isIndexed) {}

  /** Whether the job may keep one of some rows, given their columns' bounds by name. */
  boolean mayKeep(Function<String, Bounds> columns);

  /** The same, where those rows are a row group. */
  default boolean mayKeep(Group group, Function<String, Bounds> columns) {
    return mayKeep(columns);
  }

  /** Whether a condition reads this column. */
  default boolean reads(String column) {
    return false;
  }

  /** Whether every row that is kept has one of a few constants in this column. */
  default boolean seeks(String column) {
    return false;
  }

  /** The filter of a job that has none. */
  record KeepsAll() implements RowFilter {
    @Override
    public boolean mayKeep(Function<String, Bounds> columns) {
      return true;
    }
  }
}
