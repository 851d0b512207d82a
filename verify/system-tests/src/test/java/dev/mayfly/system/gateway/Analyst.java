package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.scheduler.api.UserList.Trust;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.StringJoiner;

/** A user with a token and Trino's JDBC driver, who connects as the manual says. */
public record Analyst(TestCluster cluster, String name, String token) {
  private static final int PERMISSION_DENIED = 4;

  public static Analyst untrusted(TestCluster cluster, String name) throws IOException {
    return new Analyst(cluster, name, cluster.nodes().addUser(name, Trust.UNTRUSTED));
  }

  public Connection connect(String... namesAndValues) throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", name);
    if (cluster.nodes().spec().tls()) {
      properties.setProperty("password", token);
      properties.setProperty("SSL", "true");
      properties.setProperty(
          "SSLTrustStorePath", cluster.folder().resolve("tls/public.crt").toString());
    } else {
      properties.setProperty("extraHeaders", "Authorization:" + token);
    }
    for (int at = 0; at < namesAndValues.length; at += 2) {
      properties.setProperty(namesAndValues[at], namesAndValues[at + 1]);
    }
    return DriverManager.getConnection(
        "jdbc:trino://" + cluster.nodes().url("gateway-1").getAuthority() + "/mayfly", properties);
  }

  /** Runs statements in one session, and returns the last one's count of rows. */
  public long run(String... statements) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      long count = 0;
      for (String sql : statements) {
        count = statement.executeLargeUpdate(sql);
      }
      return count;
    }
  }

  public List<String> query(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      return rows(statement.executeQuery(sql));
    }
  }

  public SQLException failureOf(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      return (SQLException)
          assertThatThrownBy(
                  () -> statement.execute(sql),
                  sql.substring(0, Math.min(200, sql.length())).replace("%", "%%"))
              .isInstanceOf(SQLException.class)
              .actual();
    }
  }

  public void isDenied(String... statements) throws SQLException {
    for (String sql : statements) {
      SQLException failure = failureOf(sql);
      if (failure.getErrorCode() != PERMISSION_DENIED) {
        throw new AssertionError(sql + " failed for another reason", failure);
      }
    }
  }

  /** Each row as text, with a bar between its values. */
  public static List<String> rows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (result) {
      while (result.next()) {
        var row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
