package dev.mayfly.operators.join;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.Hasher;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of one key column of a join's table, in few enough bits to stay in the cache. Numbers
 * that lie close together get a bit each, and others a Bloom filter. It may hold a value that was
 * never added. Once it is filled, any thread may ask it.
 *
 * <p>A value stands for its code: a text's hash, or the low 64 bits of anything else.
 */
final class KeySet {
  private static final long MOST_BITS = 1 << 26;

  /** A bit for each number is used if it takes no more than this for each row. */
  private static final int EXACT_BITS_PER_ROW = 1024;

  /** With three bits of one word for each value, under 1% of other values pass. */
  private static final int BLOOM_BITS_PER_ROW = 16;

  private static final int LEAST_BITS = 1 << 15;

  /** A range of more values than this is not tried one value at a time. */
  private static final int MOST_TRIED = Long.SIZE;

  private static final int MOST_LISTED = 1 << 16;
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private final long least;
  private final long greatest;
  private final boolean exact;
  private final long[] words;

  /** A few scattered codes in order, since a Bloom filter can't say if a range has any. */
  private final long @Nullable [] listed;

  /** Holds the first {@code count} codes, in no more than about {@code mostBytes}. */
  KeySet(long[] codes, int count, long mostBytes) {
    long low = count == 0 ? 0 : codes[0];
    long high = low;
    for (int row = 0; row < count; row++) {
      low = Math.min(low, codes[row]);
      high = Math.max(high, codes[row]);
    }
    least = low;
    greatest = high;
    long mostBits = Math.clamp(Byte.SIZE * mostBytes, LEAST_BITS, MOST_BITS);
    exact =
        Long.compareUnsigned(
                high - low, Math.clamp((long) EXACT_BITS_PER_ROW * count, LEAST_BITS, mostBits))
            < 0;
    long bloomBits =
        Long.highestOneBit(Math.clamp(2L * BLOOM_BITS_PER_ROW * count, LEAST_BITS, mostBits));
    words = new long[(int) (exact ? (high - low) / Long.SIZE + 1 : bloomBits / Long.SIZE)];
    add(codes, count);
    listed = exact || count > MOST_LISTED ? null : Arrays.copyOf(codes, count);
    if (listed != null) {
      Arrays.sort(listed);
    }
  }

  /** Returns the code of each row, valid until the hasher is next used. */
  static long[] codes(Vector column, int rows, Hasher hasher) {
    return column.isText() ? hasher.hash(new Batch(new Vector[] {column}, rows)) : column.longs();
  }

  private void add(long[] codes, int count) {
    for (int row = 0; row < count; row++) {
      if (exact) {
        long offset = codes[row] - least;
        words[(int) (offset >>> 6)] |= 1L << offset;
      } else {
        long hash = scramble(codes[row]);
        words[wordOf(hash)] |= bitsOf(hash);
      }
    }
  }

  private static long scramble(long code) {
    return (code ^ (code >>> 29)) * GOLDEN;
  }

  private int wordOf(long hash) {
    return (int) (hash >>> 26) & (words.length - 1);
  }

  private static long bitsOf(long hash) {
    return (1L << (hash >>> 58)) | (1L << (hash >>> 52)) | (1L << (hash >>> 46));
  }

  /** Writes the places of the codes that it may hold, and returns how many there are. */
  int select(long[] codes, int count, int[] places) {
    int found = 0;
    for (int first = 0; first < count; first += Long.SIZE) {
      int end = Math.min(count, first + Long.SIZE);
      found =
          Selection.addPlaces(
              exact ? heldExactly(codes, first, end) : likelyHeld(codes, first, end),
              first,
              places,
              found);
    }
    return found;
  }

  /** Returns a bit for each row. Neither loop has a branch, which would often be a coin's toss. */
  private long heldExactly(long[] codes, int first, int end) {
    long range = greatest - least;
    long bits = 0;
    for (int row = first; row < end; row++) {
      long offset = codes[row] - least;
      long inside = ~((offset | (range - offset)) >> 63);
      bits |= (((words[(int) ((offset & inside) >>> 6)] & inside) >>> offset) & 1) << row;
    }
    return bits;
  }

  private long likelyHeld(long[] codes, int first, int end) {
    long bits = 0;
    for (int row = first; row < end; row++) {
      long hash = scramble(codes[row]);
      long word = words[wordOf(hash)];
      bits |=
          ((word >>> (hash >>> 58)) & (word >>> (hash >>> 52)) & (word >>> (hash >>> 46)) & 1)
              << row;
    }
    return bits;
  }

  /** Whether it may hold a code in {@code [from, to]}. */
  boolean mayHoldAny(long from, long to) {
    long first = Math.max(from, least);
    long last = Math.min(to, greatest);
    if (first > last) {
      return false;
    } else if (exact) {
      return hasBit(first - least, last - least);
    } else if (listed != null) {
      int at = Arrays.binarySearch(listed, first);
      return at >= 0 || listed[-at - 1] <= last;
    } else if (Long.compareUnsigned(last - first, MOST_TRIED) >= 0) {
      return true;
    }
    long[] all = LongStream.rangeClosed(first, last).toArray();
    return likelyHeld(all, 0, all.length) != 0;
  }

  private boolean hasBit(long first, long last) {
    int lastWord = (int) (last >>> 6);
    long mask = -1L << first;
    for (int word = (int) (first >>> 6); word < lastWord; word++, mask = -1) {
      if ((words[word] & mask) != 0) {
        return true;
      }
    }
    return (words[lastWord] & mask & (-1L >>> ~last)) != 0;
  }
}
