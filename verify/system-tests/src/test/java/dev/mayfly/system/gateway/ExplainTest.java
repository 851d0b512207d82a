package dev.mayfly.system.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** EXPLAIN tells of a statement without running it, and of nothing that its user may not read. */
class ExplainTest {
  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Analyst admin;
  private static Analyst ana;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(folder, spec -> spec.gateways(1));
    admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
    ana = Analyst.untrusted(cluster, "ana");
    cluster.store().put("in/day=1/a.csv", "n\n1\n2\n".getBytes(UTF_8));
    cluster.store().put("in/day=2/a.csv", "n\n3\n".getBytes(UTF_8));
    admin.run(
        "CREATE SCHEMA web",
        "CREATE EXTERNAL TABLE web.raw (n INT, day INT) LOCATION 'in/'",
        "CREATE TABLE web.t (n INT, day INT)",
        "CREATE TABLE web.secret AS SELECT 1 AS n",
        "CREATE VIEW web.shown AS SELECT n FROM web.secret",
        "CREATE VIEW web.nested AS SELECT n FROM web.shown",
        "GRANT SELECT ON web.raw TO ana",
        "GRANT SELECT ON web.shown TO ana",
        "GRANT SELECT ON web.nested TO ana");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  private static String text(Analyst user, String sql) throws Exception {
    return String.join("\n", user.query(sql));
  }

  @Test
  void aQueryShowsItsStagesAndOnlyTheFilesThatItNeeds() throws Exception {
    assertThat(text(ana, "EXPLAIN SELECT n, count(*) FROM web.raw WHERE day = 1 GROUP BY n"))
        .contains(
            "Stage 0, 1 task: scan in",
            "It reads 1 file of in",
            "6 bytes",
            "costs roughly $0.0000");
  }

  @Test
  void aChangeIsNotMade() throws Exception {
    assertThat(text(admin, "EXPLAIN COPY INTO web.t FROM web.raw")).contains("It reads 2 files");
    for (String change :
        List.of(
            "INSERT INTO web.t SELECT * FROM web.raw",
            "CREATE TABLE web.more AS SELECT * FROM web.raw",
            "UPDATE web.secret SET n = 2",
            "DELETE FROM web.secret WHERE n + n = 2")) {
      assertThat(text(admin, "EXPLAIN " + change)).contains("Stage 0");
    }
    assertThat(text(admin, "EXPLAIN TRUNCATE TABLE web.secret")).isNotEmpty();
    assertThat(admin.failureOf("EXPLAIN ANALYZE DELETE FROM web.secret").getMessage())
        .contains("takes only a query");
    assertThat(admin.query("SELECT n FROM web.t UNION ALL SELECT n FROM web.secret"))
        .containsExactly("1");
    assertThat(admin.query("SHOW TABLES FROM web")).doesNotContain("more");
  }

  @Test
  void anAnalysisShowsTheTimesAndRowsOfItsJob() throws Exception {
    String sql = "EXPLAIN ANALYZE SELECT sum(n) FROM web.raw";
    assertThat(text(ana, sql)).contains("The job took", "3 rows");
    assertThat(new Statements(cluster.client()).query(sql, Session.DEFAULT).rows().toString())
        .contains("The job took", "3 rows");
    assertThat(ana.failureOf("EXPLAIN ANALYZE SELECT 1 / (n - 1) FROM web.raw").getMessage())
        .containsIgnoringCase("by zero");
  }

  @Test
  void anAnalysisShowsTheRowsOfEachOperator() throws Exception {
    String sql =
        "EXPLAIN ANALYZE SELECT x FROM web.raw CROSS JOIN UNNEST(sequence(1, 10 * n)) AS u(x)"
            + " WHERE x + n > 12";
    assertThat(text(ana, sql))
        .containsPattern("TableSource +\\| 3 ")
        .containsPattern("Unnest +\\| 60 ")
        .containsPattern("Filter +\\| 31 ");
  }

  @Test
  void aUserNeedsTheRightsOfTheStatementAndOfWhatIsBehindItsViews() throws Exception {
    assertThat(ana.query("SELECT * FROM web.nested")).containsExactly("1");
    ana.isDenied(
        "EXPLAIN SELECT * FROM web.shown",
        "EXPLAIN SELECT * FROM web.nested",
        "EXPLAIN ANALYZE SELECT * FROM web.shown",
        "CREATE EXTERNAL TABLE own (n INT) LOCATION 'in/'; EXPLAIN SELECT * FROM own");
    assertThat(ana.failureOf("EXPLAIN SELECT * FROM web.secret").getMessage())
        .contains("web.secret");
    assertThat(ana.failureOf("EXPLAIN INSERT INTO web.t SELECT * FROM web.raw").getMessage())
        .contains("web.t");
  }
}
