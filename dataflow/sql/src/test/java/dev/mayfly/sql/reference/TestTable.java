package dev.mayfly.sql.reference;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table's declaration and its CSV file, which has no header. */
public record TestTable(String name, String columns, String csv) {
  public String key() {
    return name + "/data.csv";
  }

  /** The statements that go before a query of these tables. */
  public static String declare(List<TestTable> tables) {
    return tables.stream()
        .map(
            table ->
                "CREATE EXTERNAL TABLE %s (%s) LOCATION '%s/' OPTIONS (header false);\n"
                    .formatted(table.name, table.columns, table.name))
        .collect(Collectors.joining());
  }

  /** One line of CSV. */
  public static String line(Stream<?> values) {
    return values
        .map(
            value ->
                value == null
                    ? ""
                    : value instanceof String text
                        ? '"' + text.replace("\"", "\"\"") + '"'
                        : value.toString())
        .collect(Collectors.joining(",", "", "\n"));
  }
}
