package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.TableWrites;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One job that writes several tables. */
class JointWritesTest {
  private final Lake lake = new Lake();

  @BeforeEach
  void createTables() throws IOException {
    lake.create("a", "id INTEGER, part INTEGER", "part");
    lake.create("b", "part INTEGER, ids BIGINT");
    lake.insert("a", "VALUES (1, 1), (2, 1), (3, 2)");
  }

  private TableWrites.Rows appending(String table, String query) throws IOException {
    return new TableWrites.Rows(TableWrite.append(lake.table(table)), Stream.of(lake.query(query)));
  }

  private TaskGraph plan(TableWrites.Rows... writes) throws IOException {
    return TableWrites.plan(List.of(writes), lake.tuning, lake.tester.catalog(), lake.costs);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void eachTableGetsItsOwnRowsThroughFaultsAndRoundsOfPlanning(int seed) throws IOException {
    lake.tester = lake.tester.withFaults(seed);
    lake.costs = seed == 0 ? Costs.CLOUD : Costs.AS_IF_LARGE;
    lake.tuning = new Tuning(Tuning.TASK_PER_FILE, 0);
    TaskGraph job =
        plan(
            appending("b", "SELECT part, count(*) FROM a GROUP BY part"),
            new TableWrites.Rows(
                TableWrite.delete(lake.table("a")),
                Stream.of(lake.query("SELECT \"$path\", \"$pos\" FROM a_ids WHERE id = 1"))),
            appending("b", "SELECT 0, count(DISTINCT id) FROM a"),
            appending("a", "VALUES (1, 3)"));

    assertThat(lake.attempt(List.of("b", "a"), job))
        .isInstanceOfSatisfying(
            TableCommit.NewHeads.class, heads -> assertThat(heads.rows()).isEqualTo(5));

    assertThat(lake.lastJob.faults().kills()).isPositive();
    assertThat(lake.rows("SELECT * FROM a")).containsExactly("1,3", "2,1", "3,2");
    assertThat(lake.rows("SELECT * FROM b")).containsExactly("0,3", "1,2", "2,1");
  }

  @Test
  void whatOneStatementReadsCountsInTheTableThatAnotherWrites() throws IOException {
    TaskGraph job =
        plan(
            appending("b", "SELECT 2, count(*) FROM a WHERE part = 2"),
            appending("a", "VALUES (9, 9)"));
    lake.insert("a", "VALUES (4, 1)");
    assertThat(lake.attempt(List.of("b", "a"), job)).isInstanceOf(TableCommit.NewHeads.class);

    lake.insert("a", "VALUES (5, 2)");
    assertThat(lake.attempt(List.of("b", "a"), job)).isInstanceOf(TableCommit.Conflict.class);
  }
}
