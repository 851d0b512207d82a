package dev.mayfly.operators.hash;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Deals a batch's rows to partitions by their hashes. */
public final class Partitioner {
  /** Receives one partition's rows, a few at a time. The batch is reused. */
  @FunctionalInterface
  public interface Target {
    void accept(int partition, Batch rows) throws IOException;
  }

  private final Spread spread = new Spread();
  private final int[] keys;
  private final int[] ends;
  private final Batch part;
  private int[] order = {};

  public Partitioner(List<Type> types, int[] keys, int partitions) {
    this.keys = keys;
    this.ends = new int[partitions];
    this.part = new Batch(types);
  }

  /** For each partition, a {@code BIGINT} key that the seed zero deals to it. */
  public static long[] aKeyOfEach(int partitions) {
    long[] found = new long[partitions];
    Spread spread = new Spread();
    Batch tried = new Batch(List.of(Type.BIGINT));
    int missing = partitions;
    for (long first = 1; missing > 0; first += Batch.ROWS) {
      tried.clear();
      LongStream.range(first, first + Batch.ROWS).forEach(tried.column(0)::appendLong);
      tried.setSize(Batch.ROWS);
      long[] hashes = spread.hash(tried);
      for (int row = 0; row < Batch.ROWS; row++) {
        int partition = partitionOf(hashes[row], 0, partitions);
        if (found[partition] == 0) {
          found[partition] = first + row;
          missing--;
        }
      }
    }
    return found;
  }

  private static int partitionOf(long hash, int seed, int partitions) {
    return Hasher.partition(seed == 0 ? hash : Hasher.mix(hash + seed), partitions);
  }

  /** Deals the rows. Another {@code seed} divides the same keys in an unrelated way. */
  public void deal(Batch batch, int seed, Target target) throws IOException {
    deal(batch, hash(batch), seed, target);
  }

  /** Returns the hashes of a batch's keys, valid until it is dealt. */
  public long[] hash(Batch batch) {
    return spread.hash(batch.select(keys));
  }

  /** Deals rows whose {@link #hash hashes} are known. */
  public void deal(Batch batch, long[] hashes, int seed, Target target) throws IOException {
    var _ = order(hashes, batch.size(), seed);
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

  /** Where a partition's rows end in the last {@link #order}. */
  public int end(int partition) {
    return ends[partition];
  }

  /**
   * A counting sort of row numbers by partition. It overwrites the hashes, and reuses its array.
   */
  public int[] order(long[] hashes, int rows, int seed) {
    if (order.length < rows) {
      order = new int[rows];
    }
    Arrays.fill(ends, 0);
    for (int row = 0; row < rows; row++) {
      int partition = partitionOf(hashes[row], seed, ends.length);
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
    return order;
  }
}
