package dev.mayfly.system.statements;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.statements.EarlierTry;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.PreparedResume;
import dev.mayfly.statements.StatementFailedException;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No resume, and no try with an old clock, undoes what has been written since. */
class NewerWorkTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(folder);
    Path rows = Files.writeString(folder.resolve("arrived.csv"), "n\n1\n");
    Command.run(cluster.folder(), "put", rows.toString(), "arrived/a.csv").assertSucceeded();
  }

  /** It keeps the work of a stage, and fails until {@code rates} is mended. */
  private static final String ROWS =
      "SELECT 4 AS day, (SELECT sum(v + 1) FROM uses) * CAST(rate AS BIGINT) AS n FROM rates";

  private static final String MEND = "UPDATE rates SET rate = '3'; ";
  private static final String NEWER = "INSERT INTO t VALUES (4, 777)";
  private static final AtomicInteger SCHEMAS = new AtomicInteger();

  static Analyst withTables(TestCluster on, String schema) throws IOException {
    Analyst sql = Analyst.inNewSchema(on, schema);
    sql.run(
        """
        BEGIN;
        CREATE TABLE uses AS SELECT 1 AS v;
        CREATE TABLE rates AS SELECT 'n/a' AS rate;
        CREATE TABLE t WITH (partitioning = ARRAY['day']) AS SELECT 4 AS day, CAST(0 AS BIGINT) AS n;
        COMMIT
        """);
    return sql;
  }

  private static Analyst withTables() throws IOException {
    return withTables(cluster, "s" + SCHEMAS.incrementAndGet());
  }

  /** Runs a statement in which ROWS stands for that query, mends its input, and returns its job. */
  static String failedAndMended(Analyst sql, String statement) throws IOException {
    JobStatus job =
        catchThrowableOfType(
                StatementFailedException.class, () -> sql.run(statement.replace("ROWS", ROWS)))
            .job();
    assertThat(job.canBeResumed()).isTrue();
    new Analyst(sql.statements(), sql.session().withKey(null)).run("UPDATE rates SET rate = '3'");
    return job.id();
  }

  private static String whyResumeFails(MayflyClient client, String job) {
    try {
      JobStatus ended = PreparedResume.of(client, job).run();
      return ended.failure() == null ? "it " + ended.state() : ended.failure().message();
    } catch (IOException | SqlException refused) {
      return refused.getMessage();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE t ROWS",
        "INSERT OVERWRITE t PARTITION (day = 4) SELECT n FROM (ROWS)",
        "BEGIN; DELETE FROM t WHERE day = 4; INSERT INTO t ROWS; COMMIT",
        "BEGIN; TRUNCATE TABLE t; INSERT INTO t ROWS; COMMIT"
      })
  void aResumeKeepsNewerRows(String statement) throws IOException {
    Analyst sql = withTables();
    String job = failedAndMended(sql, statement);
    sql.run(NEWER);

    assertThat(whyResumeFails(cluster.client(), job)).contains(".t has been written since");
    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777");
  }

  @Test
  void aResumeKeepsRowsThatARollBackHasRestored() throws IOException {
    Analyst sql = withTables();
    String snapshot = sql.rows("SELECT snapshot_id FROM \"t$snapshots\"").getFirst();
    sql.run("DELETE FROM t WHERE day = 4");
    String job = failedAndMended(sql, "INSERT OVERWRITE t ROWS");
    sql.run("ALTER TABLE t EXECUTE rollback_to_snapshot(snapshot_id => " + snapshot + ")");

    assertThat(whyResumeFails(cluster.client(), job)).contains(".t has been written since");
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("0");
  }

  @Test
  void aRetryKeepsThemAlsoOnceTheUndoneSnapshotHasExpired() throws IOException {
    Analyst sql = withTables();
    String snapshot = sql.rows("SELECT snapshot_id FROM \"t$snapshots\"").getFirst();
    sql.run("DELETE FROM t WHERE day = 4");
    failedAndMended(sql.withKey("undone"), "INSERT OVERWRITE t ROWS");
    sql.run("ALTER TABLE t EXECUTE rollback_to_snapshot(snapshot_id => " + snapshot + ")");
    sql.run("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')");

    sql.withKey("undone").assertRefused("INSERT OVERWRITE t " + ROWS, ".t has been written since");
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("0");
  }

  @Test
  void aResumedOverwriteGoesOnBesideNewerRowsOfAnotherPartition() throws IOException {
    Analyst sql = withTables();
    String job = failedAndMended(sql, "INSERT OVERWRITE t ROWS");
    sql.run("INSERT INTO t VALUES (5, 777)");

    assertThat(PreparedResume.of(cluster.client(), job).run().state())
        .isEqualTo(JobState.SUCCEEDED);
    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("6", "777");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE OR REPLACE TABLE t AS ROWS | " + NEWER,
        "CREATE OR REPLACE TABLE t AS ROWS | CREATE OR REPLACE TABLE t AS SELECT 777 AS n",
        "INSERT OVERWRITE t ROWS | " + NEWER
      })
  void aResumeKeepsWhatIsWrittenWhileItRuns(String statement, String rival) throws IOException {
    Analyst sql = withTables();
    String job = failedAndMended(sql, statement);

    try (Proxied resumer = Proxied.to(cluster).overtakenBy(sql, rival)) {
      assertThat(whyResumeFails(resumer.client(), job)).contains("can't be resumed", ".t has been");
    }
    assertThat(whyResumeFails(cluster.client(), job)).contains("can't be resumed", ".t has been");
    assertThat(sql.rows("SELECT n FROM t")).contains("777");
  }

  @Test
  void aResumeKeepsAnOutputThatIsPublishedBetweenItsTries() throws Exception {
    Analyst sql = withTables();
    String schema = "--schema=" + sql.session().sql().schema();
    String job =
        Command.run(cluster.folder(), "sql", ROWS, schema, "--output=out", "--replace", "--detach")
            .assertSucceeded();
    assertThat(cluster.client().await(job).canBeResumed()).isTrue();
    try (Proxied resumer =
        Proxied.to(cluster)
            .overtakenBy(sql, "CREATE OR REPLACE TABLE rates AS SELECT '3' AS rate")) {
      String heir = PreparedResume.of(resumer.client(), job).start().id();
      assertThat(cluster.client().await(heir).needsANewPlan()).isTrue();
    }
    Command.run(cluster.folder(), "sql", "SELECT 777", "--output=out", "--no-header")
        .assertSucceeded();

    Command.run(cluster.folder(), "wait", job).assertFailedWith("'out' has been written since");
    assertThat(cluster.lines("out")).containsExactly("777");
  }

  @Test
  void aResumeKeepsATableWhoseNameWasFree() throws IOException {
    Analyst sql = withTables();
    String job =
        failedAndMended(
            sql,
            "BEGIN; DROP TABLE IF EXISTS backup; ALTER TABLE t RENAME TO backup; CREATE TABLE t AS"
                + " ROWS; COMMIT");
    sql.run("CREATE TABLE backup AS SELECT 42 AS x");

    assertThat(whyResumeFails(cluster.client(), job)).contains(".backup has been created");
    assertThat(sql.rows("SELECT * FROM backup")).containsExactly("42");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, localtimestamp); COMMIT",
        "INSERT OVERWRITE t SELECT id, localtimestamp FROM t",
        "CREATE OR REPLACE TABLE t AS SELECT id, localtimestamp AS seen FROM t"
      })
  void aStatementThatStampsTheRowsThatItReplacesIsTriedAgainIfDeclared(String statement)
      throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "s" + SCHEMAS.incrementAndGet());
    sql.run("CREATE TABLE t (id, seen) AS VALUES (1, localtimestamp), (2, localtimestamp)");

    try (Proxied slow = Proxied.to(cluster)) {
      slow.overtakenBy(sql, "UPDATE t SET id = 3 WHERE id = 2")
          .as(sql)
          .assertRefused(statement, "since the statement read the clock");
      assertThat(sql.rows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "3");

      slow.overtakenBy(sql, "UPDATE t SET id = 4 WHERE id = 3")
          .as(sql)
          .replacingNewer()
          .run(statement);
    }
    assertThat(sql.rows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "4");
  }

  @Test
  void anOvertakenStatementDoesNotBringBackAnOlderTime() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "clocks");
    String seen = "SELECT id FROM events WHERE seen <= localtimestamp";
    String event = "INSERT INTO events VALUES (%d, localtimestamp); ";
    sql.run(
        "CREATE TABLE events (id INT, seen TIMESTAMP); CREATE TABLE t (id INT); CREATE MATERIALIZED"
            + " VIEW v AS "
            + seen
            + "; "
            + event.formatted(1));
    String refresh = "REFRESH MATERIALIZED VIEW v";
    String overwrite = "INSERT OVERWRITE t " + seen;

    try (Proxied slow = Proxied.to(cluster)) {
      slow.overtakenBy(sql, event.formatted(2) + refresh).as(sql).run(refresh);
      assertThat(sql.rows("SELECT * FROM v")).containsExactlyInAnyOrder("1", "2");

      slow.overtakenBy(sql, event.formatted(3) + overwrite)
          .as(sql)
          .assertRefused(overwrite, "since the statement read the clock");
      assertThat(sql.rows("SELECT * FROM t")).containsExactlyInAnyOrder("1", "2", "3");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1, count(*) FROM events WHERE seen <= localtimestamp",
        "SELECT 1, count(*) FILTER (WHERE seen <= localtimestamp) FROM events"
      })
  void anOvertakenDeleteAndInsertDoNotBringBackAnOlderTime(String query) throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "s" + SCHEMAS.incrementAndGet());
    String event = "INSERT INTO events VALUES localtimestamp";
    sql.run("CREATE TABLE events (seen TIMESTAMP); CREATE TABLE t (id INT, n BIGINT); " + event);
    String refill = "BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t " + query + "; COMMIT";

    try (Proxied slow = Proxied.to(cluster).overtakenBy(sql, event + "; " + refill)) {
      slow.as(sql).assertRefused(refill, "since the statement read the clock");
    }

    assertThat(sql.rows("SELECT n FROM t")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE t ROWS",
        "CREATE OR REPLACE TABLE t AS ROWS",
        "BEGIN; DELETE FROM t WHERE day = 4; INSERT INTO t ROWS; COMMIT"
      })
  void aRetryUnderAKeyKeepsNewerRows(String statement) throws IOException {
    Analyst sql = withTables();
    Analyst keyed = sql.withKey(statement);
    failedAndMended(keyed, statement);
    sql.run(NEWER);

    keyed.assertRefused(statement.replace("ROWS", ROWS), ".t has been written since", "new key");
    keyed.assertRefused(statement.replace("ROWS", ROWS), ".t has been written since", "new key");

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE t SELECT 4, r.n + t.n FROM (ROWS) r, t WHERE t.day = 3",
        "INSERT OVERWRITE t SELECT 4, r.n + t.n FROM (ROWS) r, t WHERE t.day % 2 = 1",
        "INSERT OVERWRITE t SELECT 4, r.n + t.n FROM (ROWS) r, t FOR VERSION AS OF FIRST t",
        "CREATE OR REPLACE TABLE t AS SELECT 4 AS day, r.n FROM (ROWS) r, t WHERE t.day = 3",
        "INSERT OVERWRITE t SELECT r.day, r.n + t.n FROM (ROWS) r JOIN t ON t.day = r.day - 1",
        "INSERT OVERWRITE t SELECT r.day, r.n + t.n FROM (ROWS) r LEFT JOIN t ON t.day < r.day",
        "INSERT OVERWRITE t SELECT 4, r.n + t.n FROM (ROWS) r, t WHERE t.day IN (SELECT v + 2 FROM"
            + " uses)",
        "INSERT OVERWRITE t SELECT * FROM (ROWS) r WHERE n NOT IN (SELECT n FROM t)",
        "INSERT OVERWRITE t WITH r AS (ROWS) SELECT * FROM r UNION ALL SELECT * FROM t WHERE NOT"
            + " EXISTS (SELECT 1 FROM r WHERE r.day = t.day)",
        "INSERT OVERWRITE t WITH r AS (ROWS) SELECT * FROM r UNION ALL SELECT * FROM t WHERE day"
            + " NOT IN (SELECT day FROM r)",
        "INSERT OVERWRITE t ROWS UNION ALL SELECT * FROM t WHERE false",
        "CREATE OR REPLACE TABLE t AS ROWS UNION ALL SELECT * FROM t WHERE 'full' = 'delta'",
        "CREATE OR REPLACE TABLE t AS ROWS UNION ALL (SELECT * FROM t LIMIT 0)",
        "INSERT OVERWRITE t ROWS; CREATE TABLE copied AS SELECT * FROM t",
        "INSERT OVERWRITE t ROWS; CREATE TABLE u AS SELECT * FROM t; DROP TABLE t; ALTER TABLE u"
            + " RENAME TO t",
        "CREATE OR REPLACE TABLE u AS ROWS; INSERT OVERWRITE t SELECT * FROM u; DROP TABLE u",
        "CREATE OR REPLACE TABLE t AS ROWS; CREATE OR REPLACE TABLE t AS SELECT * FROM t"
      })
  void aRetryKeepsNewerRowsThatItDoesNotRead(String outline) throws IOException {
    Analyst sql = withTables();
    String first = sql.rows("SELECT snapshot_id FROM \"t$snapshots\"").getFirst();
    String text = outline.replace("ROWS", ROWS).replace("FIRST", first);
    sql.run("INSERT INTO t VALUES (3, 30)");
    sql.withKey(outline).assertRefused(text, "n/a");
    sql.run(MEND + NEWER);

    sql.withKey(outline).assertRefused(text, ".t has been written since", "new key");

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "30", "777");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT OVERWRITE t SELECT t.day, r.n + t.n FROM (ROWS) r, t WHERE t.day = 4 AND abs(t.n) <"
            + " 800 | t | 789",
        "CREATE OR REPLACE TABLE t AS SELECT r.n + t.n AS n FROM (ROWS) r, t WHERE t.day > 2 | t |"
            + " 789",
        "INSERT OVERWRITE t SELECT r.day, r.n + t.n FROM (ROWS) r JOIN t ON t.day = r.day WHERE 1 ="
            + " 1 | t | 789",
        "INSERT OVERWRITE t WITH r AS (ROWS) SELECT * FROM r UNION ALL SELECT * FROM t WHERE day IN"
            + " (SELECT day FROM r) | t | 783",
        "INSERT OVERWRITE t SELECT coalesce(r.day, t.day), coalesce(r.n, t.n) FROM (ROWS) r FULL"
            + " JOIN t ON t.day = r.day AND t.n = r.n | t | 783",
        "INSERT OVERWRITE t WITH r AS (ROWS) SELECT * FROM r UNION ALL SELECT * FROM t WHERE NOT"
            + " EXISTS (SELECT 1 FROM r WHERE r.day = t.day AND r.n = t.n) | t | 783",
        "INSERT OVERWRITE t SELECT day, n FROM (SELECT *, row_number() OVER (PARTITION BY day, n)"
            + " AS r FROM (ROWS UNION ALL SELECT * FROM t)) WHERE r = 1 | t | 783",
        "INSERT OVERWRITE t WITH r AS (ROWS) SELECT coalesce(r.day, o.day), coalesce(r.n, o.n) FROM"
            + " (SELECT * FROM t WHERE day IN (SELECT day FROM r)) o FULL JOIN r ON o.day = r.day"
            + " AND o.n = r.n | t | 783",
        "CREATE OR REPLACE TABLE t AS ROWS; CREATE TABLE u AS SELECT * FROM t; DROP TABLE t | u |"
            + " 6",
        "INSERT OVERWRITE t ROWS; CREATE TABLE u AS SELECT * FROM t; DELETE FROM t WHERE day = 4 |"
            + " u | 6"
      })
  void aRetryReplacesNewerRowsOnlyIfDeclaredThoughItReadsOrRemovesThem(
      String outline, String table, String sum) throws IOException {
    Analyst sql = withTables();
    String text = outline.replace("ROWS", ROWS);
    sql.withKey(outline).assertRefused(text, "n/a");
    sql.run(MEND + NEWER);

    sql.withKey(outline).assertRefused(text, ".t has been written since", "--replace-newer");
    sql.withKey(outline).replacingNewer().run(text);

    assertThat(sql.rows("SELECT sum(n) FROM " + table)).containsExactly(sum);
  }

  @ParameterizedTest
  @ValueSource(strings = {ROWS, "SELECT * FROM missing"})
  void aMendedOrAColleaguesRetryKeepsNewerRows(String failing) throws IOException {
    Analyst sql = withTables();
    String schema = sql.session().sql().schema();
    String token = cluster.nodes().addUser("bo_" + schema, false);
    sql.run("GRANT ALL PRIVILEGES ON SCHEMA %s TO bo_%1$s".formatted(schema));
    Analyst keyed = sql.withKey(schema);
    keyed.assertRefused("INSERT OVERWRITE t " + failing, failing.equals(ROWS) ? "n/a" : "missing");
    sql.run(MEND + NEWER);

    try (MayflyClient bo = MayflyClient.connect(cluster.nodes().profile().withToken(token))) {
      Analyst colleague = new Analyst(new Statements(bo), keyed.session());
      colleague.assertRefused("INSERT OVERWRITE t " + ROWS, ".t has been written since");
      keyed.assertRefused("INSERT OVERWRITE t VALUES (4, 5)", ".t has been written since");
      colleague.run("INSERT OVERWRITE t VALUES (5, 5)");
    }

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777", "5");
  }

  @Test
  void aFailedSendGuardsTheRetryOfAnyoneForWhomItsKeyCounts() throws IOException {
    Analyst sql = withTables();
    String schema = sql.session().sql().schema();
    String token = cluster.nodes().addUser("cy_" + schema, false);
    sql.run("GRANT SELECT, INSERT, DELETE ON SCHEMA %s TO cy_%1$s".formatted(schema));
    Analyst keyed = sql.withKey(schema);
    try (MayflyClient cy = MayflyClient.connect(cluster.nodes().profile().withToken(token))) {
      new Analyst(new Statements(cy), keyed.session())
          .assertRefused("INSERT OVERWRITE t " + ROWS, "n/a");
    }
    sql.run(MEND + NEWER);

    keyed.assertRefused("INSERT OVERWRITE t " + ROWS, ".t has been written since");
  }

  @Test
  void aRetryOfAStatementThatEndedAtAConflictKeepsNewerRows() throws IOException {
    Analyst sql = withTables();
    Analyst keyed = sql.withKey("conflict");
    String overwrite = "INSERT OVERWRITE t VALUES (4, 5)";
    try (Proxied slow = Proxied.to(cluster).overtakenBy(sql, NEWER)) {
      var first =
          (Outcome.Change)
              slow.as(keyed)
                  .statements()
                  .prepare(overwrite, keyed.session())
                  .asChange()
                  .start(EarlierTry.NONE, plain -> plain, _ -> {});
      assertThat(cluster.client().await(first.job().id()).needsANewPlan()).isTrue();
      cluster.client().api().cancel(first.job().id());
    }

    keyed.assertRefused(overwrite, ".t has been written since");

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777");
  }

  @Test
  void aSecondFailedPlanGuardsATableThatTheFirstDidNotName() throws IOException {
    Analyst sql = withTables();
    sql.withKey("twice").assertRefused("INSERT OVERWRITE typo VALUES (4, 5)", "typo");
    sql.withKey("twice").assertRefused("INSERT OVERWRITE t SELECT * FROM missing", "missing");
    sql.run(NEWER);

    sql.withKey("twice")
        .assertRefused("INSERT OVERWRITE t VALUES (4, 5)", ".t has been written since");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE u AS ROWS; CREATE OR REPLACE TABLE latest AS SELECT * FROM u",
        "CREATE TABLE u AS ROWS; INSERT OVERWRITE latest SELECT * FROM u",
        "CREATE TABLE u AS ROWS; TRUNCATE TABLE latest; INSERT INTO latest SELECT * FROM u",
        "CREATE TABLE u AS ROWS; DROP TABLE latest; ALTER TABLE u RENAME TO latest",
        "INSERT INTO t ROWS; CREATE OR REPLACE TABLE latest AS SELECT * FROM t WHERE day ="
            + " CAST($day AS INT)"
      })
  void aRetriedFileKeepsANewerTableThatALaterStatementReplaces(String outline) throws IOException {
    Analyst sql = withTables();
    sql.run("CREATE TABLE latest (day INT, n BIGINT)");
    String file = outline.replace("ROWS", ROWS);
    Analyst keyed = sql.onDay(4);
    keyed.assertRefused(file, "n/a");
    sql.run(MEND + "INSERT INTO latest VALUES (5, 777)");

    keyed.assertRefused(file, ".latest has been written since");

    assertThat(sql.rows("SELECT n FROM latest")).containsExactly("777");
  }

  @Test
  void soDoesOneWithNoParameterWhoseFailedJobHasKeptWork() throws IOException {
    Analyst sql = withTables();
    String file = "CREATE TABLE u AS ROWS; CREATE OR REPLACE TABLE t AS SELECT * FROM u";
    failedAndMended(sql.withKey("latest"), file);
    sql.run(NEWER);

    sql.withKey("latest").assertRefused(file.replace("ROWS", ROWS), ".t has been written since");

    assertThat(sql.rows("SELECT n FROM t")).contains("777");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE t SELECT 3, n FROM (ROWS); INSERT OVERWRITE t VALUES (4, 5)",
        "CREATE TABLE u AS ROWS; BEGIN; DELETE FROM t WHERE day = 4; INSERT INTO t VALUES (4, 5);"
            + " COMMIT",
        "INSERT INTO uses SELECT CAST(n AS INT) FROM (ROWS); INSERT OVERWRITE t SELECT 4, v FROM"
            + " uses; TRUNCATE TABLE uses",
        "UPDATE uses SET v = (SELECT CAST(n AS INT) FROM (ROWS)); INSERT OVERWRITE t SELECT 4, v"
            + " FROM uses, rates",
        "UPDATE uses SET v = (SELECT CAST(n AS INT) FROM (ROWS)); INSERT OVERWRITE t SELECT 4, v"
            + " FROM uses, (VALUES 1)",
        "CREATE EXTERNAL TABLE arrived (n INT) LOCATION 'arrived'; UPDATE uses SET v = (SELECT"
            + " CAST(n AS INT) FROM (ROWS)); INSERT OVERWRITE t SELECT 4, v FROM uses LEFT JOIN"
            + " arrived ON v = n",
        "INSERT INTO uses SELECT CAST(n AS INT) FROM (ROWS); INSERT OVERWRITE t SELECT 4, v FROM"
            + " uses; DELETE FROM uses WHERE v < CAST($day AS INT) + 9",
        "CREATE TABLE u AS ROWS; INSERT OVERWRITE t VALUES (4, 5); ALTER TABLE t EXECUTE optimize",
        "CREATE TABLE u AS ROWS; INSERT OVERWRITE t VALUES (4, 5)"
      })
  void aRetriedFileKeepsANewerPartitionThatALaterStatementReplaces(String outline)
      throws IOException {
    Analyst sql = withTables();
    String file = outline.replace("ROWS", ROWS);
    sql.onDay(4).assertRefused(file, "n/a");
    sql.run(MEND + NEWER);

    sql.onDay(4).assertRefused(file, ".t has been written since");

    assertThat(sql.rows("SELECT n FROM t")).contains("777");
  }

  @Test
  void aFailedPlanGuardsMoreTablesThanItsNotesHaveRoomFor() throws IOException {
    Analyst sql = withTables();
    sql.run(
        IntStream.range(0, 6).mapToObj("CREATE TABLE t%d (n INT);"::formatted).collect(joining()));
    String file =
        IntStream.range(0, 6)
            .mapToObj("INSERT OVERWRITE t%d SELECT CAST($day AS INT);"::formatted)
            .collect(joining("", "INSERT INTO uses SELECT * FROM late;", ""));
    sql.onDay(4).assertRefused(file, "late");
    sql.run("CREATE TABLE late (v INT)");
    sql.run(
        IntStream.range(0, 6).mapToObj("INSERT INTO t%d VALUES 7;"::formatted).collect(joining()));
    sql.onDay(4).assertRefused(file, "been written since");
    sql.run("DELETE FROM t0; DELETE FROM t1; DELETE FROM t2; DELETE FROM t3; DELETE FROM t4");
    sql.onDay(4).assertRefused("INSERT OVERWRITE t5 VALUES 4", ".t5 has been written since");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE t AS SELECT * FROM u; CREATE TABLE copied AS SELECT * FROM t",
        "ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t; DROP TABLE old"
      })
  void aRetriedFileKeepsANewerTableThatItCopiesOrSwaps(String rest) throws IOException {
    Analyst sql = withTables();
    String file = "CREATE TABLE u AS " + ROWS + "; " + rest;
    sql.onDay(4).assertRefused(file, "n/a");
    sql.run(MEND + NEWER);

    sql.onDay(4).assertRefused(file, ".t has been written since");

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777");
  }

  @Test
  void aRetriedFileReplacesItsOwnRows() throws IOException {
    Analyst sql = withTables();
    String file =
        """
        INSERT INTO t ROWS; DELETE FROM t WHERE n = 0; UPDATE t SET n = 1 WHERE day = 4;
        INSERT OVERWRITE t VALUES (4, 2);
        BEGIN; DELETE FROM t WHERE day = 4; INSERT INTO t VALUES (4, 3); COMMIT
        """
            .replace("ROWS", ROWS);
    sql.onDay(4).assertRefused(file, "n/a");
    sql.run(MEND + "INSERT INTO t VALUES (5, 50)");

    sql.onDay(4).run(file);

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("3", "50");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE t SELECT CAST($day AS INT), 5",
        "CREATE OR REPLACE TABLE t AS SELECT CAST($day AS INT) AS day, 5 AS n"
      })
  void aFileThatWasKilledBetweenTwoStatementsKeepsNewerRows(String second) throws IOException {
    Analyst sql = withTables();
    String file = "INSERT INTO uses VALUES 2; DELETE FROM uses WHERE v = 2; " + second;
    cluster.client().api().cancel(Proxied.leftAfterAPhase(cluster, sql.onDay(4), file));
    sql.run(NEWER);

    sql.onDay(4).assertRefused(file, ".t has been written since");

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777");
    assertThat(sql.rows("SELECT * FROM uses")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNightlyFileIsBackfilledAfterALaterDay(boolean isKilled) throws IOException {
    Analyst sql = withTables();
    String file =
        """
        INSERT INTO uses SELECT CAST(rate AS INT) FROM rates;
        CREATE OR REPLACE TABLE scratch AS SELECT CAST($day AS INT) AS day, 1 AS n;
        INSERT OVERWRITE t SELECT * FROM scratch;
        CREATE OR REPLACE TABLE codes AS SELECT 'a' AS code;
        CREATE OR REPLACE TABLE fresh AS SELECT sum(n) AS n FROM t, codes;
        DROP TABLE IF EXISTS sums; ALTER TABLE fresh RENAME TO sums
        """;
    if (!isKilled) {
      sql.onDay(4).assertRefused(file, "n/a");
    }
    sql.run(MEND);
    if (isKilled) {
      cluster.client().api().cancel(Proxied.leftAfterAPhase(cluster, sql.onDay(4), file));
    }
    sql.onDay(5).run(file);

    sql.onDay(4).assertRefused(file, ".scratch has been created or replaced since");
    sql.onDay(4).replacingNewer().run(file);

    assertThat(sql.rows("SELECT n FROM sums")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE monthly SELECT 1, sum(n) FROM t WHERE day / 30 = CAST($day AS INT) / 30",
        "BEGIN; DELETE FROM monthly WHERE part = 1; INSERT INTO monthly SELECT 1, sum(n) FROM seen;"
            + " COMMIT",
        "CREATE OR REPLACE TABLE u AS SELECT sum(n) AS n FROM seen; INSERT OVERWRITE monthly SELECT"
            + " 1, n FROM u"
      })
  void aLateDayRebuildsItsMonthsSummary(String summary) throws IOException {
    Analyst sql = withTables();
    sql.run(
        "CREATE TABLE monthly (part INT, n BIGINT) WITH (partitioning = ARRAY['part']); CREATE VIEW"
            + " seen AS SELECT * FROM t");
    String file =
        "INSERT INTO t SELECT CAST($day AS INT), CAST(rate AS INT) FROM rates; " + summary;
    sql.onDay(4).assertRefused(file, "n/a");
    sql.run(MEND);
    sql.onDay(5).run(file);

    sql.onDay(4).assertRefused(file, "since an earlier try of this key failed");
    assertThat(sql.rows("SELECT n FROM monthly")).containsExactly("3");
    sql.onDay(4).replacingNewer().run(file);

    assertThat(sql.rows("SELECT n FROM monthly")).containsExactly("6");
  }

  @ParameterizedTest
  @CsvSource({"4, true", "5, false"})
  void aRetryOfASendThatWasOnlyDeniedKeepsNewerRows(int day, boolean isRefused) throws IOException {
    Analyst sql = withTables();
    String schema = sql.session().sql().schema();
    String token = cluster.nodes().addUser("cy_" + schema, false);
    String overwrite = "INSERT OVERWRITE t VALUES (%d, 5)".formatted(day);
    try (MayflyClient cy = MayflyClient.connect(cluster.nodes().profile().withToken(token))) {
      Analyst denied = new Analyst(new Statements(cy), sql.withKey(schema).session());
      denied.assertRefused(overwrite, "cy_");
      sql.run(NEWER + "; GRANT ALL PRIVILEGES ON SCHEMA %s TO cy_%1$s".formatted(schema));

      if (isRefused) {
        denied.assertRefused(overwrite, ".t has been written since");
      } else {
        denied.run(overwrite);
      }
    }

    assertThat(sql.rows("SELECT n FROM t")).contains("777").hasSize(isRefused ? 2 : 3);
  }

  @Test
  void anOverwriteThatIsMendedByAStatementBeforeItKeepsNewerRows() throws IOException {
    Analyst sql = withTables();
    String overwrite = "INSERT OVERWRITE t VALUES (4, 5, 6)";
    sql.withKey("moved").assertRefused(overwrite, "column");
    sql.run(NEWER);

    sql.withKey("moved")
        .assertRefused("ALTER TABLE t ADD COLUMN w INT; " + overwrite, ".t has been written since");
  }

  @Test
  void aBackfillLoadsItsDayAndRebuildsItsSummariesAfterALaterDay() throws IOException {
    Analyst sql = withTables();
    sql.run("CREATE TABLE sums (n BIGINT); CREATE TABLE copied (n BIGINT)");
    String rest =
        """
        ; INSERT OVERWRITE t SELECT * FROM u; DROP TABLE u;
        INSERT OVERWRITE sums SELECT sum(n) FROM t; CREATE OR REPLACE TABLE copied AS SELECT * FROM sums
        """;
    String stage = "CREATE OR REPLACE TABLE u AS ";
    sql.withKey("backfill/4").assertRefused(stage + ROWS + rest, "n/a");
    sql.withKey("backfill/5").run(stage + "SELECT 5 AS day, 50 AS n" + rest);
    sql.run(MEND);

    sql.withKey("backfill/4")
        .assertRefused(stage + ROWS + rest, ".copied has been created or replaced since");
    sql.withKey("backfill/4").replacingNewer().run(stage + ROWS + rest);

    assertThat(sql.rows("SELECT n FROM copied")).containsExactly("56");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryFillsAnEmptyPartitionAfterARollBackOrAnExpiry(boolean expires) throws IOException {
    Analyst sql = withTables();
    sql.run("DELETE FROM t; INSERT INTO t VALUES (3, 30)");
    String good =
        sql.rows("SELECT snapshot_id FROM \"t$snapshots\" ORDER BY committed_at").getLast();
    if (!expires) {
      sql.run(NEWER + "; ALTER TABLE t EXECUTE rollback_to_snapshot(" + good + ")");
    }
    failedAndMended(sql.withKey("empty" + expires), "INSERT OVERWRITE t ROWS");
    sql.run("INSERT INTO t VALUES (5, 50)");
    if (expires) {
      sql.run("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')");
    }

    sql.withKey("empty" + expires).run("INSERT OVERWRITE t " + ROWS);

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("30", "50", "6");
  }

  /** The statement has failed just after a roll-back, which has left the row of day 4. */
  private static Analyst failedAfterARollBack(String statement) throws IOException {
    Analyst sql = withTables();
    String good = sql.rows("SELECT snapshot_id FROM \"t$snapshots\"").getFirst();
    sql.run(NEWER + "; ALTER TABLE t EXECUTE rollback_to_snapshot(" + good + ")");
    failedAndMended(sql.withKey(sql.session().sql().schema()), statement);
    return sql;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT OVERWRITE t ROWS | INSERT INTO t VALUES (5, 50)",
        "DELETE FROM t WHERE day = 4; INSERT INTO t ROWS | INSERT INTO t VALUES (5, 50)",
        "CREATE OR REPLACE TABLE t AS ROWS | COMMENT ON TABLE t IS 'daily'"
      })
  void aRollBackBeforeTheFirstSendIsNoNewerWork(String statement, String other) throws IOException {
    Analyst sql = failedAfterARollBack(statement);
    sql.run(other);

    sql.withKey(sql.session().sql().schema()).run(statement.replace("ROWS", ROWS));

    assertThat(sql.rows("SELECT n FROM t WHERE day = 4")).containsExactly("6");
  }

  @Test
  void norDoesItHideNewerRows() throws IOException {
    Analyst sql = failedAfterARollBack("INSERT OVERWRITE t ROWS");
    sql.run(NEWER);

    sql.withKey(sql.session().sql().schema())
        .assertRefused("INSERT OVERWRITE t " + ROWS, ".t has been written since");
  }

  @Test
  void aRetriedOverwriteGoesOnBesideNewerRowsOfAnotherPartition() throws IOException {
    Analyst sql = withTables();
    failedAndMended(sql.withKey("beside"), "INSERT OVERWRITE t ROWS");
    sql.run("INSERT INTO t VALUES (5, 777)");

    sql.withKey("beside").run("INSERT OVERWRITE t " + ROWS);

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("6", "777");
  }

  @Test
  void aRetriedOverwriteFillsATableThatWasMadeAgainForIt() throws IOException {
    Analyst sql = withTables();
    failedAndMended(sql.withKey("again"), "INSERT OVERWRITE t ROWS");
    sql.run("CREATE OR REPLACE TABLE t (day INT, n BIGINT)");

    sql.withKey("again").run("INSERT OVERWRITE t " + ROWS);

    assertThat(sql.rows("SELECT n FROM t")).containsExactly("6");
  }

  @Test
  void aResumeThatIsRefusedWhileItsTableIsAwaySaysThatALaterOneMayCommit() throws Exception {
    Analyst sql = withTables();
    String job = failedAndMended(sql, "INSERT INTO t ROWS");
    sql.run("ALTER TABLE t RENAME TO away");

    Command.run(cluster.folder(), "resume", job)
        .assertFailedWith("later resume may still commit", "mayfly cancel " + job);
    sql.run("ALTER TABLE away RENAME TO t");
    Command.run(cluster.folder(), "resume", job).assertSucceeded();
    Command.run(cluster.folder(), "resume", job).assertSucceeded();

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "6");
  }

  @Test
  void aRefusedRetryStaysRefusedThoughTheFirstSendDidNotNameItsTable() throws Exception {
    Analyst sql = withTables();
    Analyst keyed = sql.withKey("stays");
    List<String> stored = cluster.keys("_mayfly/failed-sends/");
    keyed.assertRefused("CREATE OR REPLACE TABLE typo AS SELECT * FROM missing", "missing");
    Eventually.until(
        "the bucket has the send, for a log that is lost",
        () -> cluster.keys("_mayfly/failed-sends/").size() > stored.size());
    sql.run(NEWER);

    for (int send = 0; send < 3; send++) {
      keyed.assertRefused(
          "CREATE OR REPLACE TABLE t AS SELECT 5 AS n", ".t has been written since");
    }

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777");
  }

  @Test
  void aFileThatFailsInPlanningIsGuardedUnderEveryNameThatItWrites() throws Exception {
    Analyst sql = withTables();
    StringBuilder file = new StringBuilder();
    for (int view = 0; view < 6; view++) {
      sql.run("CREATE VIEW v%d AS SELECT 3 AS day".formatted(view));
      file.append("CREATE OR REPLACE VIEW v%d AS SELECT day FROM late;".formatted(view));
    }
    sql.withKey("views/undone").assertRefused(file.toString(), "late");
    sql.run("CREATE OR REPLACE VIEW v5 AS SELECT 5 AS day");
    sql.withKey("views/later").assertRefused(file.toString(), "late");
    sql.run("CREATE TABLE late AS SELECT 4 AS day");

    sql.withKey("views/undone").assertRefused(file.toString(), ".v5 has been created or replaced");
    assertThat(sql.rows("SELECT day FROM v5")).containsExactly("5");
    sql.withKey("views/later").run(file.toString());
    assertThat(sql.rows("SELECT day FROM v5")).containsExactly("4");
  }

  @Test
  void aRetryDoesNotDropAColumnThatOthersHaveWrittenSince() throws IOException {
    Analyst sql = withTables();
    Analyst keyed = sql.withKey("column");
    String file = "INSERT INTO uses SELECT * FROM late; ALTER TABLE t DROP COLUMN n";
    keyed.assertRefused(file, "late");
    sql.run("CREATE TABLE late AS SELECT 2 AS v");
    sql.run(NEWER);

    keyed.assertRefused(file, ".t has been written since");

    assertThat(sql.rows("SELECT n FROM t")).containsExactlyInAnyOrder("0", "777");
  }
}
