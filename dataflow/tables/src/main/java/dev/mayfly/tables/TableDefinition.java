package dev.mayfly.tables;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What CREATE TABLE says.
 *
 * @param partitioning as Trino spells it, such as {@code day(time)} or {@code bucket(id, 16)}
 * @param sortedBy likewise, such as {@code time DESC NULLS FIRST}
 * @param settings some {@link TableSettings}
 */
public record TableDefinition(
    List<TableColumn> columns,
    List<String> partitioning,
    List<String> sortedBy,
    @Nullable String comment,
    Map<String, String> settings) {
  public TableDefinition(
      List<TableColumn> columns,
      List<String> partitioning,
      List<String> sortedBy,
      @Nullable String comment) {
    this(columns, partitioning, sortedBy, comment, Map.of());
  }

  public TableDefinition {
    columns = List.copyOf(columns);
    partitioning = List.copyOf(partitioning);
    sortedBy = List.copyOf(sortedBy);
    settings = Collections.unmodifiableMap(new TreeMap<>(settings));
  }
}
