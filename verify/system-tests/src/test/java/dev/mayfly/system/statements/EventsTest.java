package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables of events, whose rows gain and lose fields, and the SQL that is written about them. */
class EventsTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @Test
  void aFieldsValuesFollowItThroughRenamesAndNeverReturnAfterADrop() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "fields");
    sql.run("CREATE TABLE e (id INT, device ROW(os VARCHAR, v INT), items ARRAY(ROW(sku INT)))");
    sql.run("INSERT INTO e VALUES (1, ROW('ios', 17), ARRAY[ROW(5), NULL]), (2, NULL, NULL)");
    String first = sql.rows("SELECT snapshot_id FROM \"e$snapshots\"").getFirst();

    sql.run("ALTER TABLE e ADD COLUMN device.screen ROW(w INT)");
    sql.run("ALTER TABLE e ADD COLUMN IF NOT EXISTS device.screen INT");
    sql.withKey("fields/h").run("ALTER TABLE e ADD COLUMN device.screen.h INT");
    sql.run("ALTER TABLE e RENAME COLUMN device.os TO system");
    sql.run("ALTER TABLE e DROP COLUMN device.v");
    sql.run("ALTER TABLE e DROP COLUMN IF EXISTS device.v");
    sql.run(
        """
        BEGIN;
        ALTER TABLE e ADD COLUMN device.v INT;
        ALTER TABLE e ADD COLUMN items.element.n INT;
        ALTER TABLE e DROP COLUMN items.element.sku;
        INSERT INTO e VALUES (3, ROW('web', ROW(8, 6), 1), ARRAY[ROW(9)]);
        COMMIT
        """);

    String all =
        "SELECT id, device IS NULL, device.system, device.screen.h, device.v, cardinality(items),"
            + " items[1].n FROM e ORDER BY id";
    List<String> rows =
        List.of(
            "1 false ios null null 2 null",
            "2 true null null null null null",
            "3 false web 6 1 1 9");
    assertThat(sql.rows(all)).isEqualTo(rows);
    sql.run("UPDATE e SET id = id WHERE device.v IS NULL");
    assertThat(sql.rows(all)).isEqualTo(rows);

    sql.run("ALTER TABLE e EXECUTE rollback_to_snapshot(" + first + ")");
    assertThat(sql.rows("SELECT device.os, device.v, items[1].sku FROM e WHERE id = 1"))
        .containsExactly("ios 17 5");
    sql.withKey("fields/h")
        .assertRefused("ALTER TABLE e ADD COLUMN device.screen.h INT", "rolled back");
  }

  @Test
  void aChangeOfAFieldThatCannotBeMadeSaysWhy() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "wrong");
    sql.run("CREATE TABLE e (id INT, one ROW(a INT), two ROW(a INT, b INT), tags ARRAY(INT))");
    Map.of(
            "ADD COLUMN one.A INT", "already exists",
            "ADD COLUMN none.a INT", "'none' does not exist",
            "ADD COLUMN id.a INT", "only a ROW has fields",
            "ADD COLUMN tags.a INT", "only a ROW has fields",
            "ADD COLUMN one.b INT NOT NULL", "can't be NOT NULL",
            "DROP COLUMN one.a", "a row needs a field",
            "DROP COLUMN tags.element", "only a ROW has fields",
            "DROP COLUMN two.c", "'two.c' does not exist",
            "RENAME COLUMN two.a TO b", "more than one field named b")
        .forEach((change, reason) -> sql.assertRefused("ALTER TABLE e " + change, reason));
  }

  @Test
  void aFailedCastNamesItsTableAndColumn() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "casts");
    sql.run("CREATE TABLE e (id, kind) AS VALUES (1, '7'), (2, 'view')");
    for (String query :
        List.of(
            "SELECT id, CAST(kind AS INT) FROM e WHERE id > 0",
            "SELECT id FROM e WHERE CAST(kind AS INT) > 0")) {
      assertThatThrownBy(() -> sql.rows(query))
          .hasMessageContaining("view")
          .hasMessageContaining("at column kind of mayfly.casts.e")
          .hasMessageNotContaining(".parquet");
    }
  }

  @Test
  void twoTimesAreAnIntervalApart() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "lengths");
    sql.run("CREATE TABLE e (seen TIMESTAMP)");
    sql.run("INSERT INTO e VALUES ('2027-01-01 10:00:00'), ('2027-01-02 11:00:00.000001')");

    String lengths = "FROM (SELECT max(seen) - min(seen) AS length FROM e)";
    assertThat(
            sql.rows("SELECT length, -length, CAST(-length AS VARCHAR), epoch(length) " + lengths))
        .containsExactly("PT25H0.000001S PT-25H-0.000001S -1 01:00:00.000001 90000.000001");
    sql.assertRefused("CREATE TABLE kept AS SELECT length " + lengths, "can't hold an INTERVAL");
  }
}
