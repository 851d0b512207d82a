package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableWrite;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class EvolutionTest {
  private final Lake lake = new Lake();

  @Test
  void valuesFollowIdsAndNotNames() throws IOException {
    lake.create("t", "a INTEGER, b INTEGER, c INTEGER", "a");
    lake.insert("t", "VALUES (1, 2, 3)");
    long first = lake.lastSnapshot("t");
    lake.alter("t", new TableChange.RenameColumn("b", "spare"));
    lake.alter("t", new TableChange.RenameColumn("c", "b"));
    lake.alter("t", new TableChange.RenameColumn("spare", "c"));
    lake.alter("t", new TableChange.RenameColumn("a", "a key"));
    assertThat(lake.rows("SELECT \"a key\", b, c FROM t WHERE b = 3 AND \"a key\" = 1"))
        .containsExactly("1,3,2");
    lake.alter("t", new TableChange.DropColumn("b"));
    lake.alter("t", new TableChange.AddColumn(new TableColumn("b", Type.INTEGER, false, null)));
    lake.insert("t", "VALUES (4, 5, 3), (4, 6, 7)");
    lake.commit("t", lake.deleting("t", "b = 3"));
    assertThat(lake.rows("SELECT * FROM t")).containsExactly("1,2,", "4,6,7");
    assertThat(lake.rows("SELECT * FROM t WHERE b IS NULL")).containsExactly("1,2,");

    Plan old = lake.table("t").scanVersion(first);
    assertThat(old.schema()).isEqualTo(Schema.parse("a INTEGER, b INTEGER, c INTEGER"));
    for (int column = 0; column < 3; column++) {
      Expr same =
          Exprs.compare(
              Expr.Comparison.EQUAL, Exprs.column(old.schema(), column), Exprs.literal(column + 1));
      assertThat(lake.rows(new Plan.Filter(old, same))).containsExactly("1,2,3");
    }
  }

  @Test
  void oldFilesAreFoundAfterWideningAndRepartitioning() throws IOException {
    lake.create("t", "n INTEGER, m DECIMAL(4,1)", "n", "truncate(m, 10)", "bucket(n, 3)");
    lake.insert("t", "VALUES (-5, CAST(-1.5 AS DECIMAL(4,1)))");
    lake.alter("t", new TableChange.SetType("n", Type.BIGINT));
    lake.alter("t", new TableChange.SetType("m", Type.decimal(30, 1)));
    lake.commit(
        "t",
        lake.plan(TableWrite.overwritePartitions(lake.table("t")), lake.query("SELECT * FROM t")));
    assertThat(lake.rows("SELECT * FROM t")).hasSize(1);
    lake.alter(
        "t",
        new TableChange.RollBack(
            (Long) lake.described("t", "snapshots").getFirst().get("snapshot_id")));
    for (List<String> fields :
        List.of(List.of("bucket(n, 5)"), List.<String>of(), List.of("n", "m"))) {
      lake.alter("t", new TableChange.SetPartitioning(fields));
      assertThat(lake.table("t").definition().partitioning()).isEqualTo(fields);
      lake.insert("t", "SELECT * FROM t");
    }
    assertThat(lake.rows("SELECT * FROM t WHERE n = -5 AND m = -1.5"))
        .hasSize(8)
        .containsOnly("-5,-1.5");
    assertThat(lake.rows(lake.table("t").metadataTable("files").orElseThrow().whole())).hasSize(4);
    assertThat(lake.commit("t", lake.deleting("t", "n % 5 = 0"))).isEqualTo(8);
    assertThat(lake.rows("SELECT * FROM t")).isEmpty();
  }

  @Test
  void onePlanReadsTwoVersions() throws IOException {
    lake.create("t", "n INTEGER");
    lake.insert("t", "VALUES (1)");
    long first = lake.lastSnapshot("t");
    lake.insert("t", "VALUES (2)");
    Table table = lake.table("t");
    assertThat(
            lake.rows(
                new Plan.UnionAll(List.of(table.scanVersion(first), table.scanAsOf(Instant.MAX)))))
        .containsExactly("1", "1", "2");
    assertThat(table.commitsIn(first).version()).isEqualTo(2);
    assertThatThrownBy(() -> table.scanAsOf(Instant.EPOCH))
        .hasMessageContaining("has no snapshot from 1970");
    assertThatThrownBy(() -> table.scanVersion(5)).hasMessageContaining("has no snapshot 5");
  }

  @Test
  void aTableThatAFastClockDefinedTakesRows() throws IOException {
    String head = new String(Lake.define("t", Schema.parse("n INTEGER")).metadata(), UTF_8);
    long later = Instant.now().plus(Duration.ofHours(1)).toEpochMilli();
    String ahead = head.replaceFirst("(?<=\"last-updated-ms\":)\\d+", Long.toString(later));
    assertThat(ahead).isNotEqualTo(head);
    lake.store("t", ahead.getBytes(UTF_8));
    assertThat(lake.insert("t", "VALUES (1)")).isEqualTo(1);
  }

  @Test
  void impossibleDefinitionsAreRefused() throws IOException {
    for (String partitioning :
        List.of("nothing", "day(n)", "bucket(n)", "bucket(n, 0)", "week(d)", "hour(d)", "n n")) {
      assertThatThrownBy(() -> lake.create("t", "n INTEGER, d DATE", partitioning))
          .as(partitioning)
          .isInstanceOf(BadInputException.class)
          .hasMessageStartingWith("Can't create the table t");
    }
    lake.create("t", "n BIGINT, d DATE", "day(d)");
    assertThatThrownBy(() -> lake.alter("t", new TableChange.RenameColumn("n", "d_day")))
        .hasMessageContaining("d_day is the name of one of its partition fields");
    for (TableChange change :
        List.of(
            new TableChange.DropColumn("d"),
            new TableChange.RenameColumn("n", "D"),
            new TableChange.RenameColumn("n", "$pos"),
            new TableChange.SetType("n", Type.INTEGER),
            new TableChange.AddColumn(new TableColumn("x", Type.DATE, true, null)),
            new TableChange.SetSortedBy(List.of("x")),
            new TableChange.RollBack(1))) {
      assertThatThrownBy(() -> lake.alter("t", change))
          .as("%s", change)
          .isInstanceOf(BadInputException.class)
          .hasMessageStartingWith("Can't alter the table t");
    }
  }
}
