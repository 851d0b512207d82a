package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.PreparedResume;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.StatementFailedException;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy.Fate;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A keyed file, or BEGIN and COMMIT, reads its own writes and commits them once. */
class TransactionsTest {
  /** Each day adds its rows, and then a summary of all days. */
  private static final String NIGHT =
      """
      INSERT INTO stage SELECT CAST($day AS INT);
      INSERT INTO facts SELECT * FROM stage;
      DELETE FROM stage;
      INSERT INTO history SELECT CAST($day AS INT), count(*) FROM facts;
      INSERT OVERWRITE total SELECT count(*) FROM facts
      """;

  private static final AtomicInteger SCHEMAS = new AtomicInteger();

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  private static Analyst withTables() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "s" + SCHEMAS.incrementAndGet());
    sql.run(
        """
        BEGIN;
        CREATE TABLE stage (day INT);
        CREATE TABLE facts (day INT) WITH (partitioning = ARRAY['day']);
        CREATE TABLE history (day INT, days BIGINT);
        CREATE TABLE total (days BIGINT);
        COMMIT
        """);
    return sql;
  }

  private static List<String> snapshots(Analyst sql, String table) throws IOException {
    return sql.rows(
        "SELECT operation FROM \"%s$snapshots\" ORDER BY committed_at".formatted(table));
  }

  @Test
  void daysThatOverlapTakeEffectInSomeOrder() throws Exception {
    Analyst sql = withTables();

    try (ExecutorService days = Executors.newCachedThreadPool()) {
      List<Callable<Outcome.Finished>> nights =
          IntStream.rangeClosed(1, 4)
              .<Callable<Outcome.Finished>>mapToObj(day -> () -> sql.onDay(day).run(NIGHT))
              .toList();
      for (Future<Outcome.Finished> night : days.invokeAll(nights)) {
        assertThat(night.get().repeat()).isFalse();
      }
    }

    assertThat(sql.rows("SELECT * FROM facts")).containsExactlyInAnyOrder("1", "2", "3", "4");
    assertThat(sql.rows("SELECT days FROM history")).containsExactlyInAnyOrder("1", "2", "3", "4");
    assertThat(sql.rows("SELECT * FROM total")).containsExactly("4");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aDayThatIsOvertakenInAnyPhaseFollowsTheOther(int phase) throws IOException {
    Analyst sql = withTables();

    try (Proxied slow = Proxied.to(cluster).overtakenInPhase(phase, sql.onDay(5), NIGHT)) {
      slow.as(sql).onDay(4).run(NIGHT);
    }

    assertThat(sql.rows("SELECT * FROM history")).containsExactlyInAnyOrder("5 1", "4 2");
    assertThat(sql.rows("SELECT * FROM total")).containsExactly("2");
  }

  @Test
  void aDayThatFailsAtItsEndIsAbsentAndItsKeyCanStillLoadIt() throws IOException {
    Analyst sql = withTables();
    String file = NIGHT + " WHERE day NOT IN (SELECT CAST(day AS INT) FROM gate)";
    sql.run("CREATE TABLE gate AS SELECT 'n/a' AS day");

    sql.onDay(4).assertRefused(file, "n/a");
    assertThat(
            sql.rows(
                "SELECT day FROM facts UNION ALL SELECT day FROM stage UNION ALL SELECT day FROM"
                    + " history"))
        .isEmpty();
    sql.run("UPDATE gate SET day = '0'");
    sql.onDay(5).run(file);
    sql.onDay(4).assertRefused(file, ".total has been written since");
    sql.onDay(4).replacingNewer().run(file);

    assertThat(sql.onDay(4).run(file).repeat()).isTrue();
    assertThat(sql.rows("SELECT * FROM history")).containsExactlyInAnyOrder("5 1", "4 2");
    assertThat(sql.rows("SELECT * FROM total")).containsExactly("2");
  }

  @Test
  void eachTableGetsOneSnapshotAndPrivateFilesGo() throws Exception {
    Analyst sql = withTables();

    String job =
        sql.onDay(4)
            .run(NIGHT + "; UPDATE facts SET day = day + 1; UPDATE facts SET day = day * 2")
            .job();

    assertThat(sql.rows("SELECT * FROM facts")).containsExactly("10");
    assertThat(snapshots(sql, "facts")).containsExactly("append");
    assertThat(snapshots(sql, "stage")).isEmpty();
    // One for each of facts, history and total.
    Eventually.until(
        "its private files have gone",
        () -> cluster.keys(Layout.jobFolder(job)),
        keys ->
            keys.stream().filter(key -> key.endsWith(".parquet")).count() == 3
                && keys.stream().noneMatch(key -> key.endsWith(".heads")));
    assertThat(sql.rows("SELECT day FROM facts UNION ALL SELECT days FROM total WHERE days > 0"))
        .containsExactlyInAnyOrder("10", "1");
  }

  @Test
  void nobodyElseSeesItsStepsAndASendTakesOverFromOneThatHasGone() throws Exception {
    Analyst sql = withTables();
    String left =
        Proxied.leftAfterAPhase(cluster, sql.onDay(4), "CREATE TABLE made (n INT); " + NIGHT);
    awaitItsSender(left);
    assertThat(sql.rows("SELECT * FROM stage")).isEmpty();
    assertThat(sql.rows("SHOW TABLES")).doesNotContain("made");

    Outcome.Finished done = sql.onDay(4).run("CREATE TABLE made (n INT); " + NIGHT);

    assertThat(done.repeat()).isFalse();
    assertThat(cluster.client().api().status(left).failure().message()).contains("has gone");
    assertThat(done.job()).startsWith(left);
    assertThat(sql.rows("SELECT * FROM history")).containsExactly("4 1");
  }

  @Test
  void aResumeRunsTheWholeFileAndReusesItsTasks() throws IOException {
    Analyst sql = withTables();
    sql.run("CREATE TABLE gate AS SELECT 'n/a' AS day");
    String file = NIGHT + " WHERE day NOT IN (SELECT CAST(day AS INT) FROM gate)";
    JobStatus failed =
        catchThrowableOfType(StatementFailedException.class, () -> sql.onDay(4).run(file)).job();
    sql.run("UPDATE gate SET day = '0'");

    JobStatus heir = PreparedResume.of(cluster.client(), failed.id()).run();

    assertThat(heir.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(heir.counts().grants()).isLessThan(failed.counts().grants());
    assertThat(sql.onDay(4).run(file).job()).isEqualTo(heir.id());
    assertThat(sql.rows("SELECT * FROM history")).containsExactly("4 1");
    assertThat(sql.rows("SELECT * FROM facts WHERE day > 0")).containsExactly("4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO facts VALUES 9 | 1",
        "INSERT INTO facts SELECT 9 FROM other | 1",
        "INSERT INTO facts SELECT 9 + count(*) FROM total | 2",
        "BEGIN; INSERT INTO facts VALUES 9; INSERT INTO history VALUES (9, 0); COMMIT | 2"
      })
  void aLoadIsNoConflictUnlessItUsesTheFilesTables(String rival, String days) throws IOException {
    Analyst sql = withTables();
    sql.run("CREATE TABLE other AS SELECT 1 AS n");

    try (Proxied slow = Proxied.to(cluster).overtakenInPhase(1, sql, rival)) {
      slow.as(sql).onDay(4).run(NIGHT);
    }

    assertThat(sql.rows("SELECT * FROM facts")).containsExactlyInAnyOrder("4", "9");
    assertThat(sql.rows("SELECT * FROM total")).containsExactly(days);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM facts WHERE day = 1 | INSERT INTO facts VALUES 1 | 2 2 | 1",
        "DELETE FROM facts WHERE day = 1 | INSERT INTO facts VALUES 3 | 2 2 3 | 0",
        "INSERT OVERWRITE facts VALUES 1 | INSERT INTO facts VALUES 1 | 1 2 2 | 1",
        "INSERT OVERWRITE facts VALUES 1 | INSERT INTO facts VALUES 3 | 1 2 2 3 | 0",
        "UPDATE facts SET day = 7 WHERE day = 2 | ALTER TABLE facts EXECUTE optimize | 1 7 7 | 0",
        "ALTER TABLE facts ADD COLUMN n INT; INSERT INTO facts VALUES (1, 1) | INSERT INTO facts"
            + " VALUES 3 | 1 1 2 2 3 | 0",
        "ALTER TABLE facts ADD COLUMN n INT; INSERT INTO facts VALUES (1, 1) | ALTER TABLE facts"
            + " ADD COLUMN m INT | 1 1 2 2 | 1"
      })
  void anEarlierPhaseConflictsOnlyWithWhatItTouched(
      String first, String rival, String days, int conflicts) throws IOException {
    Analyst sql = withTables();
    sql.run("INSERT INTO facts VALUES 1, 2; INSERT INTO facts VALUES 2");
    String file =
        first.replace("facts VALUES (", "facts (day, n) VALUES (")
            + "; INSERT INTO stage VALUES 1; INSERT INTO total SELECT count(*) FROM stage";
    long before = conflictsSoFar();

    try (Proxied slow = Proxied.to(cluster).overtakenInPhase(1, sql, rival)) {
      slow.as(sql).onDay(4).run(file);
    }

    assertThat(sql.rows("SELECT day FROM facts WHERE day > 0"))
        .containsExactlyInAnyOrder(days.split(" "));
    assertThat(conflictsSoFar() - before).isEqualTo(conflicts);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE facts VALUES 5",
        "BEGIN; TRUNCATE TABLE facts; INSERT INTO facts VALUES 5; COMMIT"
      })
  void anOverwriteOfNoRowsIsNoLoad(String rival) throws IOException {
    Analyst sql = withTables();

    try (Proxied slow = Proxied.to(cluster).overtakenInPhase(1, sql, rival)) {
      slow.as(sql)
          .onDay(5)
          .run(
              "CREATE TEMPORARY TABLE x AS SELECT 5 AS day;"
                  + " INSERT INTO facts SELECT * FROM x WHERE day NOT IN (SELECT day FROM facts);"
                  + " INSERT OVERWRITE total SELECT count(*) FROM facts");
    }

    assertThat(sql.rows("SELECT * FROM facts, total")).containsExactly("5 1");
  }

  private static long conflictsSoFar() throws IOException {
    return cluster.client().api().jobs().stream().filter(JobStatus::needsANewPlan).count();
  }

  @Test
  void allStepsReadOtherTablesAsOfOnePlace() throws IOException {
    Analyst sql = withTables();
    sql.run("CREATE TABLE rate AS SELECT 1 AS n");

    try (Proxied slow =
        Proxied.to(cluster)
            .overtakenInPhase(1, sql, "CREATE OR REPLACE TABLE rate AS SELECT 2 AS n")) {
      slow.as(sql)
          .run(
              "BEGIN; INSERT INTO stage SELECT * FROM rate; INSERT INTO facts SELECT * FROM stage;"
                  + " INSERT INTO history SELECT day, n FROM facts, rate; COMMIT");
    }

    assertThat(sql.rows("SELECT * FROM history")).containsExactly("1 1");
  }

  @Test
  void aLaterStepDoesNotSeeFilesThatHaveArrivedSinceAnEarlierOneReadThemAll() throws IOException {
    Analyst sql = withTables();

    readTwiceWhileFilesArrive(sql, "whole", "", "e");

    assertThat(sql.rows("SELECT * FROM facts ORDER BY day")).containsExactly("1", "2");
    assertThat(sql.rows("SELECT * FROM stage ORDER BY day")).containsExactly("1", "2");
  }

  @Test
  void itFailsIfTheEarlierOneReadOnlySomeFoldersAndThoseHaveChanged() throws IOException {
    Analyst sql = withTables();

    assertThatThrownBy(() -> readTwiceWhileFilesArrive(sql, "some", "WHERE part = 'a'", "e"))
        .hasMessageContaining("the files at 'some/' have changed");

    assertThat(sql.rows("SELECT * FROM facts UNION ALL SELECT * FROM stage")).isEmpty();
  }

  @Test
  void itFailsIfTheEarlierOneNamedThemByAnotherLocation() throws IOException {
    Analyst sql = withTables();
    assertThatThrownBy(() -> readTwiceWhileFilesArrive(sql, "twice", "", "globbed"))
        .hasMessageContaining("the files at 'twice/*/*.csv' have changed");

    assertThat(sql.rows("SELECT * FROM facts UNION ALL SELECT * FROM stage")).isEmpty();
  }

  @Test
  void newFilesThatOnlyTheEarlierOneCouldHaveReadDoNoHarm() throws IOException {
    Analyst sql = withTables();
    cluster.store().put("apart-too/1.csv", "day\n7\n".getBytes(StandardCharsets.UTF_8));
    readTwiceWhileFilesArrive(sql, "apart", "", "other");

    assertThat(sql.rows("SELECT * FROM facts UNION ALL SELECT * FROM stage"))
        .containsExactlyInAnyOrder("1", "2", "7");
  }

  private static void readTwiceWhileFilesArrive(
      Analyst sql, String location, String firstFilter, String second) throws IOException {
    storeInBothParts(location, 1);
    AtomicInteger plans = new AtomicInteger();
    try (Proxied client = Proxied.to(cluster)) {
      client
          .proxy()
          .follow(
              request -> {
                if (request.matches(Proxied.PLAN) && plans.getAndIncrement() == 0) {
                  storeInBothParts(location, 3);
                }
                return Fate.PASS;
              });
      client
          .as(sql)
          .onDay(4)
          .run(
              """
              CREATE EXTERNAL TABLE e (day INT, part VARCHAR) LOCATION '%1$s/';
              CREATE EXTERNAL TABLE globbed (day INT) LOCATION '%1$s/*/*.csv';
              CREATE EXTERNAL TABLE other (day INT) LOCATION '%1$s-too/';
              INSERT INTO facts SELECT day FROM e %2$s;
              INSERT INTO total SELECT count(*) FROM facts;
              INSERT INTO stage SELECT day FROM %3$s
              """
                  .formatted(location, firstFilter, second));
    }
    assertThat(plans).as("the files arrived between phases").hasValueGreaterThan(1);
  }

  private static void storeInBothParts(String location, int firstDay) throws IOException {
    int day = firstDay;
    for (String part : List.of("a", "b")) {
      byte[] rows = ("day\n" + day + "\n").getBytes(StandardCharsets.UTF_8);
      cluster.store().put("%s/part=%s/%d.csv".formatted(location, part, day++), rows);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "COMMENT ON TABLE facts IS 'loaded' | parquet | false",
        "COMMENT ON TABLE facts IS 'loaded' | avro | false",
        "INSERT INTO total SELECT sum(day) FROM facts | parquet | false",
        "INSERT INTO total SELECT sum(day) FROM facts | parquet | true",
        "INSERT INTO total SELECT sum(day) FROM facts | avro | false",
        "INSERT INTO total SELECT sum(day) FROM facts | avro | true",
        "INSERT INTO total SELECT sum(day) FROM facts | heads | false",
        "INSERT INTO total SELECT sum(day) FROM facts | heads | true"
      })
  void aPrivateObjectThatStorageLosesCostsOnlyAnotherTry(String next, String kind, boolean rots)
      throws Exception {
    Analyst sql = withTables();
    List<String> lost = new CopyOnWriteArrayList<>();
    try (Proxied client = Proxied.to(cluster)) {
      var _ =
          client
              .proxy()
              .once(
                  "GET /v1/jobs/.*/phase.*",
                  request -> {
                    String job = request.split("/", -1)[3];
                    awaitItsSender(job);
                    cluster.keys(Layout.jobFolder(job)).stream()
                        .filter(key -> key.endsWith(kind))
                        .forEach(lost::add);
                    for (String key : lost) {
                      if (rots) {
                        cluster.rot(key);
                      } else {
                        cluster.store().delete(List.of(key));
                      }
                    }
                    return Fate.PASS;
                  });
      client.as(sql).onDay(4).run("INSERT INTO facts VALUES 4; " + next);
    }

    assertThat(lost).isNotEmpty();
    assertThat(sql.rows("SELECT * FROM facts WHERE day % 2 = 0")).containsExactly("4");
    assertThat(sql.rows("SELECT * FROM total WHERE days % 2 = 0"))
        .isEqualTo(next.startsWith("INSERT") ? List.of("4") : List.of());
  }

  private static void awaitItsSender(String job) throws Exception {
    Eventually.until(
        "it waits for its sender",
        () -> String.valueOf(cluster.client().api().status(job).waitingFor()),
        why -> why.contains("next statements"));
  }

  @Test
  void aWrongValueInAPrivateFileIsNoLoss() throws IOException {
    Analyst sql = withTables();
    long before = conflictsSoFar();

    sql.onDay(4)
        .assertRefused(
            "CREATE TEMP TABLE t AS SELECT 'n/a' AS day; INSERT INTO facts SELECT CAST(day AS INT)"
                + " FROM t",
            "n/a");

    assertThat(conflictsSoFar()).isEqualTo(before);
  }

  @Test
  void aRoleThatAFileCreatesAndDropsLeavesNoGrant() throws IOException {
    Analyst sql = withTables();

    sql.onDay(4)
        .run(
            "CREATE ROLE passing; GRANT SELECT ON facts TO ROLE passing; GRANT passing TO cy;"
                + " CREATE TABLE t (n INT); GRANT SELECT ON t TO ROLE passing; DROP ROLE passing");

    assertThat(sql.rows("SELECT grantee FROM information_schema.table_privileges"))
        .doesNotContain("passing");
    sql.onDay(5)
        .run(
            "CREATE ROLE passing; GRANT SELECT ON t TO ROLE passing; DROP ROLE passing; CREATE ROLE"
                + " passing; GRANT INSERT ON t TO ROLE passing");
    assertThat(
            sql.rows(
                "SELECT privilege_type FROM information_schema.table_privileges WHERE grantee ="
                    + " 'passing'"))
        .containsExactly("INSERT");
  }

  @Test
  void aRollBackUndoesOnlyItsOwnSteps() throws IOException {
    Analyst sql = withTables();
    String undone =
        "BEGIN; INSERT INTO facts VALUES 2; DELETE FROM facts WHERE day = 1; DROP TABLE total;"
            + " ROLLBACK";

    sql.onDay(4)
        .run(
            "INSERT INTO facts VALUES 1; "
                + undone
                + "; INSERT INTO total SELECT sum(day) FROM facts");
    assertThat(sql.run(undone).type()).isEqualTo("ROLLBACK");

    assertThat(sql.rows("SELECT * FROM facts UNION ALL SELECT * FROM total"))
        .containsExactly("1", "1");
    sql.assertRefused(
        "BEGIN; INSERT INTO facts SELECT CAST('x' || 'y' AS INT) FROM total; ROLLBACK", "xy");
  }

  @Test
  void aTemporaryTableHidesAStoredOneAndEndsWithItsTransaction() throws IOException {
    Analyst sql = withTables();
    String schema = sql.session().sql().schema();
    sql.run("INSERT INTO stage VALUES 1");
    Analyst noSchema = new Analyst(sql.statements(), Session.DEFAULT);

    noSchema.run(
        """
        BEGIN;
        CREATE TEMPORARY TABLE stage AS SELECT day + 1 AS day FROM S.stage;
        UPDATE stage SET day = stage.day * 10;
        MERGE INTO stage s USING S.stage o ON s.day = o.day WHEN NOT MATCHED THEN INSERT VALUES (o.day);
        INSERT INTO S.facts SELECT * FROM stage;
        COMMIT
        """
            .replace("S.", schema + "."));

    assertThat(sql.rows("SELECT * FROM facts")).containsExactlyInAnyOrder("20", "1");
    assertThat(sql.rows("SELECT * FROM stage")).containsExactly("1");
    assertThat(sql.rows("SHOW SCHEMAS")).noneMatch(name -> name.contains("temporary"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT * FROM t | lasts only as long as a transaction",
        "DESCRIBE t | lasts only as long as a transaction",
        "ALTER TABLE t EXECUTE optimize | lasts only as long as a transaction",
        "CREATE MATERIALIZED VIEW v AS SELECT * FROM t | lasts only as long as a transaction",
        "CREATE VIEW v AS SELECT * FROM t | would outlive",
        "ALTER TABLE t RENAME TO u | be renamed",
        "CREATE OR REPLACE TABLE t AS SELECT * FROM t | Write TEMPORARY"
      })
  void nothingThatOutlivesATemporaryTableMayNameIt(String last, String refusal) throws IOException {
    Analyst sql = withTables();

    assertThatThrownBy(
            () ->
                sql.onDay(4)
                    .run(
                        "INSERT INTO facts VALUES 1; CREATE TEMP TABLE t AS SELECT 1 AS n; "
                            + last))
        .hasMessageContaining(refusal);

    sql.assertRefused(
        "INSERT INTO facts VALUES 1; CREATE TEMP TABLE t (n INT)", "this statement is not in that");
    sql.assertRefused(
        "BEGIN; INSERT INTO facts VALUES 1; CREATE TEMP TABLE t (n INT); COMMIT; BEGIN; DROP TABLE"
            + " IF EXISTS t; COMMIT",
        "this statement is not in that");
    assertThat(sql.rows("SELECT * FROM facts")).isEmpty();
  }

  @Test
  void upkeepFollowsTheCommitAndARepeatRunsWhatHasFailed() throws Exception {
    Analyst sql = withTables();
    Object[] night = {
      "sql",
      NIGHT + "; REFRESH MATERIALIZED VIEW v",
      "--param=day=4",
      "--key=upkeep",
      "--schema=" + sql.session().sql().schema()
    };

    Command.run(cluster.folder(), night)
        .assertFailedWith("does not exist", "earlier changes have committed");
    sql.run("CREATE MATERIALIZED VIEW v AS SELECT * FROM facts; INSERT INTO facts VALUES 5");
    Command.run(cluster.folder(), night).assertSucceeded();

    assertThat(sql.rows("SELECT * FROM v")).containsExactlyInAnyOrder("4", "5");
  }

  @Test
  void aFileWhoseStepsSpentKeysOfTheirOwnIsARepeatOnlyIfAllDid() throws IOException {
    Analyst sql = withTables();
    List<String> steps =
        List.of(
            "CREATE TABLE scratch AS SELECT 4 AS day",
            "INSERT INTO facts SELECT * FROM scratch",
            "DROP TABLE scratch",
            "INSERT INTO total VALUES 1");
    String file = String.join(";\n", steps);
    sql.withKey("old").run(steps.get(0));
    sql.withKey("old#2").run(steps.get(1));

    sql.withKey("old").assertRefused(file, "line 3", "missing: 3, 4");
    sql.withKey("old#3").run(steps.get(2));
    String last = sql.withKey("old#4").run(steps.get(3)).job();

    assertThat(sql.withKey("old").run(file))
        .isEqualTo(new Outcome.Finished("COMMIT", 1L, last, true));
    assertThat(sql.rows("SELECT * FROM facts")).containsExactly("4");
    sql.withKey("old").assertRefused(file.replace("4 AS day", "5 AS day"), "another statement");
    sql.run("DROP TABLE facts");
    sql.withKey("old").assertRefused(file, "dropped or replaced");
  }

  @Test
  void rightsAreJudgedOnEveryStepAndGrantsOnNewEntriesCount() throws IOException {
    Analyst sql = withTables();
    String schema = sql.session().sql().schema();
    String token = cluster.nodes().addUser("bo", false);
    sql.run(
        "CREATE SCHEMA own AUTHORIZATION bo; INSERT INTO facts VALUES 1; CREATE VIEW seen AS SELECT"
            + " * FROM facts; GRANT SELECT ON seen TO bo");

    try (MayflyClient client = MayflyClient.connect(cluster.nodes().profile().withToken(token))) {
      Analyst bo = new Analyst(new Statements(client), Session.DEFAULT.inSchema("own"));
      String copy =
          "BEGIN; CREATE VIEW v AS SELECT * FROM S.seen; CREATE TABLE t AS SELECT * FROM v; UPDATE"
              + " t SET day = 2; %s; COMMIT";
      for (String denied :
          List.of(
              "INSERT INTO t SELECT * FROM S.facts",
              "INSERT INTO S.stage SELECT * FROM t; DELETE FROM S.stage",
              "ALTER TABLE t RENAME TO S.t",
              "ALTER VIEW v SET AUTHORIZATION cy")) {
        bo.assertRefused(copy.formatted(denied).replace("S.", schema + "."), "bo ");
      }
      assertThat(bo.rows("SHOW TABLES")).isEmpty();
      bo.run(copy.formatted("ALTER TABLE t RENAME TO u").replace("S.", schema + "."));
      sql.onDay(4)
          .run(
              "CREATE TABLE fresh AS SELECT * FROM own.u; GRANT SELECT ON fresh TO bo; ALTER TABLE"
                  + " fresh RENAME TO shown");

      assertThat(bo.rows("SELECT * FROM %s.shown".formatted(schema))).containsExactly("2");
    }
  }

  @Test
  void aStatementOfEachPhaseHasTheWholeLimitOnBadRecords() throws IOException {
    Analyst sql = withTables();
    cluster.store().put("days/a.csv", "day\n4\nbad\n".getBytes(StandardCharsets.UTF_8));

    Outcome.Finished done =
        sql.onDay(4)
            .run(
                """
                CREATE EXTERNAL TABLE days (day INT) LOCATION 'days/' OPTIONS (max_bad_records 1);
                INSERT INTO stage SELECT * FROM days;
                INSERT INTO facts SELECT day FROM days JOIN stage USING (day)
                """);

    assertThat(sql.statements().badRecordsOf(done)).isEqualTo(2);
    assertThat(sql.rows("SELECT * FROM facts")).containsExactly("4");
  }

  @Test
  void noStepLearnsOfASnapshotThatWillNeverExist() throws IOException {
    Analyst sql = withTables();
    String noting = "INSERT INTO total SELECT snapshot_id FROM \"facts$snapshots\"";

    sql.onDay(4).assertRefused("INSERT INTO facts VALUES 4; " + noting, "only as it commits");
    sql.onDay(4).run(noting + "; INSERT INTO facts VALUES 4");

    assertThat(sql.rows("SELECT day FROM facts UNION ALL SELECT * FROM total"))
        .containsExactly("4");
  }
}
