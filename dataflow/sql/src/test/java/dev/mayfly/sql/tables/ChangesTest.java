package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableWrite;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangesTest {
  private final Lake lake = new Lake();

  @BeforeEach
  void createTable() throws IOException {
    lake.create("t", "id INTEGER, part INTEGER", "part");
    lake.insert("t", "VALUES (1, 1), (2, 1), (3, 2), (4, 2), (5, NULL)");
  }

  private List<String> rows() throws IOException {
    return lake.rows("SELECT * FROM t");
  }

  private TaskGraph upserting(String rows) throws IOException {
    return lake.plan(
        TableWrite.merge(lake.table("t")),
        lake.query(
            "SELECT \"$path\", \"$pos\", TRUE, s.id, s.part FROM (VALUES "
                + rows
                + ") s(id, part) LEFT JOIN t_ids t ON s.id = t.id"));
  }

  private TaskGraph overwriting(String rows) throws IOException {
    return lake.plan(TableWrite.overwritePartitions(lake.table("t")), lake.query(rows));
  }

  private TaskGraph overwriting(int column, int value, String rows) throws IOException {
    Table table = lake.table("t");
    Expr named =
        Exprs.compare(
            Expr.Comparison.EQUAL, Exprs.column(table.schema(), column), Exprs.literal(value));
    return lake.plan(TableWrite.overwriteWhere(table, named), lake.query(rows));
  }

  private void assertConflicts(TaskGraph job) throws IOException {
    assertThat(lake.attempt("t", job)).isInstanceOf(TableCommit.Conflict.class);
  }

  @Test
  void aDeleteRewritesOnlyTheFilesThatHoldItsRows() throws IOException {
    List<String> others = lake.files("SELECT * FROM t WHERE id > 2");
    assertThat(lake.commit("t", lake.deleting("t", "id IN (SELECT min(id) FROM t)"))).isEqualTo(1);
    assertThat(rows()).containsExactly("2,1", "3,2", "4,2", "5,");
    assertThat(lake.files("SELECT * FROM t")).hasSize(3).containsAll(others);
  }

  @Test
  void aRowKeepsItsPositionWhenAFilterDropsThoseBeforeIt() throws IOException {
    lake.insert("t", "SELECT CAST(n AS INTEGER), 7 FROM UNNEST(sequence(6, 9000)) AS s(n)");
    assertThat(lake.commit("t", lake.deleting("t", "id % 3000 = 7"))).isEqualTo(3);
    assertThat(lake.commit("t", lake.deleting("t", "id % 3000 NOT IN (7, 8)"))).isEqualTo(8994);
    assertThat(rows()).containsExactly("3008,7", "6008,7", "8,7");
  }

  @Test
  void filesWhoseRowsAllGoAreNotRead() throws IOException {
    lake.store.delete(lake.files("SELECT * FROM t WHERE part = 1"));
    assertThat(lake.commit("t", lake.deleting("t", "id <= 3"))).isEqualTo(3);
    assertThat(rows()).containsExactly("4,2", "5,");
    lake.store.delete(lake.files("SELECT * FROM t"));
    assertThat(lake.commit("t", lake.deleting("t", "TRUE"))).isEqualTo(2);
    assertThat(rows()).isEmpty();
  }

  @Test
  void aMergeMovesAndInsertsRowsUnderFaults() throws IOException {
    Table start = lake.table("t");
    for (int seed = 0; seed < 6; seed++) {
      lake.store("t", start);
      lake.tester = lake.tester.withFaults(seed);
      lake.costs = seed % 2 == 0 ? Costs.CLOUD : Costs.AS_IF_LARGE;
      lake.tuning = new Tuning(Tuning.TASK_PER_FILE, seed % 3);
      assertThat(lake.commit("t", upserting("(1, 2), (6, 3), (7, 3)"))).isEqualTo(3);
      assertThat(rows()).containsExactly("1,2", "2,1", "3,2", "4,2", "5,", "6,3", "7,3");
      assertThat(lake.lastJob.faults().kills()).isPositive();
    }
  }

  @Test
  void aRowThatIsMatchedTwiceIsRefused() {
    assertThatThrownBy(() -> lake.commit("t", upserting("(1, 2), (1, 3)")))
        .hasMessageContaining("matches more than one source row");
  }

  @Test
  void anOverwriteReplacesWholePartitions() throws IOException {
    assertThat(lake.commit("t", overwriting("VALUES (8, 2), (9, NULL)"))).isEqualTo(2);
    assertThat(rows()).containsExactly("1,1", "2,1", "8,2", "9,");
    assertThatThrownBy(() -> overwriting(0, 1, "VALUES (1, 1)"))
        .hasMessageContaining("must name whole partitions");
    assertThatThrownBy(() -> lake.commit("t", overwriting(1, 1, "VALUES (1, 1), (1, NULL)")))
        .hasMessageContaining("rows for other partitions");
    assertThat(lake.commit("t", overwriting(1, 1, "SELECT * FROM t WHERE id = 0"))).isZero();
    assertThat(rows()).containsExactly("8,2", "9,");
    lake.alter("t", new TableChange.SetPartitioning(List.of("id")));
    assertThatThrownBy(() -> overwriting("VALUES (8, 3)"))
        .hasMessageContaining("before its partitioning was changed");
    lake.alter("t", new TableChange.SetPartitioning(List.of()));
    assertThatThrownBy(() -> overwriting("VALUES (8, 3)"))
        .hasMessageContaining("before its partitioning was changed");
    lake.commit("t", lake.deleting("t", "TRUE"));
    lake.insert("t", "VALUES (7, 1)");
    lake.commit("t", overwriting("VALUES (8, 3)"));
    assertThat(rows()).containsExactly("8,3");
  }

  @Test
  void writesOfDifferentRowsCommitInAnyOrder() throws IOException {
    for (TaskGraph job :
        List.of(
            lake.deleting("t", "part = 1 AND id = 1"),
            overwriting("VALUES (8, 2)"),
            lake.deleting("t", "part IS NULL"),
            lake.inserting("t", "VALUES (1, 1)"))) {
      lake.commit("t", job);
    }
    assertThat(rows()).containsExactly("1,1", "2,1", "8,2");
  }

  @Test
  void anAddedRowThatWouldHaveMatchedIsAConflict() throws IOException {
    List<TaskGraph> late =
        List.of(
            lake.deleting("t", "id = 9"),
            lake.deleting("t", "TRUE"),
            overwriting("VALUES (1, 7)"),
            overwriting(1, 7, "VALUES (1, 7)"),
            upserting("(9, 8)"),
            lake.inserting("t", "SELECT CAST(count(*) AS INTEGER), 0 FROM t"));
    lake.commit("t", upserting("(9, 7)"));
    for (TaskGraph job : late) {
      assertConflicts(job);
    }
  }

  @Test
  void aMergeConflictsOnlyWithRowsInTheRangeOfItsSourcesKeys() throws IOException {
    TaskGraph apart = upserting("(1, 2), (7, 2)");
    TaskGraph meeting = upserting("(8, 2), (9, 2)");
    lake.insert("t", "VALUES (9, 1), (20, 1)");
    lake.insert("t", "VALUES (0, 1), (NULL, 1)");

    assertThat(lake.commit("t", apart)).isEqualTo(2);
    assertConflicts(meeting);
  }

  @Test
  void aRewriteBringsBackNoRowThatWasDeletedMeanwhile() throws IOException {
    for (String rival : List.of("id = 2", "part = 1")) {
      TaskGraph late = lake.deleting("t", "id = 1");
      lake.commit("t", lake.deleting("t", rival));
      assertConflicts(late);
    }
  }

  @Test
  void aRollBackOrANewDefinitionIsAConflict() throws IOException {
    long first = lake.lastSnapshot("t");
    lake.insert("t", "VALUES (6, 6)");
    TaskGraph reading = lake.deleting("t", "id = 6");
    TaskGraph blind = lake.inserting("t", "VALUES (7, 7)");
    lake.alter("t", new TableChange.RollBack(first));
    assertConflicts(reading);
    lake.commit("t", blind);
    lake.alter("t", new TableChange.SetType("id", Type.BIGINT));
    assertConflicts(blind);
    lake.create("t", "id INTEGER, part INTEGER", "part");
    assertConflicts(blind);
  }

  /** Each query needs only the first partition, unless it ends in a comment that says otherwise. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "t WHERE part = 1 AND EXISTS (SELECT 1 FROM t x WHERE x.part = t.part AND x.id > t.id)",
        "t WHERE part = 1 AND NOT EXISTS (SELECT 1 FROM t x WHERE x.part = t.part AND x.id > t.id)",
        "t WHERE part = 1 AND id < (SELECT max(id) FROM t x WHERE x.part = t.part)",
        "t WHERE part = 1 AND part IN (SELECT part FROM t GROUP BY part HAVING count(*) > 1)",
        "t JOIN t x ON x.part = t.part JOIN t y ON y.part = x.part WHERE y.part BETWEEN 0 AND 1",
        "(SELECT *, row_number() OVER (PARTITION BY part ORDER BY id) AS n FROM t) t WHERE part = 1"
            + " AND n = 1",
        "(SELECT *, row_number() OVER (PARTITION BY id ORDER BY part) AS n FROM t) t WHERE part = 1"
            + " AND n = 1 /* all */",
        "t WHERE part = 1 AND EXISTS (SELECT 1 FROM t x WHERE x.part >= t.part AND x.id = t.id) /*"
            + " all */",
        "t WHERE part = 1 AND EXISTS (SELECT 1 FROM t x WHERE x.part = t.part + 1) /* all */",
        "t WHERE part = 1 AND part IN (SELECT part FROM t ORDER BY id LIMIT 2) /* all */",
        "t LEFT JOIN t x ON x.part = t.part AND x.part = 1 /* all */"
      })
  void aConditionCountsForEveryReadThatItImplies(String from) throws IOException {
    TaskGraph job = lake.inserting("t", "SELECT t.id, 7 FROM " + from);
    lake.insert("t", "VALUES (1, 2)");
    if (!from.endsWith("/* all */")) {
      lake.commit("t", job);
      lake.insert("t", "VALUES (9, 1)");
    }
    assertConflicts(job);
  }
}
