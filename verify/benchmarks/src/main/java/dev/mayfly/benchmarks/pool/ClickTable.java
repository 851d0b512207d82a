package dev.mayfly.benchmarks.pool;

import java.util.Set;
import java.util.function.ObjLongConsumer;

/** A table of clicks, and what is needed to work out a query's answer and its ideal. */
public interface ClickTable extends Table {
  Format format();

  /** The table that has a row for each of its accounts. */
  Dimension billing();

  /** As {@code CREATE EXTERNAL TABLE} lists them. */
  String columns();

  long rows();

  /** The bytes that a query of these columns must read. */
  long bytesOf(Set<String> columns);

  /** How many rows DuckDB scans in a second on one core of an AMD EPYC, for three columns. */
  double referenceRowsPerSecond();

  /** Hands over every row, with how often it occurs. Users are right only if they are asked for. */
  void forEach(boolean withUsers, ObjLongConsumer<Click> rows);

  /** Whether a row that occurs several times has the same user each time, or a new one. */
  boolean usersRepeat();

  /** How its rows are made, for a report. */
  String origin();

  @Override
  default String extension() {
    return format().toString();
  }
}
