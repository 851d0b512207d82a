package dev.mayfly.system.statements;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.statements.Outcome;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** COPY INTO gives a table each file once, whatever else is done to the table. */
class LoadsTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  /**
   * A schema with the external table raw, whose first file has the row 1, and the empty table t.
   */
  private static Analyst lake(String name) throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, name);
    put(name + "/day=1/a.csv", 1);
    sql.run("CREATE EXTERNAL TABLE %s.raw (n INT, day INT) LOCATION '%<s'".formatted(name));
    sql.run("CREATE TABLE t (day INT, n INT)");
    return sql;
  }

  private static void put(String key, int... rows) throws IOException {
    String lines = Arrays.stream(rows).mapToObj(n -> n + "\n").collect(Collectors.joining());
    cluster.client().store().put(key, ("n\n" + lines).getBytes(UTF_8));
  }

  private static String counts(Outcome.Finished load) {
    return load.rows() + " rows, " + load.files() + " files";
  }

  private static String copy(Analyst sql) throws IOException {
    return counts(sql.run("COPY INTO t FROM raw"));
  }

  private static String numbers(Analyst sql) throws IOException {
    return String.join(" ", sql.rows("SELECT n FROM t ORDER BY n"));
  }

  private static List<String> snapshots(Analyst sql) throws IOException {
    return sql.rows("SELECT snapshot_id FROM \"t$snapshots\" ORDER BY committed_at");
  }

  @Test
  void lateFilesAreLoadedOnceInAnyOrderOfNames() throws Exception {
    Analyst sql = lake("late");
    assertThat(copy(sql)).isEqualTo("1 rows, 1 files");
    put("late/day=0/z \"é\\.csv", 2, 3);
    put("late/day=1/0.csv", 4);
    assertThat(copy(sql)).isEqualTo("3 rows, 2 files");

    assertThat(counts(sql.withKey("late/1").run("COPY INTO t FROM raw")))
        .isEqualTo("0 rows, 0 files");
    put("late/day=2/b.csv", 5);
    assertThat(sql.withKey("late/1").run("COPY INTO t FROM raw").repeat()).isTrue();

    assertThat(snapshots(sql)).hasSize(2);
    assertThat(sql.rows("SELECT * FROM t ORDER BY n")).containsExactly("1 1", "0 2", "0 3", "1 4");
    assertThat(
            sql.rows(
                """
                SELECT regexp_extract(path, 'late/.*'), size, status, loaded_at >= modified_at - INTERVAL '1' MINUTE
                FROM "t$loads" l JOIN "t$snapshots" s ON s.committed_at = l.loaded_at ORDER BY loaded_at, path
                """))
        .containsExactly(
            "late/day=1/a.csv 4 loaded true",
            "late/day=0/z \"é\\.csv 6 loaded true",
            "late/day=1/0.csv 4 loaded true");
    assertThat(sql.rows("SELECT n FROM raw WHERE \"$path\" NOT IN (SELECT path FROM \"t$loads\")"))
        .containsExactly("5");
  }

  @Test
  void aQueryNamesEachRowsFileOnlyIfItAsks() throws Exception {
    Analyst sql = lake("paths");
    put("paths/day=1/b.csv", 2);
    cluster.client().store().put("paths/day=1/bad.csv", "n\nnone\n".getBytes(UTF_8));
    long stored = cluster.client().store().list("paths/day=1/b.csv").getFirst().storedAtMs();

    assertThat(sql.rows("SELECT *, r.* FROM raw r WHERE \"$path\" LIKE 's3://%/paths/day=1/b.csv'"))
        .containsExactly("2 1 2 1");
    String time = "SELECT CAST(round(to_unixtime(\"$file_modified_time\") * 1000) AS BIGINT) FROM ";
    assertThat(sql.rows(time + "raw WHERE \"$path\" LIKE '%/b.csv'")).containsExactly("" + stored);
    assertThat(
            sql.rows(
                "CREATE EXTERNAL TABLE one (n INT) LOCATION 'paths/day=1/b.csv'; " + time + "one"))
        .containsExactly("" + stored);
    assertThat(
            sql.rows("SELECT * FROM (SELECT \"$path\" FROM raw WHERE \"$path\" LIKE '%a.csv')")
                .getFirst())
        .endsWith("/paths/day=1/a.csv");
  }

  @Test
  void conditionsOnPathsAndFoldersChooseFilesAndOthersOnlyRows() throws Exception {
    Analyst sql = lake("chosen");
    put("chosen/day=2/a.csv", 20, 21);
    put("chosen/day=2/b.csv", 22);
    put("chosen/day=3/a.csv", 30);
    sql.run("CREATE TABLE factors (day, factor) AS VALUES (1, 1), (2, 100), (3, 1)");

    String load =
        """
        COPY INTO t (n, day) FROM (
          SELECT n * factor, r.day FROM factors f JOIN raw r ON f.day = r.day
          WHERE 10 / r.day = 5 AND "$path" LIKE '%/a.csv' AND n <> 21)
        """;
    assertThat(counts(sql.run(load))).isEqualTo("1 rows, 1 files");
    assertThat(counts(sql.run("COPY INTO t FROM (SELECT day, n FROM raw WHERE 1 = 0)")))
        .isEqualTo("0 rows, 0 files");
    assertThat(
            counts(
                sql.run(
                    "COPY INTO t FROM (SELECT day, n FROM raw WHERE \"$file_modified_time\" > now()"
                        + " + INTERVAL '1' DAY)")))
        .isEqualTo("0 rows, 0 files");
    assertThat(copy(sql)).isEqualTo("3 rows, 3 files");
    assertThat(numbers(sql)).isEqualTo("1 22 30 2000");
  }

  @Test
  void aLoadWhoseRowsWouldDependOnOtherFilesIsRefused() throws Exception {
    Analyst sql = lake("refused");
    sql.run("CREATE VIEW v AS SELECT * FROM raw");
    Map.of(
            "(SELECT day, n FROM raw LIMIT 5)", "LIMIT",
            "(SELECT day, max(n) FROM raw GROUP BY day)", "can't group",
            "(SELECT DISTINCT day, n FROM raw)", "can't group",
            "(SELECT day, CAST(row_number() OVER (ORDER BY n) AS INT) FROM raw)", "window",
            "(WITH r AS (SELECT * FROM raw) SELECT a.day, b.n FROM r a, r b)", "only once",
            "(SELECT day, n FROM raw WHERE n IN (SELECT n FROM raw))", "only once",
            "(SELECT t.day, r.n FROM t LEFT JOIN raw r ON r.n = t.n)", "optional side",
            "(SELECT day, n FROM raw UNION ALL SELECT 1, 2)", "may only filter",
            "t", "plain files",
            "v", "not a view")
        .forEach((source, reason) -> sql.assertRefused("COPY INTO t FROM " + source, reason));
    sql.assertRefused(
        "COPY INTO t FROM raw WITH (changed_files = 'load')", "changed_files = 'keep'");
    sql.assertRefused("COPY INTO t FROM raw WHERE n = 1", "Expected ; but found WHERE");
    sql.assertRefused(
        "CREATE EXTERNAL TABLE typo (n INT) LOCATION 'refuse'; COPY INTO refused.t FROM typo",
        "no input files");
    assertThat(snapshots(sql)).isEmpty();
  }

  @Test
  void durationsAreRefusedSinceTheNextLoadMayHaveAnotherUnit(@TempDir Path folder)
      throws Exception {
    // What pyarrow writes for c: struct<a: int64, d: duration[s]>, d: duration[s].
    String schema =
        """
        /////wABAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAAAwAAAABAAAAHz///8A\
        AAESEAAAABQAAAAEAAAAAAAAAAEAAABkAAAAqv///wAAAACk////AAABDRgAAAAgAAAABAAAAAIAAABUAAAAFAAAAAEA\
        AABjAAAABAAEAAQAAADU////AAABEhAAAAAYAAAABAAAAAAAAAABAAAAZAAGAAgABgAGAAAAAAAAABAAFAAIAAYABwAM\
        AAAAEAAQAAAAAAABAhAAAAAcAAAABAAAAAAAAAABAAAAYQAAAAgADAAIAAcACAAAAAAAAAFAAAAA\
        """;
    Path file = folder.resolve("a.parquet");
    try (var duck = DriverManager.getConnection("jdbc:duckdb:");
        var statement = duck.createStatement()) {
      statement.execute(
          "COPY (SELECT {'a': 7::BIGINT, 'd': 9::BIGINT} AS c, 9::BIGINT AS d) TO '%s' (KV_METADATA {'ARROW:schema': '%s'})"
              .formatted(file, schema));
    }
    cluster.client().store().put("durations/a.parquet", Files.readAllBytes(file));
    Analyst sql = Analyst.inNewSchema(cluster, "durations");
    sql.run("CREATE EXTERNAL TABLE durations.raw (c ROW(a BIGINT), d BIGINT) LOCATION 'durations'");
    sql.run("CREATE TABLE t (n BIGINT)");

    assertThatThrownBy(() -> sql.run("COPY INTO t FROM (SELECT d FROM raw)"))
        .hasMessageContaining("can't load the durations in the column d");
    assertThat(counts(sql.run("COPY INTO t FROM (SELECT r.c.a FROM raw r)")))
        .isEqualTo("1 rows, 1 files");
    assertThat(numbers(sql)).isEqualTo("7");
  }

  @Test
  void theRecordOutlastsErasureAndGoesBackWithARollBack() throws Exception {
    Analyst sql = lake("erased");
    for (int n = 2; n <= 10; n++) {
      copy(sql);
      put("erased/day=1/" + n + ".csv", n);
    }
    String ninth = snapshots(sql).getLast();
    copy(sql);
    sql.run("ALTER TABLE t EXECUTE rollback_to_snapshot(" + ninth + ")");
    assertThat(copy(sql)).isEqualTo("1 rows, 1 files");

    sql.run("DELETE FROM t WHERE n < 9");
    sql.run("ALTER TABLE t EXECUTE optimize");
    sql.run("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')");
    // Eight of the first nine parts were merged, and the first load of the tenth was rolled back.
    long end = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (roots() > 1 && System.nanoTime() < end) {
      Thread.sleep(200);
    }
    assertThat(roots()).isOne();

    assertThat(copy(sql)).isEqualTo("0 rows, 0 files");
    assertThat(numbers(sql)).isEqualTo("9 10");
    assertThat(sql.rows("SELECT count(*), count(DISTINCT loaded_at) FROM \"t$loads\""))
        .containsExactly("10 10");
  }

  /** How many stored records name a file of that test. */
  private static int roots() throws IOException {
    int roots = 0;
    for (ObjectInfo object : cluster.client().store().list("_mayfly/jobs/")) {
      try {
        if (object.key().matches(".*\\.\\p{XDigit}{8}\\.json")
            && new String(cluster.client().store().get(object.key()), UTF_8)
                .contains("erased/day=1/")) {
          roots++;
        }
      } catch (NoSuchObjectException deletedMeanwhile) {
        // It no longer counts.
      }
    }
    return roots;
  }

  @Test
  void aTableWithRowsAndNoRecordNeedsToBeToldOfThePresentFiles() throws Exception {
    Analyst sql = lake("replaced");
    copy(sql);
    sql.run("CREATE OR REPLACE TABLE t AS SELECT * FROM t");
    sql.assertRefused("COPY INTO t FROM raw", "no record", "present_files");

    String declaring =
        "COPY INTO t FROM (SELECT day, n FROM raw WHERE day = 2) WITH (present_files = 'loaded')";
    assertThat(counts(sql.run(declaring))).isEqualTo("0 rows, 0 files");
    put("replaced/day=2/a.csv", 2);
    assertThat(counts(sql.run(declaring))).isEqualTo("1 rows, 1 files");
    assertThat(copy(sql)).isEqualTo("0 rows, 0 files");
    assertThat(sql.rows("SELECT status FROM \"t$loads\" ORDER BY path"))
        .containsExactly("declared", "loaded");

    sql.run("CREATE OR REPLACE TABLE t AS SELECT * FROM t");
    sql.run("COPY INTO t FROM raw WITH (present_files = 'new')");
    assertThat(numbers(sql)).isEqualTo("1 1 2 2");
  }

  @Test
  void aLoadedNameWithOtherBytesIsRefusedUntilItsRowsAreKept() throws Exception {
    Analyst sql = lake("changed");
    copy(sql);
    put("changed/day=1/a.csv", 7);
    put("changed/day=1/b.csv", 2);

    sql.assertRefused("COPY INTO t FROM raw", "changed/day=1/a.csv has changed");
    assertThat(counts(sql.run("COPY INTO t FROM raw WITH (changed_files = 'keep')")))
        .isEqualTo("1 rows, 1 files");
    assertThat(copy(sql)).isEqualTo("0 rows, 0 files");
    cluster.client().store().delete(List.of("changed/day=1/a.csv", "changed/day=1/b.csv"));
    assertThat(copy(sql)).isEqualTo("0 rows, 0 files");
    assertThat(numbers(sql)).isEqualTo("1 2");
  }

  @Test
  void racingLoadsTakeEachFileOnce() throws Exception {
    Analyst sql = lake("racing");
    long files = 0;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Outcome.Finished>> loads = new ArrayList<>();
      for (int n = 2; n <= 5; n++) {
        put("racing/day=1/" + n + ".csv", n);
        String load =
            n % 2 == 0
                ? "COPY INTO t FROM raw"
                : "BEGIN; COPY INTO t FROM raw; UPDATE t SET n = 0 WHERE n < 0; COMMIT";
        loads.add(() -> sql.run(load));
      }
      for (Future<Outcome.Finished> load : threads.invokeAll(loads)) {
        files += Objects.requireNonNull(load.get().files());
      }
    }
    assertThat(files).isEqualTo(5);
    assertThat(numbers(sql)).isEqualTo("1 2 3 4 5");
  }

  @Test
  void aTransactionRecordsItsFilesOnlyIfItCommits() throws Exception {
    Analyst sql = lake("joint");
    put("joint/day=2/a.csv", 2);
    sql.run("CREATE TABLE totals (n BIGINT)");
    String steps =
        """
        BEGIN;
        COPY INTO t FROM (SELECT day, n FROM raw WHERE day = 1);
        COPY INTO t FROM raw;
        INSERT INTO totals SELECT sum(n) FROM t;
        DELETE FROM t;
        """;
    sql.run(steps + "ROLLBACK");
    assertThat(snapshots(sql)).isEmpty();

    assertThat(sql.run(steps + "COMMIT").files()).isEqualTo(2);
    assertThat(sql.rows("SELECT * FROM totals")).containsExactly("3");
    assertThat(snapshots(sql)).hasSize(1);
    put("joint/day=3/a.csv", 3);
    String two =
        "BEGIN; CREATE TABLE u (n INT, day INT); COPY INTO u FROM raw; COPY INTO t FROM raw; INSERT"
            + " INTO t VALUES (0, 9); UPDATE totals SET n = 0; COMMIT";
    assertThat(counts(sql.run(two))).isEqualTo("6 rows, 4 files");
    assertThat(numbers(sql)).isEqualTo("3 9");
    assertThat(counts(sql.run("COPY INTO u FROM raw"))).isEqualTo("0 rows, 0 files");
  }

  @Test
  void aKeyThatEarlierFilesHadMayBeInNoneOfTheNewOnes() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "optional");
    sql.run("CREATE TABLE t (n INT, tip INT)");
    String load =
        "CREATE EXTERNAL TABLE raw (n INT, %s INT) LOCATION 'optional/'; COPY INTO t FROM raw";
    cluster.store().put("optional/a.jsonl", new byte[0]);
    sql.run(load.formatted("tpi"));
    cluster.store().put("optional/b.jsonl", "{\"n\": 1, \"tip\": 5}\n".getBytes(UTF_8));
    sql.assertRefused(load.formatted("tpi"), "has the column tpi");
    sql.run(load.formatted("tip"));
    cluster.store().put("optional/c.jsonl", "{\"n\": 2}\n".getBytes(UTF_8));

    sql.assertRefused(load.formatted("tpi"), "has the column tpi");
    sql.run(load.formatted("tip"));

    assertThat(sql.rows("SELECT * FROM t ORDER BY n")).containsExactly("1 5", "2 null");
  }
}
