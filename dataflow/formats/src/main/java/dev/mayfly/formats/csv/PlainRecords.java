package dev.mayfly.formats.csv;

import dev.mayfly.formats.text.TextWindow;
import dev.mayfly.formats.value.Words;
import java.util.Arrays;

/**
 * Cuts runs of ordinary rows: the right number of fields, and no quote or control character. It
 * leaves every other record to {@link CsvTokenizer}, which would cut these alike.
 *
 * <p>The tokenizer can't look for a field's end before it has found the last one. This first lists
 * all the punctuation in a stretch of text, in loops whose rounds do not wait for each other.
 */
final class PlainRecords {
  /** A stretch and its marks stay in the processor's nearest cache. */
  private static final int STRETCH_WORDS = 1024;

  /** Times a word whose bytes are 0 or 1, gathers them as the bits of its highest byte. */
  private static final long GATHER = 0x0102040810204080L;

  private static final long LOW_BITS = ~Words.HIGH_BITS;

  private final byte separator;
  private final long separators;
  private final long quotes;
  private final int comment;
  private final int width;
  private final FalseRows falseRows;

  /** For each word of the stretch, eight bits that say which of its bytes are punctuation. */
  private final long[] bits = new long[STRETCH_WORDS + Long.BYTES];

  /** The indexes of those bytes. The ones in {@code [next, count)} are still to be used. */
  private final int[] marks = new int[(STRETCH_WORDS + 1) * Long.BYTES];

  private int next;
  private int count;
  private int stretchEnd;

  PlainRecords(CsvDialect dialect, int width, FalseRows falseRows) {
    this.separator = dialect.separator();
    this.separators = Words.ONES * separator;
    this.quotes =
        dialect.quote() == CsvDialect.NO_QUOTE ? separators : Words.ONES * dialect.quote();
    this.comment = dialect.comment();
    this.width = width;
    this.falseRows = falseRows;
  }

  /** Forgets what it knows of the window, whose bytes may have moved. */
  void reset() {
    count = 0;
    next = 0;
    stretchEnd = 0;
  }

  /**
   * Moves the window past ordinary rows that start before the index {@code stop}, and notes them
   * from {@code first} on, with {@code width + 1} cuts each as {@link CsvTokenizer#read} does.
   *
   * @return the row after the last that it noted, which is at most {@code mostRows}
   */
  int cut(TextWindow window, int stop, int[] cuts, int first, int mostRows) {
    int row = first;
    while (row < mostRows && window.position() < stop) {
      while (next < count && marks[next] < window.position()) {
        next++;
      }
      int before = row;
      row = cutMarked(window, stop, cuts, row, mostRows);
      boolean needsMarks = next == count && stretchEnd <= window.limit();
      // A row that is longer than a stretch is not worth more effort.
      if (!needsMarks || (row == before && stretchEnd - window.position() >= marks.length / 2)) {
        break;
      }
      mark(window.bytes(), window.position(), window.limit());
    }
    return row;
  }

  /** Leaves {@link #next} at {@link #count} only if it stopped for want of marks. */
  private int cutMarked(TextWindow window, int stop, int[] cuts, int first, int mostRows) {
    byte[] bytes = window.bytes();
    int[] found = marks;
    int start = window.position();
    int row = first;
    int at = row * (width + 1);
    int field = 0;
    int index = next;
    for (int end = count; index < end; index++) {
      int mark = found[index];
      if (bytes[mark] == separator && field < width - 1) {
        cuts[at + ++field] = mark;
      } else if (mark >= start) {
        int after = CsvDialect.isLineBreak(bytes[mark]) ? window.afterLineBreak(mark) : -1;
        cuts[at] = start - 1;
        cuts[at + width] = mark;
        if (after < 0
            || field < width - 1
            || bytes[start] == comment
            || falseRows.doubts(bytes, cuts, at, width)) {
          break;
        }
        start = after;
        at += width + 1;
        field = 0;
        if (++row == mostRows || start >= stop) {
          break;
        }
      }
    }
    window.moveTo(start);
    next = index;
    return row;
  }

  private void mark(byte[] bytes, int from, int limit) {
    int words = Math.min(STRETCH_WORDS, (limit - from) / Long.BYTES + 1);
    findBits(bytes, from, words);
    Arrays.fill(bits, words, words + Long.BYTES, 0);
    count = listBits(from, words);
    next = 0;
    stretchEnd = from + words * Long.BYTES;
  }

  /** The compiler turns this loop into vector instructions, but not if it writes bytes. */
  private void findBits(byte[] bytes, int from, int words) {
    long[] out = bits;
    for (int index = 0; index < words; index++) {
      long word = Words.at(bytes, from + index * Long.BYTES);
      long low = word & LOW_BITS;
      // Each sum sets a byte's high bit unless the byte is the one sought, and never carries.
      long plain =
          ((low ^ separators) + LOW_BITS)
              & ((low ^ quotes) + LOW_BITS)
              & (low + Words.ONES * (0x7f - '\r'));
      out[index] = (((~(plain | word) & Words.HIGH_BITS) >>> 7) * GATHER) >>> 56;
    }
  }

  private int listBits(int from, int words) {
    int[] out = marks;
    int listed = 0;
    for (int index = 0; index < words; index += Long.BYTES) {
      long rest = joinFour(bits, index) | joinFour(bits, index + 4) << 32;
      int base = from + index * Long.BYTES;
      int end = listed + Long.bitCount(rest);
      // Writing eight whether or not there are so many spares a branch that can't be predicted.
      do {
        rest = listFour(listFour(rest, base, out, listed), base, out, listed + 4);
        listed += 8;
      } while (rest != 0);
      listed = end;
    }
    return listed;
  }

  private static long joinFour(long[] parts, int at) {
    return parts[at] | parts[at + 1] << 8 | parts[at + 2] << 16 | parts[at + 3] << 24;
  }

  private static long listFour(long set, int base, int[] out, int at) {
    long rest = set;
    for (int index = 0; index < 4; index++) {
      out[at + index] = base + Long.numberOfTrailingZeros(rest);
      rest &= rest - 1;
    }
    return rest;
  }
}
