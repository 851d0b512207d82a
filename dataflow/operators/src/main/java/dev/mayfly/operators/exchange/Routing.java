package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.hash.Partitioner;
import dev.mayfly.operators.pipeline.Operator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Adds a column by which an exchange sends each row to a chosen bucket. It holds a number that
 * hashes to that bucket, so merges and levels of mergers need to know nothing of the choice.
 */
public final class Routing implements Operator {
  /** Chooses a row's bucket. */
  @FunctionalInterface
  public interface Choice {
    int bucketOf(Batch batch, int row);
  }

  private final Operator input;
  private final Choice choice;
  private final long[] keys;
  private final Vector added = new Vector(Type.BIGINT);

  /** An exchange with another number of buckets keeps these in their order. */
  public Routing(Operator input, int buckets, Choice choice) {
    this.input = input;
    this.choice = choice;
    this.keys = Partitioner.aKeyOfEach(buckets);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(wanted);
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    added.clear();
    for (int row = 0; row < batch.size(); row++) {
      added.appendLong(keys[choice.bucketOf(batch, row)]);
    }
    Vector[] columns = new Vector[batch.width() + 1];
    Arrays.setAll(columns, at -> at < batch.width() ? batch.column(at) : added);
    return new Batch(columns, batch.size());
  }

  @Override
  public String place(int row) {
    return input.place(row);
  }
}
