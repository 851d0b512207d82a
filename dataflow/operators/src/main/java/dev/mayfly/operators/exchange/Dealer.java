package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.hash.Partitioner;
import dev.mayfly.operators.state.Fitting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds rows until each bucket has enough for a block. Picking a bucket's rows out of so many would
 * miss the processor's cache for every value. So each small chunk is put in order as it comes, a
 * column at a time, and a block is then made of one range from each chunk.
 */
final class Dealer {
  private static final int ROWS_PER_BUCKET = 1024;

  private final Partitioner partitioner;
  private final int buckets;
  private final long mostBytes;
  private final Batch held;
  private final Batch block;

  /** For each chunk, where its first bucket starts and where each one ends. */
  private final List<int[]> bounds = new ArrayList<>();

  Dealer(List<Type> types, Partitioner partitioner, int buckets, long mostBytes) {
    this.partitioner = partitioner;
    this.buckets = buckets;
    this.mostBytes = mostBytes;
    this.held = new Batch(types);
    this.block = new Batch(types);
  }

  /** Takes a chunk, and overwrites its hashes. */
  void add(Batch chunk, long[] hashes) {
    int[] own = new int[buckets + 1];
    int[] order = partitioner.order(hashes, chunk.size(), 0);
    own[0] = held.size();
    for (int bucket = 0; bucket < buckets; bucket++) {
      own[bucket + 1] = held.size() + partitioner.end(bucket);
    }
    bounds.add(own);
    held.appendRows(chunk, order, 0, chunk.size());
  }

  boolean isFull() {
    return held.size() >= buckets * ROWS_PER_BUCKET || held.usedBytes() > mostBytes;
  }

  /** Gives all its rows away, a block at a time. */
  void deal(Partitioner.Target target) throws IOException {
    for (int bucket = 0; bucket < buckets; bucket++) {
      for (int[] chunk : bounds) {
        for (int from = chunk[bucket]; from < chunk[bucket + 1]; ) {
          int count =
              Fitting.rows(
                  held, from, Math.min(chunk[bucket + 1] - from, Batch.ROWS - block.size()));
          block.appendRange(held, from, from + count);
          from += count;
          if (block.size() == Batch.ROWS || block.usedBytes() >= Batch.BYTES) {
            give(bucket, target);
          }
        }
      }
      give(bucket, target);
    }
    held.clear();
    bounds.clear();
  }

  private void give(int bucket, Partitioner.Target target) throws IOException {
    if (block.size() > 0) {
      target.accept(bucket, block);
      block.clear();
    }
  }
}
