package dev.mayfly.operators.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.Allocations;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SortTest {
  private static final List<Type> TYPES = List.of(Type.VARCHAR);

  /** A merge holds a block of each run, and sorting brings a run's long rows together. */
  @Test
  void blocksStaySmallWhereLongRowsMeet() throws Exception {
    Uneven input = new Uneven();
    Operator sort =
        new Sort.Spec(TYPES, List.of(new SortKey(0, true, false)), 0, Plan.Sort.NO_LIMIT)
            .open(input, new Setup(null, null, 8L << 30));
    while (input.batches >= 0) {
      sort.next(Batch.ROWS);
    }

    long merging =
        Allocations.during(
            () -> {
              Batch first = Operator.NOTHING;
              while (first.size() == 0) {
                first = sort.next(Batch.ROWS);
              }
              return first;
            });

    assertThat(merging).isLessThan(32L * Batch.BYTES);
  }

  /** The task has no context, so any request would fail. */
  @Test
  void runsThatFitInMemoryTogetherAreNotStored() throws Exception {
    Random random = new Random(1);
    Uneven input = new Uneven();
    Operator sort =
        new Sort.Spec(TYPES, List.of(new SortKey(0, true, false)), 0, Plan.Sort.NO_LIMIT)
            .open(input, new Setup(null, null, 16 << 20));

    long rows = 0;
    for (Batch next = Operator.NOTHING; next != null; next = sort.next(Batch.ROWS)) {
      input.batch.clear();
      random.longs(2000).forEach(n -> input.batch.append(Row.of(Long.toString(n))));
      rows += next.size();
    }

    assertThat(rows).isEqualTo(200_000);
  }

  /** Several runs, in which one row in 50 is long. */
  private static final class Uneven implements Operator {
    private final Batch batch = new Batch(TYPES);
    int batches = 100;

    Uneven() {
      for (int row = 0; row < 2000; row++) {
        batch.append(Row.of(row % 50 == 0 ? "x".repeat(24_000) : ""));
      }
    }

    @Override
    public Batch next(int wanted) {
      return batches-- > 0 ? batch : null;
    }

    @Override
    public String place(int row) {
      return "the row";
    }
  }
}
