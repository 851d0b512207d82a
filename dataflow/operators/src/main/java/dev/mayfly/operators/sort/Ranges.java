package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.exchange.Routing;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Routes rows by their rank among a sample, so that no row of a bucket sorts after one of a later
 * bucket. That holds for any sample, since all tasks read the same committed one.
 *
 * @param partsTies whether rows that are equal in the keys may go to different buckets
 * @param routes the most buckets among which it divides them
 * @param sample whole rows, which one task wrote in order
 */
public record Ranges(
    List<Type> types, List<SortKey> keys, boolean partsTies, int routes, Inlet sample)
    implements Operator.Spec {
  /** The same, in a stage where the sample comes this much later among the inputs. */
  public Ranges movedBy(int places) {
    return new Ranges(types, keys, partsTies, routes, sample.movedBy(places));
  }

  @Override
  public Operator open(Operator input, Setup setup) throws IOException {
    Batch bounds = sample.readAll(setup, types);
    RowOrder order = new RowOrder(keys);
    long[] scores = new long[bounds.size()];
    Arrays.setAll(scores, row -> score(bounds, row));
    SplittableRandom random = new SplittableRandom(setup.context().origin());
    return new Routing(
        input,
        routes,
        (batch, row) ->
            (int) (rank(order, bounds, scores, batch, row, random) * routes / (bounds.size() + 1)));
  }

  private long score(Batch batch, int row) {
    return keys.isEmpty()
        ? 0
        : RowOrder.score(keys.getFirst(), batch.column(keys.getFirst().column()), row);
  }

  /** How many of the bounds come before a row. Their scores tell that for most. */
  private long rank(
      RowOrder order, Batch bounds, long[] scores, Batch batch, int row, SplittableRandom random) {
    long score = score(batch, row);
    int from = countBelow(scores, score);
    int to = from;
    if (from < scores.length && scores[from] == score) {
      to = score == Long.MAX_VALUE ? scores.length : countBelow(scores, score + 1);
    }
    int first = search(order, bounds, from, to, batch, row, 0);
    if (!partsTies || first == to || order.compare(bounds, first, batch, row) != 0) {
      return first;
    }
    // Identical rows may lie on either side of the bounds that they equal.
    int end = search(order, bounds, first, to, batch, row, 1);
    return random.nextInt(first, end + 1);
  }

  /** The first of some bounds that does not come before a row, or with {@code past}, equal it. */
  private int search(
      RowOrder order, Batch bounds, int start, int end, Batch batch, int row, int past) {
    int from = start;
    int to = end;
    while (from < to) {
      int middle = (from + to) >>> 1;
      if ((partsTies
              ? order.compare(bounds, middle, batch, row)
              : order.compareKeys(bounds, middle, batch, row))
          < past) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  /** A binary search that needs no branch on the values. */
  private static int countBelow(long[] sorted, long value) {
    int count = 0;
    for (int left = sorted.length; left > 0; left >>= 1) {
      count += sorted[count + (left >> 1)] < value ? left - (left >> 1) : 0;
    }
    return count;
  }
}
