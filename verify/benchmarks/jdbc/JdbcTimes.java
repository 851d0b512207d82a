import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Times a gateway, or Trino, from a connected client to its last row, and checks every answer.
 *
 * <p>Usage: {@code java -cp trino-jdbc.jar JdbcTimes.java URL STEP...}. The URL names a schema, and
 * the steps are {@code create}, {@code small}, {@code rate} and {@code fetch}.
 */
final class JdbcTimes {
  private static final int SMALL_ROWS = 100_000;
  private static final long LARGE_ROWS = 10_000_000;
  private static final int IN_TURN = 100;
  private static final int PER_SECOND = 20;
  private static final int RATE_SECONDS = 20;

  private JdbcTimes() {}

  static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      for (String step : List.of(arguments).subList(1, arguments.length)) {
        switch (step) {
          case "create" -> create(connection);
          case "small" -> inTurn(connection);
          case "rate" -> atARate(connection);
          case "fetch" -> fetch(connection);
          default -> throw new IllegalArgumentException("there is no step " + step);
        }
      }
    }
  }

  private static void create(Connection connection) throws SQLException {
    String table =
        """
        CREATE TABLE %s AS SELECT n, n * 7919 %% 1000 AS shop, 'user-' || CAST(n AS varchar) AS name
        FROM (SELECT CAST(a * 1000 + b AS bigint) AS n
          FROM UNNEST(sequence(0, %d)) x (a), UNNEST(sequence(0, 999)) y (b))
        """;
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE SCHEMA " + connection.getSchema());
      statement.execute(table.formatted("small", SMALL_ROWS / 1000 - 1));
      statement.execute(table.formatted("big", LARGE_ROWS / 1000 - 1));
    }
  }

  private static void inTurn(Connection connection) throws SQLException {
    List<Long> millis = new ArrayList<>();
    for (int count = 0; count < IN_TURN; count++) {
      millis.add(small(connection, System.nanoTime()));
    }
    report("in turn", millis);
  }

  /** Each is timed from when it was due, so a slow server can't lower the load. */
  private static void atARate(Connection connection) throws Exception {
    List<Future<Long>> queries = new ArrayList<>();
    try (var threads = Executors.newCachedThreadPool()) {
      long start = System.nanoTime();
      for (int count = 0; count < PER_SECOND * RATE_SECONDS; count++) {
        long due = start + TimeUnit.SECONDS.toNanos(count) / PER_SECOND;
        TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
        queries.add(threads.submit(() -> small(connection, due)));
      }
    }
    List<Long> millis = new ArrayList<>();
    for (Future<Long> query : queries) {
      millis.add(query.get());
    }
    report("at " + PER_SECOND + " a second", millis);
  }

  private static long small(Connection connection, long start) throws SQLException {
    int from = ThreadLocalRandom.current().nextInt(SMALL_ROWS / 2);
    int shops = ThreadLocalRandom.current().nextInt(1, 1000);
    long sum = 0;
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT sum(n), count(*) FROM small WHERE n >= %d AND shop < %d"
                    .formatted(from, shops))) {
      while (rows.next()) {
        sum += rows.getLong(1);
      }
    }
    long millis = since(start);
    check(sum, LongStream.range(from, SMALL_ROWS).filter(n -> n * 7919 % 1000 < shops).sum());
    return millis;
  }

  private static void fetch(Connection connection) throws SQLException {
    long start = System.nanoTime();
    long first = -1;
    long sum = 0;
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT n, shop, name FROM big")) {
      while (rows.next()) {
        first = first < 0 ? since(start) : first;
        check(rows.getLong(2), rows.getLong(1) * 7919 % 1000);
        sum += rows.getString(3).startsWith("user-") ? rows.getLong(1) : 0;
      }
    }
    check(sum, LARGE_ROWS * (LARGE_ROWS - 1) / 2);
    System.out.printf(
        "%d rows: the first after %d ms, the last after %d ms%n", LARGE_ROWS, first, since(start));
  }

  private static void check(long found, long expected) {
    if (found != expected) {
      throw new AssertionError("got " + found + " instead of " + expected);
    }
  }

  private static long since(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  private static void report(String how, List<Long> millis) {
    List<Long> sorted = millis.stream().sorted().toList();
    System.out.printf(
        "%d small queries %s: median %d ms, p95 %d ms%n",
        sorted.size(), how, sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 95 / 100));
  }
}
