package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.catalogs.reading.SystemTable;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Schemas, tables and views are made, listed, changed and dropped. */
class DefinitionsTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @Test
  void theCommandLoadsFilesIntoATableOnceAndReadsThemBack() throws Exception {
    cluster.store().put("raw/a.csv", "id,city\n1,Oslo\n2,Rome\n".getBytes(StandardCharsets.UTF_8));
    String raw = "CREATE EXTERNAL TABLE raw (id INT, city VARCHAR) LOCATION 'raw/';";
    String load = raw + "INSERT INTO web.places (city, id) SELECT city, id FROM raw";

    assertThat(command("CREATE SCHEMA web").assertSucceeded()).isEqualTo("CREATE SCHEMA");
    command("CREATE TABLE places (id BIGINT, city VARCHAR, since DATE)", "--schema=web")
        .assertSucceeded();
    assertThat(command(load, "--key=load").assertSucceeded()).isEqualTo("INSERT: 2 rows");
    assertThat(
            command(raw + "SELECT p.* FROM mayfly.web.places p JOIN raw USING (id) ORDER BY 1")
                .assertSucceeded())
        .isEqualTo("id,city,since\n1,Oslo,\n2,Rome,");
    cluster.store().delete(List.of("raw/a.csv"));

    assertThat(command(load, "--key=load").assertSucceeded())
        .startsWith("INSERT: 2 rows (a repeat");
    command("DELETE FROM web.places", "--key=load").assertFailedWith("load");
    assertThat(command("SHOW TABLES FROM web").assertSucceeded()).isEqualTo("Table\nplaces");
    assertThat(command("SELECT count(*) AS n FROM web.places").assertSucceeded()).isEqualTo("n\n2");
  }

  @Test
  void grantsSayWhetherTheyAreToAUserOrARole() throws Exception {
    command(
            """
            CREATE SCHEMA books; CREATE TABLE books.t (a INT); CREATE ROLE Finance;
            GRANT SELECT ON books.t TO ROLE finance; GRANT SELECT ON books.t TO books;
            GRANT SELECT ON books.t TO PUBLIC
            """)
        .assertSucceeded();

    assertThat(command("SHOW GRANTS ON books.t").assertSucceeded().lines().skip(1))
        .containsExactly(
            ",,books,USER,mayfly,books,t,SELECT,NO,",
            ",,finance,ROLE,mayfly,books,t,SELECT,NO,",
            ",,public,ROLE,mayfly,books,t,SELECT,NO,");
  }

  private static Command command(String... arguments) throws Exception {
    return Command.run(
        cluster.folder(), Stream.concat(Stream.of("sql"), Stream.of(arguments)).toArray());
  }

  @Test
  void aNameIsTakenRenamedAndFreed() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "names");
    sql.run("CREATE TABLE Old (a INT)");

    sql.assertRefused("CREATE TABLE old (b INT)", "line 1, column 14", "already exists");
    assertThat(sql.run("CREATE TABLE IF NOT EXISTS old (b INT)").job()).isNull();
    sql.assertRefused("CREATE TABLE absent.t (b INT)", "Schema 'mayfly.absent' does not exist");
    sql.assertRefused("CREATE TABLE hive.names.t (b INT)", "Catalog 'hive'");
    sql.assertRefused("DROP VIEW old", "is a table");
    sql.assertRefused("DROP TABLE \"old$files\"", "does not exist");
    sql.assertRefused("DROP SCHEMA names", "not empty");
    sql.run("ALTER TABLE old RENAME TO \"it's new\"");
    assertThat(sql.rows("SHOW TABLES")).containsExactly("it's new");
    assertThat(sql.rows("DESCRIBE \"it's new\"")).containsExactly("a integer");
    sql.assertRefused(
        "SELECT 1,\n2 FROM old", "line 2, column 8", "'mayfly.names.old' does not exist");

    // A statement that had nothing to do has still spent its key.
    assertThat(sql.withKey("drop").run("DROP TABLE IF EXISTS old").repeat()).isFalse();
    sql.run("CREATE TABLE old (a INT)");
    assertThat(sql.withKey("drop").run("DROP TABLE IF EXISTS old").repeat()).isTrue();
    assertThat(sql.rows("SHOW TABLES LIKE 'o%'")).containsExactly("old");
    sql.run("DROP SCHEMA names CASCADE");
    assertThat(sql.rows("SHOW SCHEMAS")).contains("information_schema").doesNotContain("names");
  }

  @Test
  void questionsAboutTheCatalogStartNoJob() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "asked");
    sql.run(
        "CREATE TABLE t (id BIGINT NOT NULL COMMENT 'it''s', seen TIMESTAMP) COMMENT 'all' WITH"
            + " (partitioning = ARRAY['day(seen)'], sorted_by = ARRAY['id'])");
    sql.run("CREATE VIEW v AS SELECT id FROM t");
    sql.run("COMMENT ON COLUMN v.id IS 'shown'");
    String widths =
        """
        SELECT table_name, table_type, count(*) FROM information_schema.columns
        JOIN information_schema.tables USING (table_schema, table_name)
        WHERE table_schema = 'asked' GROUP BY 1, 2 ORDER BY 3
        """;

    assertThat(sql.statements().prepare(widths, sql.session()).answer().orElseThrow().rows())
        .containsExactly(Row.of("v", "VIEW", 1L), Row.of("t", "BASE TABLE", 2L));
    assertThat(sql.rows("DESCRIBE v")).containsExactly("id bigint  shown");
    assertThat(sql.rows("SHOW TABLES LIKE 'none'")).isEmpty();
    String create = sql.rows("SHOW CREATE TABLE t").getFirst();
    sql.run("DROP TABLE t");
    sql.run(create);
    assertThat(sql.rows("SHOW CREATE TABLE t").getFirst())
        .isEqualTo(create)
        .contains("NOT NULL COMMENT 'it''s'", "'all'", "day(seen)", "sorted_by");
  }

  @Test
  void aViewKeepsItsSchemaAndFollowsItsTablesNames() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "viewed");
    Analyst other = Analyst.inNewSchema(cluster, "viewer");
    cluster.store().put("labels/a.csv", "1;one\n2;two\n".getBytes(StandardCharsets.UTF_8));
    sql.run(
        "CREATE EXTERNAL TABLE viewed.labels (n INT, label VARCHAR) LOCATION 'labels/' OPTIONS"
            + " (separator ';', header false)");
    sql.run("CREATE TABLE t AS SELECT 1 AS n");
    sql.run("CREATE VIEW v AS SELECT * FROM t JOIN labels USING (n)");
    other.run("CREATE VIEW t AS SELECT upper(label) AS loud FROM viewed.v");

    assertThat(other.rows("WITH labels AS (SELECT 0 AS z) SELECT * FROM t, labels"))
        .containsExactly("ONE 0");
    assertThat(sql.run("CREATE OR REPLACE TABLE t AS SELECT n + 1 AS n FROM t").rows())
        .isEqualTo(1);
    assertThat(other.rows("SELECT viewer.t.loud FROM t")).containsExactly("TWO");
    sql.assertRefused("CREATE OR REPLACE VIEW v AS SELECT * FROM viewer.t", "would read itself");
    sql.assertRefused("INSERT INTO labels VALUES (3, 'three')", "is an external table");
    sql.assertRefused("DELETE FROM v", "is a view");
    sql.run("ALTER TABLE t ADD COLUMN secret VARCHAR");
    sql.assertRefused("SELECT * FROM v", "viewed.v is stale");
    sql.run("DROP TABLE labels");
    assertThatThrownBy(() -> other.rows("SELECT * FROM t"))
        .hasMessageContaining("In the view viewer.t")
        .hasMessageContaining("labels");
  }

  @Test
  void aQueryWhoseTableIsReplacedAsItIsPlannedIsPlannedAgain() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "swapped");
    sql.run("CREATE VIEW v AS SELECT 1 AS n");
    // Its rows are made after the query's names have been resolved.
    SystemTable.Source rival =
        _ -> {
          sql.withKey("swap").run("CREATE OR REPLACE VIEW v AS SELECT 2 AS n");
          return Stream.of(Row.of(0));
        };
    SystemTable hook =
        new SystemTable(TableName.of("test", "hook"), Schema.parse("z INTEGER"), "", "", rival);
    Analyst reader = new Analyst(new Statements(cluster.client(), List.of(hook)), sql.session());

    assertThat(reader.rows("SELECT n FROM v, test.hook")).containsExactly("2");
  }

  @Test
  void columnsChangeAndOldSnapshotsStayReadable() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "history");
    sql.run("CREATE TABLE t (a, b) WITH (partitioning = ARRAY['bucket(a, 2)']) AS VALUES (1, 'x')");
    String first = sql.rows("SELECT snapshot_id FROM \"t$snapshots\"").getFirst();
    sql.run("ALTER TABLE t RENAME COLUMN a TO n");
    sql.run("ALTER TABLE t ALTER COLUMN n SET DATA TYPE BIGINT");
    sql.run("ALTER TABLE t DROP COLUMN b");
    sql.run("ALTER TABLE t ADD COLUMN b DATE");
    String load = "INSERT INTO t VALUES (5000000000, '2027-01-04')";
    sql.withKey("second").run(load);

    assertThat(
            sql.rows(
                "SELECT * FROM t FOR TIMESTAMP AS OF TIMESTAMP '" + Instant.now() + "' ORDER BY n"))
        .containsExactly("1 null", "5000000000 2027-01-04");
    assertThat(sql.rows("SELECT old.a, b FROM t FOR VERSION AS OF " + first + " AS old"))
        .containsExactly("1 x");
    sql.assertRefused("SELECT * FROM t FOR VERSION AS OF 5", "line 1, column 15", "no snapshot 5");
    sql.run("CALL system.rollback_to_snapshot('history', 't', " + first + ")");
    assertThat(sql.rows("SELECT a, b FROM t")).containsExactly("1 x");
    sql.withKey("second").assertRefused(load, "second");
  }
}
