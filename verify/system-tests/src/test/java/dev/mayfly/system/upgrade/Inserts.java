package dev.mayfly.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.system.fixture.Eventually;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;

/** One insert after another through Trino's JDBC driver, with no key. */
final class Inserts implements AutoCloseable {
  private final Connection connection;
  private final List<Integer> acknowledged = new CopyOnWriteArrayList<>();
  private final FutureTask<Void> stream = new FutureTask<>(this::insertAll);
  private volatile boolean ending;

  /** The token is that of an administrator named loader. */
  Inserts(URI gateway, String token) throws Exception {
    var properties = new Properties();
    properties.setProperty("user", "loader");
    properties.setProperty("extraHeaders", "Authorization:" + token);
    connection =
        DriverManager.getConnection(
            "jdbc:trino://" + gateway.getAuthority() + "/mayfly", properties);
    execute("CREATE SCHEMA night");
    execute("CREATE TABLE night.ledger (n INTEGER)");
    Thread.ofPlatform().daemon().start(stream);
  }

  private Void insertAll() throws Exception {
    for (int number = 0; !ending; number++) {
      execute("INSERT INTO night.ledger VALUES (" + number + ")");
      acknowledged.add(number);
    }
    return null;
  }

  private void execute(String sql) throws Exception {
    Eventually.until("a gateway takes the statement", () -> offer(sql));
  }

  /**
   * Returns false only if nothing listened for the statement's first request. That the driver then
   * gives up is a known bug, which {@code GatewayFaultsTest} shows. Any other failure counts, as
   * does a request that a running gateway drops.
   */
  private boolean offer(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return true;
    } catch (SQLException e) {
      if (e.getCause() instanceof UncheckedIOException first
          && first.getCause() instanceof ConnectException) {
        return false;
      }
      throw e;
    }
  }

  /** Waits for an insert that began after this call. */
  void awaitMore() throws Exception {
    int wanted = acknowledged.size() + 2;
    Eventually.until(
        "more rows are inserted", () -> stream.isDone() || acknowledged.size() >= wanted);
    if (stream.isDone()) {
      stream.get();
    }
  }

  void endAndCheck() throws Exception {
    ending = true;
    Eventually.get("the last insert ends", stream);
    List<Integer> stored = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT n FROM night.ledger ORDER BY n")) {
      while (rows.next()) {
        stored.add(rows.getInt(1));
      }
    }
    assertThat(stored).isEqualTo(acknowledged);
  }

  @Override
  public void close() throws SQLException {
    ending = true;
    connection.close();
  }
}
