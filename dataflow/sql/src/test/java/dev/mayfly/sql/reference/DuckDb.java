package dev.mayfly.sql.reference;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** An in-memory DuckDB that holds the tables. */
public final class DuckDb implements AutoCloseable {
  /** DuckDB lacks functions for the parts of a URL. This is the pattern of RFC 3986, made finer. */
  private static final String URL =
      "(?s)^(?:([^:/?#]+):)?(?://(?:[^/?#]*@)?([^:/?#]*)(?::([^/?#]*))?)?([^?#]*)(?:\\?([^#]*))?(?:#(.*))?";

  private static final List<String> URL_PARTS =
      List.of("protocol", "host", "port", "path", "query", "fragment");

  private final Connection connection;

  public DuckDb(List<TestTable> tables) throws SQLException, IOException {
    Properties settings = new Properties();
    settings.putAll(
        Map.of(
            "threads",
            "1",
            "async_threads",
            "0",
            "autoinstall_known_extensions",
            "false",
            "autoload_known_extensions",
            "false"));
    connection = DriverManager.getConnection("jdbc:duckdb:", settings);
    execute("SET integer_division = true");
    for (String part : URL_PARTS) {
      execute(
          "CREATE MACRO url_extract_%s(u) AS TRY_CAST(nullif(regexp_extract(u, '%s', %d), '') AS %s)"
              .formatted(
                  part,
                  URL,
                  1 + URL_PARTS.indexOf(part),
                  part.equals("port") ? "BIGINT" : "VARCHAR"));
    }
    for (TestTable table : tables) {
      Path file = Files.writeString(Files.createTempFile("mayfly", ".csv"), table.csv());
      try {
        execute("CREATE TABLE %s (%s)".formatted(table.name(), table.columns()));
        execute(
            "COPY %s FROM '%s' (auto_detect false, header false, quote '\"', escape '\"', allow_quoted_nulls false)"
                .formatted(table.name(), file));
      } finally {
        Files.delete(file);
      }
    }
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs a query. Numbers come as numbers, and all else as text. */
  public List<List<Object>> query(String sql) throws SQLException {
    List<List<Object>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          Object value = result.getObject(column);
          row.add(value == null || value instanceof Number ? value : result.getString(column));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
