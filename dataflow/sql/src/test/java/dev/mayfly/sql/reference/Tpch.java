package dev.mayfly.sql.reference;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;

/** TPC-H's tables and its 22 queries, both from the generator's JAR. */
public final class Tpch {
  public static final int QUERIES = 22;

  private Tpch() {}

  public static List<TestTable> tables(double scale) {
    return TpchTable.getTables().stream().map(table -> table(table, scale)).toList();
  }

  /** A query, unchanged except that the view of number 15 becomes a WITH. */
  public static String query(int number) throws IOException {
    try (InputStream text = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
      return new String(text.readAllBytes(), StandardCharsets.UTF_8)
          .replaceFirst("(?s)CREATE OR REPLACE VIEW revenue AS(.*?);", "WITH revenue AS ($1)");
    }
  }

  private static <E extends TpchEntity> TestTable table(TpchTable<E> table, double scale) {
    StringBuilder csv = new StringBuilder();
    for (E row : table.createGenerator(scale, 1, 1)) {
      csv.append(TestTable.line(table.getColumns().stream().map(column -> value(column, row))));
    }
    String columns =
        table.getColumns().stream()
            .map(column -> column.getColumnName() + " " + type(column))
            .collect(Collectors.joining(", "));
    return new TestTable(table.getTableName(), columns, csv.toString());
  }

  private static String type(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DOUBLE -> "DECIMAL(15,2)";
      case INTEGER, DATE, VARCHAR -> column.getType().getBase().name();
    };
  }

  private static <E extends TpchEntity> Object value(TpchColumn<E> column, E row) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> column.getIdentifier(row);
      case INTEGER -> column.getInteger(row);
      case DOUBLE -> BigDecimal.valueOf(Math.round(100 * column.getDouble(row)), 2);
      case DATE -> LocalDate.ofEpochDay(column.getDate(row));
      case VARCHAR -> column.getString(row);
    };
  }
}
