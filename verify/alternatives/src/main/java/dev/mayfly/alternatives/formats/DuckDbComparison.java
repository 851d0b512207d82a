package dev.mayfly.alternatives.formats;

import com.sun.management.OperatingSystemMXBean;
import dev.mayfly.api.plan.Output;
import dev.mayfly.sql.Sql;
import dev.mayfly.testkit.JobTester;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.Callable;

/**
 * Runs the same SQL in Mayfly's engine and in DuckDB with one thread, in turn, and compares the CPU
 * time of the whole process, which includes collecting garbage and compiling. The answers must
 * agree. Mayfly reads from a store in memory, and DuckDB from the page cache.
 *
 * <p>Usage: {@code DuckDbComparison FOLDER [PATTERN]} for the cases of {@link ScanCase} whose names
 * match, or {@code DuckDbComparison FILE COLUMNS QUERY...} for a file of your own.
 */
public final class DuckDbComparison {
  /**
   * A task runs for minutes, so the rounds start once the compiler has done its work. These are
   * seconds of CPU, of which a busy machine gives fewer in the same time.
   */
  private static final int WARM_UP_SECONDS = 8;

  private static final int ROUNDS = 5;

  /** The clock ticks every 10 ms, so a short query is repeated for this long. */
  private static final long LEAST_NANOS = 300_000_000;

  private DuckDbComparison() {}

  public static void main(String[] arguments) throws Exception {
    try (Connection connection = connect();
        Statement duck = connection.createStatement()) {
      for (ScanCase each : cases(arguments, duck)) {
        compare(each, duck);
      }
    }
  }

  static Connection connect() throws SQLException {
    Properties settings = new Properties();
    settings.putAll(
        Map.of("threads", "1", "async_threads", "0", "autoinstall_known_extensions", "false"));
    return DriverManager.getConnection("jdbc:duckdb:", settings);
  }

  private static List<ScanCase> cases(String[] arguments, Statement duck) throws SQLException {
    Path path = Path.of(arguments[0]);
    if (Files.isDirectory(path)) {
      return ScanCase.clickstream(path, duck).stream()
          .filter(each -> arguments.length == 1 || each.name().matches(arguments[1]))
          .toList();
    }
    return Arrays.stream(arguments)
        .skip(2)
        .map(query -> new ScanCase(query, path, arguments[1], query))
        .toList();
  }

  private static void compare(ScanCase scan, Statement duck) throws Exception {
    JobTester tester = new JobTester().withSlots(1).put("t/", scan.file());
    Output job = new Output(Sql.compile(scan.forMayfly()), "csv");
    Callable<String> ours = () -> tester.run(job).lines().getLast();
    Callable<String> theirs = () -> answer(duck, scan.forDuckDb(1));
    String expected = theirs.call();
    for (long start = cpuNanos(); cpuNanos() - start < WARM_UP_SECONDS * 1e9; ) {
      var _ = millis(ours, expected);
    }
    double[] mayfly = new double[ROUNDS];
    double[] duckDb = new double[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      mayfly[round] = millis(ours, expected);
      duckDb[round] = millis(theirs, expected);
    }
    Arrays.sort(mayfly);
    Arrays.sort(duckDb);
    System.out.printf(
        "%-24s Mayfly %s, DuckDB %s: %.2f times%n",
        scan.name(), spread(mayfly), spread(duckDb), mayfly[ROUNDS / 2] / duckDb[ROUNDS / 2]);
  }

  private static String spread(double[] sorted) {
    return "%.0f ms (%.0f-%.0f)".formatted(sorted[ROUNDS / 2], sorted[0], sorted[ROUNDS - 1]);
  }

  static double millis(Callable<String> query, String expected) throws Exception {
    long start = cpuNanos();
    for (int runs = 1; ; runs++) {
      String answer = query.call();
      if (!answer.equals(expected)) {
        throw new IllegalStateException("Expected " + expected + " but got " + answer);
      }
      long nanos = cpuNanos() - start;
      if (nanos >= LEAST_NANOS) {
        return nanos / 1e6 / runs;
      }
    }
  }

  static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  static String answer(Statement duck, String query) throws SQLException {
    try (ResultSet result = duck.executeQuery(query)) {
      StringJoiner row = new StringJoiner(",");
      while (result.next()) {
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
      }
      return row.toString();
    }
  }
}
