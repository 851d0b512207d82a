package dev.mayfly.api.plan;

import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.OptionalLong;

/**
 * One state of a table whose metadata names its Parquet files, so that a scan lists nothing. Equal
 * indexes have the same files.
 */
public interface FileIndex extends Serializable {
  /**
   * One for each of the table's columns. A file that lacks a field has only nulls in it. With none,
   * the files are read as those at a location are.
   */
  List<StoredField> fields();

  /** How many rows the files hold, if that is known without a read. */
  OptionalLong rows();

  /** The table's columns that have one value in each partition. */
  default List<Integer> partitionColumns() {
    return List.of();
  }

  /**
   * Finds the files that may hold a row that meets all the conditions, always in the same order.
   *
   * @param conditions over the table's columns
   */
  List<InputFile> files(List<Expr> conditions) throws IOException;

  /** The same, but it chooses them only by their partitions, and not by what else they hold. */
  default List<InputFile> filesOfPartitions(List<Expr> conditions) throws IOException {
    return files(List.of());
  }
}
