package dev.mayfly.system.statements;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.EarlierTry;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.StatementDriver;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Materialized views on a cluster whose workers are killed, duplicated, cut off and frozen. */
class MaterializedViewsTest {
  private static final String QUERY =
      """
      SELECT account, day, count(*) AS clicks, sum(bytes * rate) AS cost
      FROM clicks JOIN billing USING (account)
      WHERE day > current_date - INTERVAL '3' DAY GROUP BY account, day\
      """;
  private static final String CREATE = "CREATE MATERIALIZED VIEW usage AS " + QUERY;
  private static final String REFRESH = "REFRESH MATERIALIZED VIEW usage";

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster =
        TestCluster.start(
            folder, spec -> spec.faults("20%").platformOption("fault-duration", "2s-5s").seed(1));
  }

  /** On the third of three days. */
  private static Analyst withTables(String schema) throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, schema);
    addDay(sql, 1);
    addDay(sql, 2);
    sql.run(
        "CREATE EXTERNAL TABLE %s.clicks (account BIGINT, bytes BIGINT, day DATE) LOCATION '%s/'"
            .formatted(schema, schema));
    sql.run("CREATE TABLE billing AS SELECT * FROM (VALUES (1, 0.5), (2, 1.5)) t (account, rate)");
    return addDay(sql, 3);
  }

  /** Returns the analyst on that day. */
  private static Analyst addDay(Analyst sql, int day) throws IOException {
    LocalDate date = LocalDate.of(2027, 1, day);
    String rows = "account,bytes\n" + ("1," + day + "\n2,7\n3,1\n").repeat(2_000);
    cluster
        .store()
        .put(sql.session().sql().schema() + "/day=" + date + "/a.csv", rows.getBytes(UTF_8));
    return new Analyst(
        sql.statements(), sql.session().at(date.atStartOfDay(ZoneOffset.UTC).toInstant()));
  }

  private static void assertFresh(Analyst sql) throws IOException {
    assertThat(sql.rows("SELECT * FROM usage"))
        .hasSize(6)
        .containsExactlyInAnyOrderElementsOf(sql.rows(QUERY));
  }

  private static String stagesOf(String job) throws IOException {
    return cluster.client().api().status(job).stages().stream()
        .map(JobStatus.Stage::name)
        .toList()
        .toString();
  }

  private static List<String> partsOf(String job) throws IOException {
    return cluster.keys(Layout.jobFolder(job)).stream()
        .filter(key -> key.endsWith(".cut0.part"))
        .toList();
  }

  @Test
  void theNextNightReadsOnlyTheNewDayAndErasesWhatTheLastOneStored() throws Exception {
    Analyst sql = withTables("nights");
    Outcome.Finished first = sql.run(CREATE);
    assertThat(first.rows()).isEqualTo(6);
    assertThat(stagesOf(sql.run(REFRESH).job())).isEqualTo("[change the catalog]");

    sql = addDay(sql, 4);
    sql.run("UPDATE billing SET rate = rate + 1");
    assertThat(sql.rows("EXPLAIN " + REFRESH).getFirst())
        .isEqualTo("nights/ 2 1 1 24014 2 of 3 parts reused (1 new, 0 changed, 1 gone)");
    var started =
        (Outcome.Change)
            sql.statements()
                .prepare(REFRESH, sql.withKey("fourth").session())
                .asChange()
                .start(EarlierTry.NONE, plain -> plain.named("refresh"), _ -> {});
    cluster.platform().inject(Injection.all(FaultKind.KILL));
    cluster.crashAndRestart(TestCluster.SCHEDULER);
    JobStatus second = cluster.client().await(started.job().id());
    assertThat(second.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(stagesOf(second.id())).contains("2 of 3 parts reused");
    assertFresh(sql);
    awaitErased(first.job());

    sql = addDay(sql, 5);
    assertThat(sql.withKey("fourth").run(REFRESH).repeat()).isTrue();
    String third = sql.run(REFRESH).job();
    assertThat(stagesOf(third)).contains("2 of 3 parts reused");
    assertFresh(sql);
    sql.run("DROP MATERIALIZED VIEW usage");
    awaitErased(third);
  }

  private static void awaitErased(String job) throws Exception {
    Eventually.until(
        "the job's rows are deleted",
        () ->
            cluster.keys(Layout.jobFolder(job)).stream()
                .noneMatch(key -> key.matches(".*\\.(part|parquet|avro)")));
  }

  @Test
  void lostAndDamagedPartsAreComputedAgain() throws IOException {
    Analyst sql = withTables("losses");
    cluster.store().delete(partsOf(sql.run(CREATE).job()));
    sql = addDay(sql, 4);
    String second = sql.run(REFRESH).job();
    assertThat(stagesOf(second))
        .contains("0 of 3 parts reused, since the stored ones are lost or damaged");

    for (String key : partsOf(second)) {
      cluster.rot(key);
    }
    sql = addDay(sql, 5);
    assertThat(stagesOf(sql.run(REFRESH).job())).contains("0 of 3 parts reused");
    assertFresh(sql);
  }

  @Test
  void whoeverWaitsForADetachedRefreshGetsItPastADamagedPart() throws IOException {
    Analyst sql = withTables("detached");
    for (String key : partsOf(sql.run(CREATE).job())) {
      cluster.rot(key);
    }
    sql = addDay(sql, 4);
    var started =
        (Outcome.Change)
            sql.statements()
                .prepare(REFRESH, sql.session())
                .asChange()
                .start(EarlierTry.NONE, plain -> plain, _ -> {});
    assertThat(cluster.client().await(started.job().id()).metADamagedPart()).isTrue();

    JobStatus ended = new StatementDriver(cluster.client()).finish(started.job().id());

    assertThat(ended.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(ended.id()).isNotEqualTo(started.job().id());
  }

  @Test
  void itIsNeitherATableNorAView() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "kinds");
    sql.run("CREATE TABLE t AS SELECT 1 AS a, 2 AS b");
    sql.run(
        "CREATE MATERIALIZED VIEW m COMMENT 'sums' WITH (partitioning = ARRAY['a']) AS SELECT a,"
            + " max(b) AS b FROM t GROUP BY a");
    assertThat(sql.run("CREATE MATERIALIZED VIEW IF NOT EXISTS m AS SELECT 1 AS c").job()).isNull();
    for (String wrong :
        List.of(
            "DROP TABLE m",
            "DROP VIEW m",
            "DELETE FROM m",
            "INSERT INTO m VALUES (1, 1)",
            "ALTER TABLE m ADD COLUMN c INT",
            "CREATE OR REPLACE TABLE m (a INT)")) {
      sql.assertRefused(wrong, "is a materialized view");
    }
    sql.assertRefused("REFRESH MATERIALIZED VIEW t", "is a table");
    sql.assertRefused(
        "CREATE MATERIALIZED VIEW i AS SELECT * FROM information_schema.views", "who asks");
    sql.assertRefused(
        "CREATE OR REPLACE MATERIALIZED VIEW m AS SELECT * FROM m", "would read itself");
    assertThat(sql.rows("SHOW TABLES")).containsExactly("m", "t");
    sql.run("COMMENT ON COLUMN m.b IS 'most'");
    assertThat(sql.rows("DESCRIBE m")).containsExactly("a integer", "b integer  most");

    String text = sql.rows("SHOW CREATE MATERIALIZED VIEW m").getFirst();
    assertThat(text).contains("COMMENT 'sums'", "partitioning = ARRAY['a']").endsWith("GROUP BY a");
    sql.run(text.replace("CREATE", "CREATE OR REPLACE"));
    sql.run("ALTER MATERIALIZED VIEW m RENAME TO n");
    sql.run("INSERT INTO t VALUES (1, 5)");
    assertThat(stagesOf(sql.run("REFRESH MATERIALIZED VIEW n").job()))
        .contains("1 of 2 parts reused");
    sql.run("ALTER TABLE t ALTER COLUMN b SET DATA TYPE BIGINT");
    sql.assertRefused("REFRESH MATERIALIZED VIEW n", "no longer gives the columns");
    assertThat(sql.rows("SELECT * FROM n")).containsExactly("1 5");
  }

  @Test
  void aReaderMayNeitherRefreshItNorAskAboutItsTables() throws IOException {
    Analyst owner = withTables("rights");
    owner.run(CREATE);
    try (MayflyClient client =
        MayflyClient.connect(
            cluster.nodes().profile().withToken(cluster.nodes().addUser("ana", false)))) {
      Analyst ana = new Analyst(new Statements(client), owner.session());
      ana.assertRefused("SELECT * FROM usage", "ana");
      owner.run("GRANT SELECT ON usage TO ana");
      assertThat(ana.rows("SELECT * FROM usage")).hasSize(6);
      ana.assertRefused("EXPLAIN " + REFRESH, "ana");
      owner.run("GRANT SELECT ON SCHEMA rights TO ana");
      ana.assertRefused(REFRESH, "ana");

      owner.run("CREATE VIEW days AS SELECT day FROM clicks");
      owner.run("CREATE SCHEMA hers AUTHORIZATION ana");
      ana.run("CREATE MATERIALIZED VIEW hers.m AS SELECT max(day) AS latest FROM days");
      ana.assertRefused("EXPLAIN REFRESH MATERIALIZED VIEW hers.m", "behind a view");
    }
  }
}
