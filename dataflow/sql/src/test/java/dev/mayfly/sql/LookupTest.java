package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lookup in Parquet fetches its other columns only for the row groups that have a match. */
final class LookupTest {
  private static final int ROWS = 200_000;

  /** The keys are scattered, so no statistics help. One row in ten has the key 7. */
  private static final String TABLE =
      """
      CREATE TABLE t AS SELECT i, CASE WHEN i %% 10 = 0 THEN 7 ELSE i %% 90000 * 48271 %% 1000003 END AS id,
        CASE WHEN i %% 9 > 0 THEN md5(i::VARCHAR) || md5((-i)::VARCHAR) END AS s, ['a', 'b', NULL][1 + i %% 3] AS k,
        CASE WHEN i %% 13 > 0 THEN range(i, i + i %% 4) END AS l
      FROM range(%d) AS r(i)
      """
          .formatted(ROWS);

  private static final String DECLARED =
      "CREATE EXTERNAL TABLE t (i BIGINT, id BIGINT, s VARCHAR, k VARCHAR, l ARRAY(BIGINT))"
          + " LOCATION 't';";

  private static final AtomicLong BYTES = new AtomicLong();
  private static JobTester tester;
  private static Connection duck;
  private static long fileBytes;

  @BeforeAll
  static void putFile(@TempDir Path folder) throws Exception {
    Properties settings = new Properties();
    settings.putAll(Map.of("threads", "1", "async_threads", "0"));
    duck = DriverManager.getConnection("jdbc:duckdb:", settings);
    Path file = folder.resolve("a.parquet");
    try (Statement sql = duck.createStatement()) {
      sql.execute(TABLE);
      sql.execute("COPY t TO '%s' (ROW_GROUP_SIZE 8192)".formatted(file));
    }
    fileBytes = Files.size(file);
    tester = new JobTester(counting(new MemoryStore())).put("t/", file);
  }

  private static ObjectStore counting(ObjectStore store) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              BYTES.addAndGet(method.getName().startsWith("read") ? (long) arguments[2] : 0);
              try {
                return method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @AfterAll
  static void close() throws Exception {
    duck.close();
  }

  @Test
  void aRareKeyTakesLittleOfTheFile() throws Exception {
    BYTES.set(0);
    JobOutput output = check("id = 48271", tester, Tuning.AUTOMATIC);
    assertThat(output.sortedLines()).hasSize(3);
    assertThat(BYTES.get()).isBetween(1L, fileBytes / 3);
  }

  @Test
  void randomLookupsAgreeWithDuckDb() throws Exception {
    Random random = new Random(1);
    List<String> others =
        List.of(
            "",
            " AND k = 'a'",
            " AND len(l) > 1",
            " AND i IN (SELECT i FROM t WHERE k = 'b')",
            " ORDER BY s DESC, i LIMIT 2");
    int resumes = 0;
    int splits = 0;
    for (int seed = 0; seed < Integer.getInteger("mayfly.lookups", 15); seed++) {
      String keys =
          random
              .longs(1 + random.nextInt(6), 1, 90_000)
              .mapToObj(row -> Long.toString(row % 16 == 0 ? 7 : row * 48271 % 1_000_003))
              .collect(Collectors.joining(", "));
      JobOutput output =
          check(
              "id IN (" + keys + ")" + others.get(seed % others.size()),
              tester.withFaults(seed),
              new Tuning(fileBytes / 2, 0));
      resumes += output.faults().resumes();
      splits += output.faults().splits();
    }
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  private static JobOutput check(String condition, JobTester runner, Tuning tuning)
      throws Exception {
    String query =
        "SELECT concat_ws('|', i, s, k, len(l), CASE WHEN len(l) = 3 THEN l[3] END) FROM t WHERE "
            + condition;
    List<String> expected = new ArrayList<>();
    try (Statement sql = duck.createStatement();
        ResultSet rows = sql.executeQuery("FROM (" + query + ") ORDER BY 1")) {
      while (rows.next()) {
        expected.add(rows.getString(1));
      }
    }
    JobOutput output =
        runner.run(new Output(Sql.compile(DECLARED + query), "csv", Map.of(), tuning));
    assertThat(output.sortedLines()).as(query).isEqualTo(expected);
    return output;
  }
}
