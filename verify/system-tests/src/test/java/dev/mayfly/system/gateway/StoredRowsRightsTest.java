package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.system.fixture.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bo stores rows of a table that he may read but not pass on, and grants them to Cy. */
class StoredRowsRightsTest {
  private static final String BOS_TABLE = "CREATE TABLE s.t AS SELECT 2 AS n";

  private static TestCluster cluster;
  private static Analyst admin;
  private static Analyst bo;
  private static Analyst cy;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, spec -> spec.gateways(1).schedulers(1));
    admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
    bo = Analyst.untrusted(cluster, "bo");
    cy = Analyst.untrusted(cluster, "cy");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createSchemas() throws SQLException {
    admin.run(
        "CREATE SCHEMA s",
        "CREATE SCHEMA bo AUTHORIZATION bo",
        "GRANT CREATE ON SCHEMA s TO bo",
        "GRANT SELECT ON SCHEMA bo TO cy",
        "CREATE TABLE s.t AS SELECT 1 AS n",
        "GRANT SELECT ON s.t TO bo");
  }

  @AfterEach
  void dropSchemas() throws SQLException {
    admin.run("DROP SCHEMA s CASCADE", "DROP SCHEMA bo CASCADE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON s.t FROM bo; DROP TABLE s.t",
        "DROP TABLE s.t",
        "ALTER TABLE s.t RENAME TO s.old; DROP TABLE s.old",
        "DROP SCHEMA s CASCADE; CREATE SCHEMA s AUTHORIZATION bo"
      })
  void aTableOfTheSameNameDoesNotOpenTheOldRows(String removal) throws Exception {
    bo.run("CREATE MATERIALIZED VIEW bo.m AS SELECT n FROM s.t");
    admin.run(removal.split("; ", -1));
    bo.run(BOS_TABLE, "COMMENT ON COLUMN bo.m.n IS 'no refresh'");
    assertOpensOnlyByARefresh("m");
  }

  @Test
  void aDropDoesNotUndoARevoke() throws Exception {
    bo.run("CREATE MATERIALIZED VIEW bo.m AS SELECT n FROM s.t");
    String snapshot = bo.query("SELECT snapshot_id FROM bo.\"m$snapshots\"").getFirst();
    admin.run("REVOKE SELECT ON s.t FROM bo", "DROP TABLE s.t");

    String past = "SELECT * FROM bo.m FOR VERSION AS OF " + snapshot;
    bo.isDenied("SELECT * FROM bo.m", past, "CREATE TABLE bo.copy AS SELECT * FROM bo.m");
    assertThat(admin.query("SELECT * FROM bo.m")).containsExactly("1");

    bo.run(BOS_TABLE, "REFRESH MATERIALIZED VIEW bo.m");
    assertThat(bo.failureOf(past).getMessage()).contains("no snapshots to go back to");
  }

  @Test
  void aGrantOnAReplacementDoesNotOpenTheOldRows() throws Exception {
    bo.run("CREATE MATERIALIZED VIEW bo.m AS SELECT sum(n) AS n FROM s.t");
    admin.run(
        "CREATE OR REPLACE TABLE s.t AS SELECT 2 AS n",
        "GRANT SELECT ON s.t TO bo WITH GRANT OPTION");
    assertOpensOnlyByARefresh("m");
  }

  @Test
  void anExternalTableIsNoDifferent() throws Exception {
    cluster.store().put("files/a.csv", "n\n1\n".getBytes(StandardCharsets.UTF_8));
    admin.run(
        "DROP TABLE s.t",
        "CREATE EXTERNAL TABLE s.t (n integer) LOCATION 'files/'",
        "GRANT SELECT ON s.t TO bo");
    bo.run("CREATE MATERIALIZED VIEW bo.m AS SELECT sum(n) AS n FROM s.t");
    admin.run("DROP TABLE s.t");
    bo.run(BOS_TABLE);
    assertOpensOnlyByARefresh("m");
  }

  @Test
  void eachMaterializedViewOfAChainNeedsItsOwnRefresh() throws Exception {
    bo.run(
        "USE bo",
        "CREATE VIEW low AS SELECT n FROM s.t",
        "CREATE VIEW middle AS SELECT n FROM low",
        "CREATE MATERIALIZED VIEW m AS SELECT n FROM middle",
        "CREATE VIEW high AS SELECT n FROM m",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM high");
    admin.run("DROP TABLE s.t");
    bo.run(BOS_TABLE);

    cy.isDenied("SELECT * FROM bo.high");
    for (Analyst user : List.of(bo, admin)) {
      assertThat(user.failureOf("REFRESH MATERIALIZED VIEW bo.total").getMessage())
          .contains("until bo.m is refreshed");
    }
    assertOpensOnlyByARefresh("m");
    assertOpensOnlyByARefresh("total");
  }

  @Test
  void dbtRebuildsATableAndThenRefreshesItsView() throws Exception {
    bo.run(
        "USE bo",
        "CREATE TABLE model AS SELECT 1 AS n",
        "CREATE MATERIALIZED VIEW m AS SELECT sum(n) AS n FROM model",
        "CREATE TABLE model__tmp AS SELECT 2 AS n",
        "ALTER TABLE model RENAME TO model__backup",
        "ALTER TABLE model__tmp RENAME TO model",
        "DROP TABLE model__backup");
    assertOpensOnlyByARefresh("m");
  }

  @Test
  void aRefreshThatChangesNoRowOpensThemToo() throws Exception {
    String view = "CREATE OR REPLACE VIEW bo.v AS SELECT n FROM bo.model";
    bo.run(
        "CREATE TABLE bo.model AS SELECT 2 AS n",
        view,
        "CREATE MATERIALIZED VIEW bo.m AS SELECT n FROM bo.v",
        view);
    assertOpensOnlyByARefresh("m");
  }

  @Test
  void theOwnerOfEverythingSeesWhyThatRefreshFails() throws Exception {
    bo.run(
        "USE bo",
        "CREATE TABLE model AS SELECT '1' AS n",
        "CREATE VIEW v AS SELECT n FROM model",
        "CREATE MATERIALIZED VIEW m AS SELECT CAST(n AS integer) AS n FROM v",
        "CREATE OR REPLACE TABLE model AS SELECT 'seven' AS n");

    assertThat(bo.failureOf("REFRESH MATERIALIZED VIEW bo.m").getMessage()).contains("seven");
  }

  private static void assertOpensOnlyByARefresh(String view) throws Exception {
    String query = "SELECT * FROM bo." + view;
    for (Analyst user : List.of(cy, bo)) {
      assertThat(user.failureOf(query).getMessage()).contains("until bo." + view + " is refreshed");
      user.isDenied(query, "SELECT * FROM bo.\"" + view + "$files\"");
      assertThat(statusOfIcebergLoad(user, view)).isEqualTo(403);
    }
    bo.run("REFRESH MATERIALIZED VIEW bo." + view);
    assertThat(cy.query(query)).containsExactly("2");
    assertThat(statusOfIcebergLoad(cy, view)).isEqualTo(200);
  }

  private static int statusOfIcebergLoad(Analyst user, String view) throws Exception {
    try (RawClient client = RawClient.of(cluster, user.token())) {
      return client.send(1, "GET", "/iceberg/v1/namespaces/bo/tables/" + view, "").statusCode();
    }
  }
}
