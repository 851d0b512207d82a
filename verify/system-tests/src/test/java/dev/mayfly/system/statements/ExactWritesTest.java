package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.mayfly.client.Parallel;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.statements.EarlierTry;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.PreparedSql;
import dev.mayfly.statements.StatementDriver;
import dev.mayfly.statements.TryPlanner;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.Copying;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write changes only the rows that were meant, and stores them exactly, or it fails. */
class ExactWritesTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @Test
  void aFloatColumnKeepsADouble() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "floats");
    sql.run("CREATE TABLE t (a FLOAT, b ARRAY(FLOAT4)); ALTER TABLE t ADD COLUMN c FLOAT");
    sql.run("INSERT INTO t SELECT x, ARRAY[x], x FROM (VALUES 1234567.89e0) v (x)");

    assertThat(sql.rows("SELECT a, b[1], c FROM t"))
        .containsExactly("1234567.89 1234567.89 1234567.89");
  }

  @Test
  void aUnionComparesItsRowsBeforeTheyAreRounded() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "unions");
    sql.run("CREATE TABLE t (id BIGINT, r REAL)");
    sql.run(
        "INSERT INTO t (VALUES (1, 1e0), (1, 1.00000000001e0)) UNION SELECT 1e0, 1.00000000002e0"
            + " UNION SELECT 9007199254740993, 2");

    assertThat(sql.rows("SELECT * FROM t ORDER BY id"))
        .containsExactly("1 1.0", "1 1.0", "1 1.0", "9007199254740993 2.0");
  }

  @Test
  void noStatementStoresANumberThatADoubleHasRounded() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "meeting");
    sql.run("CREATE TABLE t AS SELECT 9007199254740993 AS id");
    sql.run("CREATE VIEW v AS SELECT coalesce(id, 0e0) AS x FROM t");

    for (String change :
        List.of(
            "INSERT INTO t SELECT x FROM v",
            "INSERT OVERWRITE t SELECT ARRAY[id, 0e0][1] FROM t",
            "BEGIN; UPDATE t SET id = greatest(id, 0e0); INSERT INTO t VALUES 1; COMMIT",
            "MERGE INTO t USING v ON id = 1 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT"
                + " VALUES (x)")) {
      sql.assertRefused(change, "id would be rounded to 9.007199254740992E15");
    }
    sql.run("UPDATE t SET id = id + 2 WHERE coalesce(id, 0e0) > 0");
    assertThat(sql.rows("SELECT * FROM t")).containsExactly("9007199254740995");
  }

  @Test
  void theFieldsOfARowAreNeverSwapped() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "fields");
    sql.run(
        """
        CREATE TABLE a (id BIGINT, spots ARRAY(ROW(lon INTEGER, lat INTEGER)));
        CREATE TABLE b (id BIGINT, spots ARRAY(ROW(lat BIGINT, lon INTEGER)));
        CREATE TABLE c (id BIGINT, spots ARRAY(ROW(north INTEGER, east INTEGER)));
        INSERT INTO a SELECT 1, ARRAY[ROW(10, 59)]
        """);

    sql.assertRefused("INSERT INTO b SELECT * FROM a", "fields in another order");
    copy("a", "b").assertSucceeded();
    copy("a", "c").assertFailedWith("fields of other names");
    sql.run("UPDATE a SET id = 9007199254740993");
    copy("a", "b").assertFailedWith("id would be rounded to 9.007199254740992E15");
    assertThat(sql.rows("SELECT id, spots[1].lat, spots[1].lon FROM b")).containsExactly("1 59 10");
  }

  private static Command copy(String from, String to) throws Exception {
    return Command.run(
        cluster.folder(),
        "submit",
        TestJar.path(),
        Copying.class.getName(),
        "fields." + from,
        "fields." + to);
  }

  @Test
  void anOverwriteNamesOnlyColumnsThatArePartitionsThemselves() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "named");
    sql.run(
        "CREATE TABLE t (seen, d, pay) WITH (partitioning = ARRAY['day(seen)', 'day(d)']) AS"
            + " VALUES (TIMESTAMP '2027-01-04 06:00:00', DATE '2027-01-04', 5)");

    for (String partition : List.of("seen = DATE '2027-01-04'", "pay = 5", "pay = 6")) {
      sql.assertRefused(
          "INSERT OVERWRITE t PARTITION (" + partition + ") SELECT NULL, NULL",
          "must name whole partitions");
    }
    sql.run("INSERT OVERWRITE t PARTITION (d = '2027-01-04') SELECT NULL, pay + 1 FROM t");
    assertThat(sql.rows("SELECT pay FROM t")).containsExactly("6");
  }

  @Test
  void anOverwriteReplacesThePartitionOfAnyValue() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "odd");
    sql.run(
        """
        CREATE TABLE t (x DOUBLE, r REAL, n INTEGER, d DECIMAL(38,0), z TIMESTAMP WITH TIME ZONE, b VARBINARY)
        WITH (partitioning = ARRAY['x', 'r', 'n', 'd', 'z', 'b']);
        INSERT INTO t VALUES (7, 7, 7, 7, '2027-01-04 07:00:00 UTC', X'07');
        ALTER TABLE t ALTER COLUMN n SET DATA TYPE BIGINT
        """);
    List<String> partitions =
        List.of(
            "x = 0e0, r = nan()",
            "n = 9223372036854775807, d = 12345678901234567890123",
            "z = '2027-01-04 07:00:00 Europe/Oslo', b = X'ff'",
            "x = nan(), d = NULL");
    for (String partition : partitions) {
      String overwrite =
          "INSERT OVERWRITE t PARTITION (" + partition + ") SELECT NULL, NULL, NULL, NULL";
      sql.run(overwrite + ";" + overwrite + " WHERE false");
    }
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("7");
    sql.run("INSERT OVERWRITE t PARTITION (n = 7) SELECT * FROM t WHERE false");
    assertThat(sql.rows("SELECT n FROM t")).isEmpty();
  }

  @Test
  void anOverwriteIsRefusedBesideFilesThatItCannotTellApart() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "earlier");
    sql.run("CREATE TABLE t (a, b) WITH (partitioning = ARRAY['a']) AS VALUES (1, 1), (2, 2)");
    String refusal = "before its partitioning was changed";

    sql.run("ALTER TABLE t SET PROPERTIES partitioning = ARRAY[]");
    sql.assertRefused("INSERT OVERWRITE t VALUES (2, 3)", refusal);
    sql.run("ALTER TABLE t SET PROPERTIES partitioning = ARRAY['b', 'a']");
    sql.assertRefused("INSERT OVERWRITE t PARTITION (b = 2) VALUES 3", refusal);
    sql.assertRefused("INSERT OVERWRITE t PARTITION (b = 9) VALUES 3", refusal);
    sql.run("INSERT OVERWRITE t PARTITION (a = 2) VALUES 3");
    assertThat(sql.rows("SELECT * FROM t ORDER BY a")).containsExactly("1 1", "2 3");
  }

  @Test
  void theTimeOfACommitIsAnInstant() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "times");
    sql.run("CREATE TABLE t AS SELECT 1 AS n");

    assertThat(sql.rows("SELECT CAST(committed_at AS VARCHAR) FROM \"t$snapshots\""))
        .singleElement()
        .asString()
        .endsWith(" UTC");
  }

  @Test
  void aPastTimeGivesTheRowsOfEveryCommitThatIsDatedByThen() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "past");
    sql.run("CREATE TABLE t AS SELECT 1 AS n");
    AtomicInteger insertsLeft = new AtomicInteger(8);
    Map<Instant, String> counts = new ConcurrentHashMap<>();

    Parallel.map(
        List.of(0, 1, 2, 3, 4),
        5,
        client -> {
          do {
            if (client == 0) {
              insertsLeft.decrementAndGet();
              sql.run("INSERT INTO t VALUES 1");
            } else {
              Instant now = Instant.now();
              counts.put(
                  now,
                  sql.rows("SELECT count(*) FROM t FOR TIMESTAMP AS OF '" + now + "'").getFirst());
            }
          } while (insertsLeft.get() > 0 && counts.size() < 1000);
          return client;
        });

    List<Instant> commits =
        sql.rows("SELECT committed_at FROM \"t$snapshots\"").stream()
            .map(time -> ZonedDateTime.parse(time).toInstant())
            .toList();
    assertThat(counts)
        .allSatisfy(
            (time, count) ->
                assertThat(commits)
                    .filteredOn(commit -> !commit.isAfter(time))
                    .hasSize(Integer.parseInt(count)));
  }

  @Test
  void aRollBackCommitsWithTheRestOfItsTransaction() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "undo");
    sql.run("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE u (n INTEGER)");
    String rollBack =
        "ALTER TABLE t EXECUTE rollback_to_snapshot(%s)"
            .formatted(sql.rows("SELECT snapshot_id FROM \"t$snapshots\"").getFirst());
    sql.run("INSERT INTO t VALUES 2");

    sql.assertRefused("BEGIN; INSERT INTO t VALUES 3; " + rollBack + "; COMMIT", "only before");
    sql.run("BEGIN; INSERT INTO u SELECT max(n) FROM t; " + rollBack + "; COMMIT");
    Instant then =
        ZonedDateTime.parse(sql.rows("SELECT committed_at FROM \"u$snapshots\"").getFirst())
            .toInstant();
    String query = "SELECT sum(n) FROM t FOR TIMESTAMP AS OF '%s'";
    assertThat(sql.rows(query.formatted(then))).containsExactly("1");
    assertThat(sql.rows(query.formatted(then.minusMillis(1)))).containsExactly("3");

    sql.run("INSERT INTO t VALUES 2; BEGIN; " + rollBack + "; UPDATE t SET n = n + 4; COMMIT");
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("5");
  }

  @Test
  void aMergeThatOnlyInsertsMakesNoPairs() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "missing");
    String rows =
        "SELECT 1 AS d FROM UNNEST(sequence(1, 600)) a (x), UNNEST(sequence(1, 1000)) b (y)";
    sql.run("CREATE TABLE t AS " + rows);
    sql.run("CREATE TABLE s AS " + rows + " UNION ALL VALUES 2, 2, 3, NULL");

    // There would be 360 billion.
    assertThat(
            sql.run(
                    "MERGE INTO t USING s ON t.d = s.d WHEN NOT MATCHED AND s.d IN (SELECT max(d)"
                        + " FROM s) THEN INSERT VALUES (9) WHEN NOT MATCHED THEN INSERT VALUES"
                        + " (s.d)")
                .rows())
        .isEqualTo(4);
    assertThat(
            sql.run(
                    "MERGE INTO t USING (VALUES 2, 9) s (k) ON d = k WHEN MATCHED AND d > 2 THEN"
                        + " UPDATE SET d = 8")
                .rows())
        .isEqualTo(1);
    assertThat(sql.rows("SELECT d, count(*) FROM t GROUP BY d ORDER BY d"))
        .containsExactly("1 600000", "2 2", "8 1", "null 1");
  }

  @Test
  void theTableOfFilesHasEveryColumnThatIsRead() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "described");
    sql.run("CREATE TABLE t (n) WITH (partitioning = ARRAY['n']) AS VALUES 1, 2, 2");
    sql.run("CREATE VIEW v AS SELECT * FROM \"t$files\"");

    assertThat(sql.rows("SELECT count(*) FROM v")).containsExactly("2");
    assertThat(
            sql.rows(
                "SELECT a.lower_bounds[1] FROM v a JOIN \"t$files\" b USING (file_path) WHERE"
                    + " b.record_count = 2"))
        .containsExactly("2");
  }

  @Test
  void aViewThatIsTooDeepToReadIsNotCreated() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "deep");
    String create = "CREATE VIEW v%d AS SELECT n FROM v%d";
    sql.run("CREATE VIEW v1 AS SELECT 1 AS n");
    for (int depth = 2; depth <= 64; depth++) {
      sql.run(create.formatted(depth, depth - 1));
    }

    assertThat(sql.rows("SELECT n FROM v64")).containsExactly("1");
    sql.assertRefused(create.formatted(65, 64), "nested 64 deep");
  }

  @Test
  void aDefinitionThatAnInsertHasOvertakenIsChangedInItsTurn() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "busy");
    sql.run("CREATE TABLE t (n INTEGER); CREATE TABLE u (n INTEGER)");

    for (String text :
        List.of(
            "ALTER TABLE t ADD COLUMN m INTEGER",
            "BEGIN; COMMENT ON TABLE t IS 'noted'; ALTER TABLE u SET PROPERTIES partitioning ="
                + " ARRAY['n'], sorted_by = ARRAY['n']; COMMIT")) {
      assertThat(overtakenInEachTry(sql, text)).as(text).isEqualTo(JobState.SUCCEEDED);
    }
    assertThat(sql.rows("SELECT count(*), count(m) FROM t"))
        .as("two tries for the statement, and one for the transaction")
        .containsExactly("3 0");
    assertThat(sql.rows("SHOW CREATE TABLE t").toString()).contains("noted");
    assertThat(sql.rows("SHOW CREATE TABLE u").toString()).contains("partitioning", "sorted_by");
  }

  @Test
  void theKeyOfAChangeOfColumnsIsRefusedOnceARollBackHasUndoneIt() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "migrated");
    sql.run("CREATE TABLE t (a, b) AS VALUES (1, 2)");
    String snapshot = sql.rows("SELECT snapshot_id FROM \"t$snapshots\"").getFirst();
    List<String> changes =
        List.of(
            "ALTER TABLE t DROP COLUMN b",
            "COMMENT ON COLUMN t.a IS 'x'",
            "ALTER TABLE t RENAME COLUMN a TO c",
            "BEGIN; ALTER TABLE t ADD COLUMN d DATE; COMMIT");
    for (String change : changes) {
      sql.withKey(change).run(change);
      assertThat(sql.withKey(change).run(change).repeat()).isTrue();
    }

    sql.run("ALTER TABLE t EXECUTE rollback_to_snapshot(" + snapshot + ")");
    changes.forEach(change -> sql.withKey(change).assertRefused(change, "rolled back"));
    String scratch =
        "BEGIN; ALTER TABLE t DROP COLUMN b; CREATE TABLE u (n INT); COMMIT; DROP TABLE t";
    sql.withKey("scratch").run(scratch);
    assertThat(sql.withKey("scratch").run(scratch).repeat()).isTrue();
  }

  @Test
  void aChangeThatIsAlwaysOvertakenStillCommits() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "starved");
    sql.run("CREATE TABLE t (n INTEGER)");
    JobState end = overtakenInEachTry(sql, "INSERT OVERWRITE t VALUES 2");

    KnownBug.shows(
        "l79-a-busy-table-uses-up-the-tries",
        "FAILED",
        () -> assertThat(end).isEqualTo(JobState.SUCCEEDED));
  }

  /** Runs a statement, and commits an insert into {@code t} after each of its tries is planned. */
  private static JobState overtakenInEachTry(Analyst sql, String text) throws IOException {
    PreparedSql change = sql.statements().prepareAll(text, sql.session()).getLast();
    Consumer<String> insert =
        _ -> assertThatCode(() -> sql.run("INSERT INTO t (n) VALUES 1")).doesNotThrowAnyException();
    TryPlanner overtaken =
        (earlier, options, _) -> change.asChange().start(earlier, options, insert);
    var first = (Outcome.Change) overtaken.start(EarlierTry.NONE, plain -> plain, _ -> {});
    return new StatementDriver(cluster.client()).finish(first.job(), overtaken).state();
  }
}
