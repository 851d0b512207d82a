package dev.mayfly.statements.plan;

import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The properties that a statement gives a table. Those that it does not give are null. */
record TableProperties(@Nullable List<String> partitioning, @Nullable List<String> sortedBy) {
  static TableProperties of(List<Statement.Property> given) {
    List<String> partitioning = null;
    List<String> sortedBy = null;
    for (Statement.Property property : given) {
      switch (property.name().name()) {
        case "partitioning" -> partitioning = property.values();
        case "sorted_by" -> sortedBy = property.values();
        case "format" -> requireValue(property, "PARQUET");
        case "format_version" -> requireValue(property, "2");
        default ->
            throw refusal(property, "is not supported; a table takes partitioning and sorted_by");
      }
    }
    return new TableProperties(partitioning, sortedBy);
  }

  private static void requireValue(Statement.Property property, String only) {
    if (!String.join(",", property.values()).equalsIgnoreCase(only)) {
      throw refusal(property, "can only be " + only);
    }
  }

  private static SqlException refusal(Statement.Property property, String problem) {
    return property
        .name()
        .place()
        .error(
            SqlException.Code.INVALID_TABLE_PROPERTY,
            "The property " + property.name().name() + " " + problem);
  }

  TableDefinition define(List<TableColumn> columns, @Nullable String comment) {
    return new TableDefinition(
        columns,
        Objects.requireNonNullElse(partitioning, List.of()),
        Objects.requireNonNullElse(sortedBy, List.of()),
        comment);
  }

  List<TableChange> changes() {
    return Stream.<TableChange>concat(
            Stream.ofNullable(partitioning).map(TableChange.SetPartitioning::new),
            Stream.ofNullable(sortedBy).map(TableChange.SetSortedBy::new))
        .toList();
  }
}
