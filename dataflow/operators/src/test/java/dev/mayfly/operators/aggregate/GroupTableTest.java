package dev.mayfly.operators.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTableTest {
  private static final Expr VALUE = new Expr.Column(2, Type.BIGINT);
  private static final Grouping TOTALS =
      new Grouping(
          List.of(Type.BIGINT, Type.BIGINT),
          List.of(
              Aggregation.of(Aggregation.Function.COUNT, VALUE),
              Aggregation.of(Aggregation.Function.SUM, VALUE)),
          false);

  /** A group's keys and states take 33 bytes, and its slot at least 9. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 11})
  void itFillsAnyMemoryAndStillFindsEveryGroup(int megabytes) {
    long memory = (long) megabytes << 20;
    GroupTable table = new GroupTable(TOTALS);
    do {
      table.add(rowsFrom(table.size()));
    } while (table.makeRoomWithin(memory));

    assertThat(memory / table.size()).isBetween(42L, 66L);
    for (int first = 0; first < table.size(); first += Batch.ROWS) {
      assertThat(table.find(rowsFrom(first)))
          .isEqualTo(IntStream.range(first, first + Batch.ROWS).toArray());
    }
  }

  private static Batch rowsFrom(long first) {
    Batch rows = new Batch(TOTALS.inputTypes());
    for (long key = first; key < first + Batch.ROWS; key++) {
      rows.column(0).appendLong(key / 7);
      rows.column(1).appendLong(key % 7);
      rows.column(2).appendLong(1);
      rows.column(3).appendLong(1);
    }
    rows.setSize(Batch.ROWS);
    return rows;
  }
}
