package dev.mayfly.formats.value;

/**
 * Reads a whole column of a batch, if each field is up to 16 digits. One pass lines each field's
 * digits up in a word, and the compiler turns the pass that adds them up into vector instructions.
 */
final class DigitColumn {
  private static final long ZEROS = Words.ONES * '0';

  /** The digits before the last eight, once a field has had any. */
  private long[] highs = {};

  private boolean wide;

  /**
   * Takes cuts as {@link ValueParser#appendRun} does.
   *
   * @return false, with rubbish in the values, if any field is something else or over the largest
   */
  boolean read(
      byte[] bytes, int[] cuts, int field, int stride, int rows, long[] values, long largest) {
    // The cuts of fields that a line lacks run past its end.
    if (rows == 0
        || cuts[(rows - 1) * stride + field + 1] + stride + 2 * Long.BYTES > bytes.length) {
      return false;
    }
    if (!wide && lineUpShort(bytes, cuts, field, stride, rows, values)) {
      return addUp(values, rows, largest);
    }
    if (highs.length < rows) {
      highs = new long[2 * rows];
    }
    wide = lineUpLong(bytes, cuts, field, stride, rows, values);
    return wide
        && addUp(values, rows, Long.MAX_VALUE)
        && addUp(highs, rows, Long.MAX_VALUE)
        && join(highs, values, rows, largest);
  }

  private static boolean lineUpShort(
      byte[] bytes, int[] cuts, int field, int stride, int rows, long[] words) {
    int lengths = 0;
    for (int row = 0; row < rows; row++) {
      int at = row * stride + field;
      int from = cuts[at] + 1;
      int count = cuts[at + 1] - from;
      lengths |= count - 1;
      words[row] = (Words.at(bytes, from) ^ ZEROS) << (-count * Byte.SIZE);
    }
    return lengths >>> 3 == 0;
  }

  private boolean lineUpLong(
      byte[] bytes, int[] cuts, int field, int stride, int rows, long[] lows) {
    long[] first = highs;
    int lengths = 0;
    for (int row = 0; row < rows; row++) {
      int at = row * stride + field;
      int from = cuts[at] + 1;
      int count = cuts[at + 1] - from;
      lengths |= count - 1;
      int over = (count - Long.BYTES) & (Long.BYTES - count) >> 31;
      // In two steps, since a shift by 64 would be none.
      int half = (Long.BYTES - over) * (Byte.SIZE / 2);
      first[row] = (Words.at(bytes, from) ^ ZEROS) << half << half;
      lows[row] = (Words.at(bytes, from + over) ^ ZEROS) << ((over - count) * Byte.SIZE);
    }
    return lengths >>> 4 == 0;
  }

  private static boolean addUp(long[] words, int rows, long largest) {
    long wrong = 0;
    for (int row = 0; row < rows; row++) {
      long word = words[row];
      long value = Words.addUp(word);
      words[row] = value;
      wrong |= Words.beyondNine(word) | (largest - value) >>> 63;
    }
    return wrong == 0;
  }

  private static boolean join(long[] highs, long[] values, int rows, long largest) {
    long room = 0;
    for (int row = 0; row < rows; row++) {
      long value = highs[row] * 100_000_000 + values[row];
      values[row] = value;
      room |= largest - value;
    }
    return room >= 0;
  }
}
