package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.hash.Spread;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.KeyNumbering;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a bucket's blocks smaller by sorting their rows on a key. Numbers are then stored as short
 * steps, and a text once for all its rows. A bucket is small enough to be sorted in the processor's
 * cache.
 */
final class Compactor {
  /** A larger bucket is sorted in runs of about this size. */
  private static final long RUN_BYTES = 2 << 20;

  private static final int DIGIT_BITS = 11;

  private final int[] keys;
  private final int[] dealtBy;
  private final long runBytes;
  private final Spread spread = new Spread();
  private final Blocks codec = new Blocks();
  private final Hasher hasher = new Hasher();
  private final Batch part;
  private final Batch run;
  private final int[] starts = new int[1 << DIGIT_BITS];
  private int[] order = {};
  private int[] spare = {};
  private long[] numbers = {};

  Compactor(ExchangeWriter.Spec spec, long memory) {
    this.keys = spec.sortKeys();
    this.dealtBy = spec.keys();
    this.runBytes = Math.min(RUN_BYTES, memory);
    this.part = new Batch(spec.types());
    this.run = new Batch(spec.types());
  }

  /** Returns the same rows in other blocks. */
  List<byte[]> compact(List<byte[]> blocks, int bucket) {
    List<byte[]> compacted = new ArrayList<>();
    for (int index = 0; index < blocks.size(); index++) {
      codec.decode(blocks.get(index), part);
      run.appendRange(part, 0, part.size());
      if (index == blocks.size() - 1 || run.usedBytes() > runBytes) {
        compactRun(bucket, compacted);
        run.clear();
      }
    }
    return compacted;
  }

  /** Sorts by the numbers, unless they have few bits to save and there is a text. */
  private void compactRun(int bucket, List<byte[]> compacted) {
    int rows = run.size();
    if (order.length < rows) {
      order = new int[2 * rows];
      spare = new int[2 * rows];
      numbers = new long[2 * rows];
    }
    KeyNumbering numbering = KeyNumbering.of(run, keys, dealtBy, spread);
    Vector text = longestText();
    boolean byNumbers = numbering.widestBits() > (text == null ? 0 : DIGIT_BITS);
    if (byNumbers || text == null) {
      numbering.number(run, numbers);
      sort(numbers, numbering.bits());
    } else {
      // Equal texts only have to meet, and two digits of a hash rarely let another come between.
      sort(hasher.hash(new Batch(new Vector[] {text}, rows)), 2 * DIGIT_BITS);
    }
    for (int from = 0; from < rows; from += part.size()) {
      part.fill(run, order, from, rows);
      compacted.add(
          byNumbers ? codec.encodeSorted(part, bucket, numbering) : codec.encode(part, bucket));
    }
  }

  private @Nullable Vector longestText() {
    Vector longest = null;
    for (int key : keys) {
      Vector column = run.column(key);
      if (column.isText() && (longest == null || column.usedBytes() > longest.usedBytes())) {
        longest = column;
      }
    }
    return longest;
  }

  /** A radix sort of the run's row numbers. Those whose highest bits agree stay in any order. */
  private void sort(long[] values, int bits) {
    for (int row = 0; row < run.size(); row++) {
      order[row] = row;
    }
    for (int shift = Math.max(0, bits - Blocks.SORTED_BITS); shift < bits; shift += DIGIT_BITS) {
      sortByDigit(values, run.size(), shift);
    }
  }

  private void sortByDigit(long[] values, int rows, int shift) {
    int mask = starts.length - 1;
    Arrays.fill(starts, 0);
    for (int row = 0; row < rows; row++) {
      starts[(int) (values[row] >>> shift) & mask]++;
    }
    for (int digit = 0, before = 0; digit < starts.length; digit++) {
      int count = starts[digit];
      starts[digit] = before;
      before += count;
    }
    int[] sorted = spare;
    for (int index = 0; index < rows; index++) {
      int row = order[index];
      sorted[starts[(int) (values[row] >>> shift) & mask]++] = row;
    }
    spare = order;
    order = sorted;
  }
}
