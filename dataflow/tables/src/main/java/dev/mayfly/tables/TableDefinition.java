package dev.mayfly.tables;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What CREATE TABLE says.
 *
 * @param partitioning as Trino spells it, such as {@code day(time)} or {@code bucket(id, 16)}
 * @param sortedBy likewise, such as {@code time DESC NULLS FIRST}
 */
public record TableDefinition(
    List<TableColumn> columns,
    List<String> partitioning,
    List<String> sortedBy,
    @Nullable String comment) {
  public TableDefinition {
    columns = List.copyOf(columns);
    partitioning = List.copyOf(partitioning);
    sortedBy = List.copyOf(sortedBy);
  }
}
