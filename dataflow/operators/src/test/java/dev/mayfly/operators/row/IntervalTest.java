package dev.mayfly.operators.row;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Evaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class IntervalTest {
  private static final long[] EDGES = {
    Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, Long.MAX_VALUE - 1, Long.MAX_VALUE
  };

  @Test
  void itChoosesTheRowsThatTheConditionsDo() {
    Vector column = new Vector(Type.BIGINT);
    for (int copy = 0; copy < 11; copy++) {
      Arrays.stream(EDGES).forEach(column::appendLong);
      column.appendNull();
    }
    List<Expr> conditions = new ArrayList<>();
    for (Expr.Comparison comparison : Expr.Comparison.values()) {
      for (long edge : EDGES) {
        conditions.add(
            new Expr.Compare(comparison, new Expr.Column(0, Type.BIGINT), Exprs.literal(edge)));
      }
    }
    int tried = 0;
    for (Expr first : conditions) {
      for (Expr second : conditions) {
        tried += check(List.of(first, second), column) ? 1 : 0;
      }
    }
    assertThat(tried).isGreaterThan(400);
  }

  private static boolean check(List<Expr> conditions, Vector column) {
    Interval interval = Interval.of(conditions);
    if (interval != null) {
      int rows = column.size();
      long[] met =
          Evaluator.of(Exprs.and(conditions))
              .evaluate(new Batch(new Vector[] {column}, rows))
              .longs();
      int[] places = new int[rows];
      assertThat(Arrays.copyOf(places, interval.select(column, rows, places)))
          .as("%s", conditions)
          .isEqualTo(IntStream.range(0, rows).filter(row -> met[row] == 1).toArray());
    }
    return interval != null;
  }
}
