package dev.mayfly.formats.csv;

import dev.mayfly.formats.value.Words;

/**
 * Lists the separators, quotes and control characters in a stretch of text, in loops whose rounds
 * do not wait for each other.
 */
final class Punctuation {
  /** A stretch and its marks stay in the processor's nearest cache. */
  static final int STRETCH_BYTES = 8 << 10;

  /** The room that a list needs for one more stretch. */
  static final int MOST_MARKS = STRETCH_BYTES + Long.BYTES;

  /** Times a word whose bytes are 0 or 1, gathers them as the bits of its highest byte. */
  private static final long GATHER = 0x0102040810204080L;

  private static final long LOW_BITS = ~Words.HIGH_BITS;

  private final long separators;
  private final long quotes;

  /** For each word of the stretch, eight bits that say which of its bytes are punctuation. */
  private final long[] bits = new long[STRETCH_BYTES / Long.BYTES + Long.BYTES];

  private int end;

  Punctuation(CsvDialect dialect) {
    separators = Words.ONES * dialect.separator();
    quotes = dialect.quote() == CsvDialect.NO_QUOTE ? separators : Words.ONES * dialect.quote();
  }

  /** Where the last stretch ended. */
  int end() {
    return end;
  }

  /**
   * Adds the indexes of one stretch's marks to a list, and returns its new length. The stretch
   * takes in the byte at {@code last} if it can, and up to seven more.
   */
  int list(byte[] bytes, int from, int last, int[] marks, int listed) {
    int words = Math.min(STRETCH_BYTES / Long.BYTES, (last - from) / Long.BYTES + 1);
    findBits(bytes, from, words);
    for (int index = words; index % Long.BYTES != 0; index++) {
      bits[index] = 0;
    }
    end = from + words * Long.BYTES;
    return listBits(from, words, marks, listed);
  }

  /** Counts the separators from an index to the end of the last stretch, which began there. */
  int separatorsFrom(byte[] bytes, int from) {
    int words = (end - from) / Long.BYTES;
    long found = 0;
    for (int index = 0; index < words; index++) {
      long word = Words.at(bytes, from + index * Long.BYTES);
      found +=
          Long.bitCount(~((((word & LOW_BITS) ^ separators) + LOW_BITS) | word) & Words.HIGH_BITS);
    }
    return (int) found;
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

  private int listBits(int from, int words, int[] out, int before) {
    int listed = before;
    for (int index = 0; index < words; index += Long.BYTES) {
      long rest = joinFour(bits, index) | joinFour(bits, index + 4) << 32;
      int base = from + index * Long.BYTES;
      int after = listed + Long.bitCount(rest);
      // Writing eight whether or not there are so many spares a branch that can't be predicted.
      do {
        rest = listFour(listFour(rest, base, out, listed), base, out, listed + 4);
        listed += 8;
      } while (rest != 0);
      listed = after;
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
