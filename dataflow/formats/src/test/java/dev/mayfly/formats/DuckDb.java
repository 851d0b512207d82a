package dev.mayfly.formats;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;

/** Another reader and writer of the same formats. */
public final class DuckDb {
  private DuckDb() {}

  public static Connection connect() throws SQLException {
    Properties settings = new Properties();
    settings.putAll(
        Map.of("threads", "1", "async_threads", "0", "autoinstall_known_extensions", "false"));
    return DriverManager.getConnection("jdbc:duckdb:", settings);
  }
}
