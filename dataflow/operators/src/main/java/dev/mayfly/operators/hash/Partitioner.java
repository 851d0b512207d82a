package dev.mayfly.operators.hash;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Deals a batch's rows to partitions by their hashes. */
public final class Partitioner {
  /** Receives one partition's rows, a few at a time. The batch is reused. */
  @FunctionalInterface
  public interface Target {
    void accept(int partition, Batch rows) throws IOException;
  }

  private final Hasher hasher = new Hasher();
  private final int[] keys;
  private final int[] ends;
  private final Batch part;
  private int[] order = {};

  public Partitioner(List<Type> types, int[] keys, int partitions) {
    this.keys = keys;
    this.ends = new int[partitions];
    this.part = new Batch(types);
  }

  /** Deals the rows. Another {@code seed} divides the same keys in an unrelated way. */
  public void deal(Batch batch, int seed, Target target) throws IOException {
    deal(batch, hash(batch), seed, target);
  }

  /** Returns the hashes of a batch's keys, valid until it is dealt. */
  public long[] hash(Batch batch) {
    return hasher.hash(batch.select(keys));
  }

  /** Deals rows whose {@link #hash hashes} are known. */
  public void deal(Batch batch, long[] hashes, int seed, Target target) throws IOException {
    if (order.length < batch.size()) {
      order = new int[batch.size()];
    }
    sort(hashes, batch.size(), seed);
    int from = 0;
    for (int partition = 0; partition < ends.length; partition++) {
      while (from < ends[partition]) {
        int to = Math.min(ends[partition], from + Batch.ROWS);
        part.clear();
        part.appendRows(batch, order, from, to);
        target.accept(partition, part);
        from = to;
      }
    }
  }

  /** A counting sort of row numbers by partition, which overwrites the hashes. */
  private void sort(long[] hashes, int rows, int seed) {
    Arrays.fill(ends, 0);
    for (int row = 0; row < rows; row++) {
      int partition = Hasher.partition(Hasher.mix(hashes[row] + seed), ends.length);
      hashes[row] = partition;
      ends[partition]++;
    }
    int start = 0;
    for (int partition = 0; partition < ends.length; partition++) {
      int count = ends[partition];
      ends[partition] = start;
      start += count;
    }
    for (int row = 0; row < rows; row++) {
      order[ends[(int) hashes[row]]++] = row;
    }
  }
}
