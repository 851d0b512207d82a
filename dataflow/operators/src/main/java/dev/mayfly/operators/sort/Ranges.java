package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.exchange.Routing;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.io.IOException;
import java.util.List;

/**
 * Routes rows by their rank among a sample, so that no row of a bucket sorts after one of a later
 * bucket. That holds for any sample, since all tasks read the same committed one.
 *
 * @param sample whole rows, which one task wrote in order
 */
public record Ranges(List<Type> types, List<SortKey> keys, Inlet sample) implements Operator.Spec {
  @Override
  public Operator open(Operator input, Setup setup) throws IOException {
    Batch bounds = sample.readAll(setup, types);
    RowOrder order = new RowOrder(keys);
    return new Routing(
        input,
        Buckets.MOST,
        (batch, row) ->
            (int) (rank(order, bounds, batch, row) * Buckets.MOST / (bounds.size() + 1)));
  }

  /** How many of the bounds come before a row. */
  private static long rank(RowOrder order, Batch bounds, Batch batch, int row) {
    int from = 0;
    int to = bounds.size();
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (order.compare(bounds, middle, batch, row) < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }
}
