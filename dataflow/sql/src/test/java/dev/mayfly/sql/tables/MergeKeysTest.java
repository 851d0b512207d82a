package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.tables.TableWrite;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A MERGE whose source has keys of another type than its table. */
class MergeKeysTest {
  private final Lake lake = new Lake();

  private TaskGraph merging(String key) throws IOException {
    return lake.plan(
        TableWrite.merge(lake.table("t")),
        lake.query(
            "SELECT \"$path\", \"$pos\", TRUE, 99 FROM (SELECT "
                + key
                + " AS id) s LEFT JOIN t_ids t ON s.id = t.id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT", "DECIMAL(12,2)"})
  void conflictsOnlyWithARowThatItWouldHaveMatched(String type) throws IOException {
    lake.create("t", "id INTEGER");
    TaskGraph apart = merging("CAST(6 AS " + type + ")");
    TaskGraph meeting = merging("CAST(7 AS " + type + ")");
    lake.insert("t", "VALUES (7)");

    assertThat(lake.attempt("t", meeting)).isInstanceOf(TableCommit.Conflict.class);
    assertThat(lake.commit("t", apart)).isEqualTo(1);
  }
}
