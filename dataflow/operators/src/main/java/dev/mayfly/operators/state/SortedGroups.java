package dev.mayfly.operators.state;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.hash.Spread;
import java.util.Arrays;

/**
 * Stores the plain numbers of a block of groups that are sorted by a {@link KeyNumbering}. One
 * thread uses it.
 *
 * <p>The keys are steps from row to row. The column with the smallest values is taken for the
 * groups' counts. Each other one is packed apart for groups of one row, of two, of a few and of
 * many, and as its distance from a multiple of the count if that is shorter. A wrong guess about
 * the counts costs only a few bytes.
 */
final class SortedGroups {
  /** The rows need to be sorted by only so many of their numbers' highest bits. */
  static final int SORTED_BITS = 33;

  private static final int CLASSES = 4;

  /** By how much a group's count is over the least. The last is for all larger ones too. */
  private static final int[] CLASS_OF_EXCESS = {0, 1, 2, 2, 2, 2, 2, 2, 3};

  private static final int NO_COUNTS = -1;

  private final Packer packer = new Packer();
  private final Spread spread = new Spread();

  /** Where each class ends in {@link #byClass}. */
  private final int[] ends = new int[CLASSES];

  private int[] byClass = {};
  private long[] scratch = {};

  /** The most that {@link #write} writes. */
  static long mostBytes(Batch batch) {
    return batch.width() * (2 * Packer.mostBytes(batch.size()) + 512);
  }

  /** Writes all of a batch's plain columns from {@code start} on, and returns where they end. */
  int write(Batch batch, KeyNumbering keys, byte[] out, int start) {
    int rows = makeRoom(batch);
    BitStream bits = new BitStream(out, start);
    keys.write(bits);
    keys.number(batch, scratch);
    writeSteps(bits, unsortedBits(keys), rows);
    int counts = chooseCounts(batch, keys);
    bits.writeNumber(counts + 1L);
    if (counts != NO_COUNTS) {
      bits.writeSeries(batch.column(counts).longs(), rows);
      classify(batch.column(counts).longs(), rows);
    }
    int at = bits.end();
    for (int column = 0; column < batch.width(); column++) {
      if (column != counts && isState(batch, keys, column)) {
        long[] values = batch.column(column).longs();
        at =
            counts == NO_COUNTS
                ? packer.pack(values, rows, out, at)
                : writeByClass(values, batch.column(counts).longs(), out, at);
      }
    }
    return at;
  }

  /** Fills in the plain columns of a batch that has its size and its other columns. */
  void read(byte[] in, int start, Batch batch, boolean[] plain) {
    int rows = makeRoom(batch);
    BitStream bits = new BitStream(in, start);
    KeyNumbering keys = KeyNumbering.read(bits);
    long[] numbers = new long[rows];
    readSteps(bits, unsortedBits(keys), numbers);
    int counts = (int) bits.readNumber() - 1;
    if (counts != NO_COUNTS) {
      bits.readSeries(batch.column(counts).longs(), rows);
      classify(batch.column(counts).longs(), rows);
    }
    int at = bits.end();
    for (int column = 0; column < batch.width(); column++) {
      if (column != counts && plain[column] && !keys.covers(column)) {
        long[] values = batch.column(column).longs();
        at =
            counts == NO_COUNTS
                ? packer.unpack(in, at, values, rows)
                : readByClass(in, at, values, batch.column(counts).longs());
      }
    }
    keys.restore(numbers, batch, spread);
  }

  private int makeRoom(Batch batch) {
    if (scratch.length < batch.size()) {
      scratch = new long[batch.size()];
      byClass = new int[batch.size()];
    }
    return batch.size();
  }

  private static boolean isState(Batch batch, KeyNumbering keys, int column) {
    return KeyNumbering.isPlain(batch.column(column)) && !keys.covers(column);
  }

  private static int unsortedBits(KeyNumbering keys) {
    return Math.max(0, keys.bits() - SORTED_BITS);
  }

  private void writeSteps(BitStream out, int unsorted, int rows) {
    long[] numbers = scratch;
    for (int row = 0; unsorted > 0 && row < rows; row++) {
      out.write(numbers[row] & BitStream.mask(unsorted), unsorted);
    }
    out.writeNumber(numbers[0] >>> unsorted);
    long signs = 0;
    for (int row = 1; row < rows; row++) {
      numbers[row - 1] = (numbers[row] >>> unsorted) - (numbers[row - 1] >>> unsorted);
      signs |= numbers[row - 1];
    }
    if (signs < 0) {
      throw new IllegalArgumentException("The rows are not sorted by their numbers");
    }
    out.writeSeries(numbers, rows - 1);
  }

