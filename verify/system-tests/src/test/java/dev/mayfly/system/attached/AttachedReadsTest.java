package dev.mayfly.system.attached;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.IcebergServer;
import dev.mayfly.system.fixture.OtherEngine;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.gateway.Analyst;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Names, listings and rights in an attached catalog, as Trino's clients meet them. */
class AttachedReadsTest {
  private static final Schema COLUMNS =
      new Schema(
          Types.NestedField.required(1, "id", Types.LongType.get()),
          Types.NestedField.optional(2, "Name", Types.StringType.get(), "as given"));

  private static TestCluster cluster;
  private static IcebergServer server;
  private static OtherEngine other;
  private static Analyst admin;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, spec -> spec.gateways(1));
    server = IcebergServer.beside(cluster);
    other = new OtherEngine(cluster, server);
    admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
    admin.run(server.attaching("lake", server.url()), "CREATE SCHEMA own");
    create("events", "1|a", "2|b");
  }

  @AfterAll
  static void stop() throws Exception {
    if (other != null) {
      other.close();
    }
    server.close();
    cluster.close();
  }

  private static void inJava(String sql) throws IOException {
    var _ = new Statements(cluster.client()).execute(sql, Session.DEFAULT);
  }

  private static void create(String table, String... rows) throws IOException {
    server.catalog().createTable(TableIdentifier.of("db", table), COLUMNS);
    other.append(table, rows);
  }

  @Test
  void aNameWorksWhereverATablesDoes() throws Exception {
    create("names", "1|a");
    long first = other.table("names").currentSnapshot().snapshotId();
    admin.run(
        "CREATE VIEW own.shown AS SELECT id FROM lake.db.names",
        "CREATE MATERIALIZED VIEW own.counted AS SELECT count(*) AS n FROM lake.db.names");
    other.append("names", "2|b");
    admin.run("REFRESH MATERIALIZED VIEW own.counted");
    inJava(
        "BEGIN; CREATE TABLE own.copied AS SELECT id FROM lake.db.names;"
            + " INSERT INTO own.copied SELECT 10 * c.id FROM own.copied c, lake.db.names n"
            + " WHERE c.id = n.id; COMMIT");

    assertThat(admin.query("SELECT lake.db.names.name FROM lake.db.names ORDER BY 1"))
        .containsExactly("a", "b");
    assertThat(admin.query("SELECT id FROM lake.db.names FOR VERSION AS OF " + first))
        .containsExactly("1");
    assertThat(admin.query("SELECT sum(id) FROM own.shown")).containsExactly("3");
    assertThat(admin.query("SELECT n FROM own.counted")).containsExactly("2");
    assertThat(admin.query("SELECT sum(id) FROM own.copied")).containsExactly("33");
    assertThat(admin.failureOf("SELECT * FROM lake.db.absent").getMessage())
        .contains("Table 'lake.db.absent' does not exist");
    for (String sql :
        List.of("SELECT * FROM pond.db.t", "SHOW SCHEMAS FROM pond", "DELETE FROM pond.db.t")) {
      assertThat(admin.failureOf(sql).getMessage()).contains("Catalog 'pond' not found");
    }
  }

  @Test
  void itShowsInListingsAndInJdbcsMetadata() throws Exception {
    assertThat(admin.query("SHOW CATALOGS")).contains("lake", "mayfly");
    assertThat(admin.query("SHOW SCHEMAS FROM lake")).contains("db", "information_schema");
    assertThat(admin.query("SHOW TABLES FROM lake.db")).contains("events");
    assertThat(admin.query("DESCRIBE lake.db.events"))
        .containsExactly("id|bigint||", "Name|varchar||as given");
    assertThat(admin.query("SHOW CREATE TABLE lake.db.events").getFirst())
        .contains("\"id\" bigint NOT NULL");
    assertThat(admin.query("SHOW CREATE CATALOG lake").getFirst())
        .contains(server.url().toString(), "prefixes = ARRAY['s3://lake/tables/']");
    assertThat(
            admin.query(
                "SELECT table_catalog, column_name, is_nullable FROM"
                    + " lake.information_schema.columns WHERE table_name = 'events' ORDER BY"
                    + " ordinal_position"))
        .containsExactly("lake|id|NO", "lake|Name|YES");
    assertThat(admin.query("SELECT table_name FROM information_schema.tables"))
        .doesNotContain("events");
    try (Connection connection = admin.connect()) {
      DatabaseMetaData jdbc = connection.getMetaData();
      assertThat(Analyst.rows(jdbc.getCatalogs())).contains("lake");
      assertThat(Analyst.rows(jdbc.getSchemas())).contains("db|lake", "own|mayfly");
      assertThat(Analyst.rows(jdbc.getTables(null, null, "events", null)))
          .anyMatch(row -> row.startsWith("lake|db|events|TABLE"));
      assertThat(Analyst.rows(jdbc.getColumns("lake", "db", "events", null))).hasSize(2);
    }
  }

  @Test
  void grantsOnTheCatalogItsSchemasAndItsTablesDecide() throws Exception {
    Analyst ana = Analyst.untrusted(cluster, "ana");
    ana.isDenied(
        "SELECT * FROM lake.db.events",
        "SELECT * FROM lake.db.absent",
        "INSERT INTO lake.db.events VALUES (3, 'c')",
        "CREATE TABLE lake.db.anas (id bigint)",
        "DROP CATALOG lake",
        server.attaching("anas", server.url()));
    assertThat(ana.query("SHOW SCHEMAS FROM lake")).containsExactly("information_schema");
    assertThat(ana.failureOf("DESCRIBE lake.db.events").getMessage()).contains("does not exist");

    admin.run("GRANT SELECT ON lake.db.events TO ana");
    assertThat(ana.query("SELECT count(*) FROM lake.db.events")).containsExactly("2");
    assertThat(ana.query("EXPLAIN SELECT * FROM lake.db.events")).isNotEmpty();
    assertThat(ana.query("SHOW TABLES FROM lake.db")).containsExactly("events");
    assertThat(ana.query("SHOW GRANTS ON lake.db.events"))
        .singleElement()
        .asString()
        .contains("ana|USER|lake|db|events|SELECT");
    ana.isDenied("DELETE FROM lake.db.events");

    admin.run("REVOKE SELECT ON lake.db.events FROM ana");
    ana.isDenied("SELECT * FROM lake.db.events");
    for (String around : List.of("SCHEMA lake.db", "CATALOG lake")) {
      admin.run("GRANT SELECT ON " + around + " TO ana");
      assertThat(ana.query("SELECT count(*) FROM lake.db.events")).containsExactly("2");
      admin.run("REVOKE SELECT ON " + around + " FROM ana");
      ana.isDenied("SELECT * FROM lake.db.events");
    }
  }

  @Test
  void aGrantDoesNotPassToAnotherTableOfTheName() throws Exception {
    Analyst ben = Analyst.untrusted(cluster, "ben");
    create("reborn", "1|a");
    admin.run(
        "GRANT SELECT ON lake.db.reborn TO ben",
        "CREATE VIEW own.of_reborn AS SELECT id FROM lake.db.reborn",
        "GRANT SELECT ON own.of_reborn TO ben");
    assertThat(ben.query("SELECT id FROM own.of_reborn")).containsExactly("1");

    server.catalog().dropTable(TableIdentifier.of("db", "reborn"), false);
    create("reborn", "7|secret");

    ben.isDenied("SELECT * FROM lake.db.reborn");
    assertThat(ben.failureOf("SELECT * FROM own.of_reborn").getMessage())
        .contains("no longer valid");
    assertThat(ben.failureOf("DESCRIBE lake.db.reborn").getMessage()).contains("does not exist");
    assertThat(ben.query("SHOW TABLES FROM lake.db")).isEmpty();
    assertThat(admin.query("SELECT id FROM lake.db.reborn")).containsExactly("7");
    admin.run("GRANT SELECT ON lake.db.reborn TO ben");
    assertThat(ben.query("SELECT id FROM own.of_reborn")).containsExactly("7");
  }

  @Test
  void aRevokeFollowsARenamedTable() throws Exception {
    Analyst flo = Analyst.untrusted(cluster, "flo");
    create("before", "1|a");
    admin.run("GRANT SELECT ON lake.db.before TO flo");

    server
        .catalog()
        .renameTable(TableIdentifier.of("db", "before"), TableIdentifier.of("db", "after"));
    admin.run("REVOKE SELECT ON lake.db.after FROM flo");
    server
        .catalog()
        .renameTable(TableIdentifier.of("db", "after"), TableIdentifier.of("db", "before"));

    flo.isDenied("SELECT * FROM lake.db.before");
  }

  @Test
  void aViewLetsItsReaderInAlsoAfterItsTableGainsGrants() throws Exception {
    Analyst cy = Analyst.untrusted(cluster, "cy");
    create("viewed", "1|a", "2|b");
    admin.run(
        "CREATE VIEW own.odd AS SELECT id FROM lake.db.viewed WHERE id % 2 = 1",
        "CREATE MATERIALIZED VIEW own.total AS SELECT sum(id) AS n FROM lake.db.viewed",
        "GRANT SELECT ON own.odd TO cy",
        "GRANT SELECT ON own.total TO cy",
        "GRANT INSERT ON lake.db.viewed TO somebody");
    other.append("viewed", "4|d");
    admin.run("REFRESH MATERIALIZED VIEW own.total");

    assertThat(cy.query("SELECT * FROM own.odd, own.total")).containsExactly("1|7");
    cy.isDenied("SELECT * FROM own.odd, lake.db.viewed");
  }

  @Test
  void whoeverCreatesATableOwnsIt() throws Exception {
    Analyst di = Analyst.untrusted(cluster, "di");
    server
        .catalog()
        .createNamespace(Namespace.of("made"), Map.of("location", "s3://lake/tables/ours/"));
    admin.run("GRANT CREATE ON SCHEMA lake.made TO di");
    String create =
        "CREATE TABLE lake.made.t (id bigint NOT NULL, day date) COMMENT 'mine'"
            + " WITH (partitioning = ARRAY['month(day)'], sorted_by = ARRAY['id DESC'])";

    di.run(create, "CREATE TABLE IF NOT EXISTS lake.made.t (other date)");

    var made = server.catalog().loadTable(TableIdentifier.of("made", "t"));
    assertThat(made.spec().fields())
        .singleElement()
        .matches(field -> field.name().equals("day_month"));
    assertThat(made.location()).startsWith("s3://lake/tables/ours/t-");
    assertThat(made.sortOrder().fields()).hasSize(1);
    assertThat(made.properties()).containsEntry("comment", "mine");
    assertThat(di.query("SELECT count(*) FROM lake.made.t")).containsExactly("0");
    di.run("GRANT INSERT ON lake.made.t TO ed");
    Analyst ed = Analyst.untrusted(cluster, "ed");
    assertThat(ed.run("INSERT INTO lake.made.t VALUES (1, NULL)")).isEqualTo(1);
    ed.isDenied(
        "SELECT * FROM lake.made.t",
        "INSERT OVERWRITE lake.made.t VALUES (2, NULL)",
        "UPDATE lake.made.t SET id = 2");
    assertThat(di.run("DELETE FROM lake.made.t")).isEqualTo(1);
    assertThat(di.failureOf(create).getMessage()).contains("already exists");
    di.isDenied(
        "CREATE TABLE lake.made.u (id bigint) WITH (location = 's3://lake/tables/db/events')");
    assertThat(
            admin
                .failureOf(
                    "CREATE TABLE lake.made.u (id bigint) WITH (location = 's3://lake/else')")
                .getMessage())
        .contains("none of its catalog's prefixes");
  }

  @Test
  void aTableCanBeTakenFromItsCreator() throws Exception {
    Analyst gus = Analyst.untrusted(cluster, "gus");
    Analyst hal = Analyst.untrusted(cluster, "hal");
    server
        .catalog()
        .createNamespace(Namespace.of("given"), Map.of("location", "s3://lake/tables/given/"));
    admin.run("GRANT CREATE ON SCHEMA lake.given TO gus");
    gus.run("CREATE TABLE lake.given.t (id bigint)");
    create("ownerless", "1|a");
    hal.isDenied("ALTER TABLE lake.given.t SET AUTHORIZATION hal");

    admin.run(
        "ALTER TABLE lake.given.t SET AUTHORIZATION hal",
        "ALTER TABLE lake.db.ownerless SET AUTHORIZATION hal");

    gus.isDenied("SELECT * FROM lake.given.t", "ALTER TABLE lake.given.t SET AUTHORIZATION gus");
    assertThat(hal.query("SELECT count(*) FROM lake.given.t")).containsExactly("0");
    assertThat(hal.query("SELECT id FROM lake.db.ownerless")).containsExactly("1");
    assertThat(admin.failureOf("ALTER TABLE lake.db.absent SET AUTHORIZATION hal").getMessage())
        .contains("does not exist");
  }

  @Test
  void aChangeOfOwnerFollowsARenamedTable() throws Exception {
    Analyst kim = Analyst.untrusted(cluster, "kim");
    create("first", "1|a");
    admin.run("ALTER TABLE lake.db.first SET AUTHORIZATION kim");
    var first = TableIdentifier.of("db", "first");
    var second = TableIdentifier.of("db", "second");

    server.catalog().renameTable(first, second);
    admin.run("ALTER TABLE lake.db.second SET AUTHORIZATION somebody");
    server.catalog().renameTable(second, first);

    kim.isDenied("SELECT * FROM lake.db.first");
  }

  @Test
  void aSchemasGrantOptionReachesATableThatHasNoGrantsYetAndNoFurther() throws Exception {
    Analyst ivy = Analyst.untrusted(cluster, "ivy");
    Analyst jo = Analyst.untrusted(cluster, "jo");
    create("passed", "1|a");
    admin.run(
        "GRANT SELECT ON SCHEMA lake.db TO ivy WITH GRANT OPTION",
        "GRANT INSERT, CREATE ON SCHEMA lake.db TO ivy");
    ivy.isDenied(
        "GRANT SELECT, INSERT ON lake.db.passed TO jo",
        "ALTER TABLE lake.db.passed SET AUTHORIZATION ivy");
    admin.run("REVOKE INSERT, CREATE ON SCHEMA lake.db FROM ivy");

    ivy.run("GRANT SELECT ON lake.db.passed TO jo");

    assertThat(jo.query("SELECT id FROM lake.db.passed")).containsExactly("1");
    ivy.isDenied("DELETE FROM lake.db.passed");
    admin.run("REVOKE SELECT ON SCHEMA lake.db FROM ivy");
    jo.isDenied("SELECT id FROM lake.db.passed");
  }

  @Test
  void aCreateWhoseAnswerIsLostIsFinishedBySendingItAgain() throws Exception {
    try (var proxy = new HttpProxy()) {
      admin.run(server.attaching("lossy", proxy.forwardTo(server.url())));
      Future<String> lost = proxy.once("POST .*/tables", _ -> HttpProxy.Fate.LOSE_REPLY);
      String create = "CREATE TABLE lossy.db.once (id bigint)";

      assertThat(admin.failureOf(create).getMessage()).contains("send the statement again");
      admin.run(create);

      assertThat(lost).isDone();
      assertThat(admin.failureOf(create).getMessage()).contains("already exists");
    }
    // It is down now.
    try (Connection connection = admin.connect()) {
      assertThat(Analyst.rows(connection.getMetaData().getSchemas()))
          .contains("db|lake")
          .doesNotContain("db|lossy");
    }
    assertThat(admin.failureOf("SHOW SCHEMAS FROM lossy").getMessage()).contains("failed");
    admin.run("DROP CATALOG lossy", "DROP CATALOG IF EXISTS lossy");
    assertThat(admin.query("SHOW CATALOGS")).doesNotContain("lossy");
  }

  @Test
  void nothingIsReadBeyondThePrefixes() throws Exception {
    create("fenced", "1|a");
    var stray =
        DataFiles.builder(PartitionSpec.unpartitioned())
            .copy(other.filesOf("fenced").getFirst())
            .withPath("s3://lake/tables-private/x.parquet");
    other.table("fenced").newAppend().appendFile(stray.build()).commit();

    assertThat(admin.failureOf("SELECT * FROM lake.db.fenced").getMessage())
        .contains("tables-private/x.parquet lies under none of its catalog's prefixes");
  }

  @Test
  void aSessionMayBeInIt() throws Exception {
    admin.run("USE lake.db", "CREATE VIEW mayfly.own.from_session AS SELECT id FROM events");
    try (Connection connection = admin.connect();
        var statement = connection.createStatement()) {
      statement.execute("USE lake.db");
      assertThat(Analyst.rows(statement.executeQuery("SHOW TABLES"))).contains("events");
      assertThat(
              Analyst.rows(
                  statement.executeQuery(
                      "SELECT current_catalog, max(db.events.id) FROM db.events")))
          .containsExactly("lake|2");
    }

    assertThat(admin.query("SELECT count(*) FROM own.from_session")).containsExactly("2");
    assertThat(admin.failureOf("USE lake.absent").getMessage()).contains("does not exist");
  }

  @Test
  void aChangeThereIsInNoTransaction() {
    assertThatThrownBy(
            () -> inJava("BEGIN; CREATE SCHEMA more; DELETE FROM lake.db.events; COMMIT"))
        .hasMessageContaining("can't be in a transaction");
  }

  @Test
  void theCommandAsksThroughAGateway() throws Exception {
    assertThat(Command.run(cluster.folder(), "sql", "SHOW TABLES FROM lake.db").assertSucceeded())
        .contains("events");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE lake.db.t AS SELECT 1 AS a            | CREATE TABLE AS is not supported
          CREATE OR REPLACE TABLE lake.db.t (a bigint)       | CREATE OR REPLACE TABLE is not supported
          COPY INTO lake.db.events FROM own.files            | COPY INTO is not supported
          ALTER TABLE lake.db.events EXECUTE optimize        | ALTER TABLE EXECUTE is not supported
          ALTER TABLE lake.db.events ADD COLUMN a bigint     | ADD COLUMN is not supported
          ALTER TABLE own.t RENAME TO lake.db.t              | RENAME TABLE is not supported
          DROP TABLE lake.db.events                          | DROP TABLE is not supported
          CREATE VIEW lake.db.v AS SELECT 1 AS a             | CREATE VIEW is not supported
          CREATE SCHEMA lake.more                            | CREATE SCHEMA is not supported
          CREATE CATALOG mayfly USING iceberg                | is not mayfly or system
          CREATE CATALOG c USING hive                        | The only connector is iceberg
          CREATE CATALOG c USING iceberg WITH ("iceberg.rest-catalog.uri" = 'http://localhost') | needs prefixes
          CREATE CATALOG c USING iceberg WITH ("iceberg.rest-catalog.oauth2.token" = 'x')       | A secret belongs in the gateways' settings
          """)
  void theRestIsRefusedByName(String sql, String problem) throws Exception {
    assertThat(admin.failureOf(sql).getMessage()).contains(problem);
  }
}
