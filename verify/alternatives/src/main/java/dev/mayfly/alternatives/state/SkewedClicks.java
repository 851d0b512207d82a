package dev.mayfly.alternatives.state;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Source;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Rows of account, day, and bytes twice, with a million accounts at Zipf 1.1. A position is a row.
 */
record SkewedClicks() implements Source.Spec {
  static final List<Type> TYPES = Collections.nCopies(4, Type.BIGINT);

  /** The count and the sum of the bytes, by account and day. */
  static final Grouping TOTALS =
      new Grouping(
          TYPES.subList(0, 2),
          List.of(
              Aggregation.of(Aggregation.Function.COUNT, new Expr.Column(2, Type.BIGINT)),
              Aggregation.of(Aggregation.Function.SUM, new Expr.Column(2, Type.BIGINT))),
          false);

  private static final double ACCOUNTS = 1_000_000;
  private static final double TAIL = -0.1;

  @Override
  public Source open(Setup setup) {
    return new Rows(setup.context().position(), setup.context().end());
  }

  private static final class Rows implements Source {
    private final Batch batch = new Batch(TYPES);
    private final long end;
    private long position;

    Rows(long position, long end) {
      this.position = position;
      this.end = end;
    }

    @Override
    public @Nullable Batch next(int wanted) {
      SplittableRandom random = new SplittableRandom(position);
      double span = 1 - Math.pow(ACCOUNTS, TAIL);
      batch.clear();
      for (; position < end && batch.size() < wanted; position++) {
        long bytes = random.nextLong(200, 200_000);
        batch.column(0).appendLong((long) Math.pow(1 - span * random.nextDouble(), 1 / TAIL));
        batch.column(1).appendLong(random.nextInt(7));
        batch.column(2).appendLong(bytes);
        batch.column(3).appendLong(bytes);
        batch.setSize(batch.size() + 1);
      }
      return batch.size() == 0 ? null : batch;
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public String place(int row) {
      return "a generated row";
    }
  }
}
