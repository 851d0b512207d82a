package dev.mayfly.alternatives.formats;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.sql.Sql;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Compares the CPU time of a process's first scan with DuckDB's, as a new worker would pay it:
 * loading classes, interpreting and compiling are all counted. It has no start-up cache, which a
 * worker has. The table is many copies of one file.
 *
 * <p>Usage: {@code ColdComparison COPIES FILE COLUMNS QUERY}, with the worker's JVM options.
 */
public final class ColdComparison {
  private static final String TABLE = "t/";

  /** Planning is the client's work, and so is the compiling that it leaves behind. */
  private static final Duration SETTLING = Duration.ofSeconds(3);

  private ColdComparison() {}

  public static void main(String[] arguments) throws Exception {
    int copies = Integer.parseInt(arguments[0]);
    ScanCase scan = new ScanCase(arguments[3], Path.of(arguments[1]), arguments[2], arguments[3]);
    JobTester tester = new JobTester(repeating(scan.file(), copies)).withSlots(1);
    TaskGraph job =
        Planner.plan(new Output(Sql.compile(scan.forMayfly()), "csv"), tester.catalog());
    Thread.sleep(SETTLING);
    long start = DuckDbComparison.cpuNanos();
    String answer = tester.run(job).lines().getLast();
    double ours = (double) (DuckDbComparison.cpuNanos() - start) / 1e6;
    try (Connection connection = DuckDbComparison.connect();
        Statement duck = connection.createStatement()) {
      String query = scan.forDuckDb(copies);
      Thread.sleep(SETTLING);
      double theirs = DuckDbComparison.millis(() -> DuckDbComparison.answer(duck, query), answer);
      System.out.printf(
          "%s Mayfly %.0f ms, DuckDB %.0f ms: %.2f times%n",
          scan.name(), ours, theirs, ours / theirs);
    }
  }

  /** A store in memory that holds a file once, and lists it under many names. */
  private static ObjectStore repeating(Path file, int copies) throws IOException {
    MemoryStore store = new MemoryStore();
    String key = file.getFileName().toString();
    String etag = store.put(key, Files.readAllBytes(file));
    long size = Files.size(file);
    List<ObjectInfo> listing =
        IntStream.range(0, copies)
            .mapToObj(copy -> new ObjectInfo("%s%05d-%s".formatted(TABLE, copy, key), size, etag))
            .toList();
    InvocationHandler handler =
        (_, method, given) -> {
          if (method.getName().startsWith("list") && given[0].equals(TABLE)) {
            return listing;
          } else if (given != null && given[0] instanceof String name && name.startsWith(TABLE)) {
            given[0] = key;
          }
          try {
            return method.invoke(store, given);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
  }
}
