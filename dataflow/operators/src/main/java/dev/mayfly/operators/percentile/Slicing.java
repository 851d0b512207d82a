package dev.mayfly.operators.percentile;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.exchange.Routing;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.util.List;

/**
 * Adds a key that divides a group by its values, so that several tasks can each tally some.
 *
 * @param columns those of the values, of which a row has at most one that is not null
 */
public record Slicing(List<Integer> columns) implements Operator.Spec {
  private static final int SLICES = 256;

  @Override
  public Operator open(Operator input, Setup setup) {
    return new Routing(input, SLICES, this::sliceOf);
  }

  private int sliceOf(Batch batch, int row) {
    long value = 0;
    for (int at = 0; at < columns.size(); at++) {
      value |= batch.column(columns.get(at)).getLong(row);
    }
    return Hasher.partition(Hasher.mix(value), SLICES);
  }
}