  private void readSteps(BitStream in, int unsorted, long[] numbers) {
    for (int row = 0; unsorted > 0 && row < numbers.length; row++) {
      numbers[row] = in.read(unsorted);
    }
    long sorted = in.readNumber();
    in.readSeries(scratch, numbers.length - 1);
    for (int row = 0; row < numbers.length; row++) {
      numbers[row] |= sorted << unsorted;
      sorted += scratch[row];
    }
  }

  /** The narrowest column that varies, if a series can hold it. */
  private static int chooseCounts(Batch batch, KeyNumbering keys) {
    int best = NO_COUNTS;
    long narrowest = 1L << BitStream.SERIES_BITS;
    for (int column = 0; column < batch.width(); column++) {
      if (isState(batch, keys, column)) {
        long[] values = batch.column(column).longs();
        long any = 0;
        long all = -1;
        for (int row = 0, rows = batch.size(); row < rows; row++) {
          any |= values[row];
          all &= values[row];
        }
        if (any != all && any > 0 && any < narrowest) {
          best = column;
          narrowest = any;
        }
      }
    }
    return best;
  }

  /** A counting sort of the rows by their classes. */
  private void classify(long[] counts, int rows) {
    long least = Long.MAX_VALUE;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, counts[row]);
    }
    Arrays.fill(ends, 0);
    for (int row = 0; row < rows; row++) {
      int own = CLASS_OF_EXCESS[(int) Math.min(counts[row] - least, CLASS_OF_EXCESS.length - 1)];
      scratch[row] = own;
      ends[own]++;
    }
    for (int each = 0, before = 0; each < CLASSES; each++) {
      int size = ends[each];
      ends[each] = before;
      before += size;
    }
    for (int row = 0; row < rows; row++) {
      byClass[ends[(int) scratch[row]]++] = row;
    }
  }

  private int writeByClass(long[] values, long[] counts, byte[] out, int start) {
    int at = start;
    for (int each = 0, from = 0; each < CLASSES; from = ends[each++]) {
      int size = ends[each] - from;
      if (size > 0) {
        long slope = slope(values, counts, from, ends[each]);
        for (int index = 0; index < size; index++) {
          int row = byClass[from + index];
          scratch[index] =
              slope == 0 ? values[row] : Packer.unsigned(values[row] - slope * counts[row]);
        }
        BitStream bits = new BitStream(out, at);
        bits.writeNumber(slope);
        at = packer.pack(scratch, size, out, bits.end());
      }
    }
    return at;
  }

  private int readByClass(byte[] in, int start, long[] values, long[] counts) {
    int at = start;
    for (int each = 0, from = 0; each < CLASSES; from = ends[each++]) {
      int size = ends[each] - from;
      if (size > 0) {
        BitStream bits = new BitStream(in, at);
        long slope = bits.readNumber();
        at = packer.unpack(in, bits.end(), scratch, size);
        for (int index = 0; index < size; index++) {
          int row = byClass[from + index];
          values[row] =
              slope == 0 ? scratch[index] : Packer.signed(scratch[index]) + slope * counts[row];
        }
      }
    }
    return at;
  }

  /** The mean value of a row in a sample of one class, or zero if taking it away saves no bit. */
  private long slope(long[] values, long[] counts, int from, int to) {
    double sum = 0;
    double count = 0;
    long least = Long.MAX_VALUE;
    for (int index = from; index < to; index += Tiers.ROWS_PER_SAMPLE) {
      sum += (double) values[byClass[index]];
      count += (double) counts[byClass[index]];
      least = Math.min(least, values[byClass[index]]);
    }
    long slope = Math.round(sum / Math.max(1, count));
    int saved = 0;
    for (int index = from; index < to; index += Tiers.ROWS_PER_SAMPLE) {
      int row = byClass[index];
      long distance = Packer.unsigned(values[row] - slope * counts[row]);
      saved += 2 * (Tiers.bits(values[row] - least) - Tiers.bits(distance)) - 1;
    }
    return saved > 0 ? slope : 0;
  }
}
