package dev.mayfly.formats.parquet;

import java.util.List;

/** Yields a column for which nothing is stored, and so is at any row at once. */
interface UnstoredReader extends FieldReader {
  @Override
  default List<ColumnReader> leaves() {
    return List.of();
  }

  @Override
  default boolean skipTo(long row) {
    return true;
  }

  @Override
  default int available() {
    return Integer.MAX_VALUE;
  }
}
