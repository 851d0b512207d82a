package dev.mayfly.formats.compressed;

import java.io.IOException;
import java.util.Arrays;

/**
 * A table that decodes one of DEFLATE's prefix codes (RFC 1951, 3.2.2). The next {@code rootBits}
 * of input index it, and longer codes lead on to a second table in the same array.
 *
 * <p>An entry holds, from the lowest bit: the bits that the symbol takes with its extra bits (8),
 * those of its code alone (4), its kind (4), and its value or its second table's index (16).
 */
final class Codes {
  static final int LONGEST = 15;
  static final int LITERAL = 1 << 12;
  static final int LONGER = 1 << 13;
  static final int END = 1 << 14;
  static final int INVALID = 1 << 15;

  static final int LENGTH_ROOT_BITS = 11;
  static final int DISTANCE_ROOT_BITS = 8;

  private static final int[] LENGTH_MEANINGS = lengthMeanings();
  private static final int[] DISTANCE_MEANINGS = distanceMeanings();

  final int[] table;
  private final int rootBits;
  private final int[] meanings;

  private Codes(int rootBits, int longest, int[] meanings) {
    this.rootBits = rootBits;
    this.meanings = meanings;
    table = new int[(1 << rootBits) + (meanings.length << (longest - rootBits))];
  }

  static Codes ofLiteralsAndLengths() {
    return new Codes(LENGTH_ROOT_BITS, LONGEST, LENGTH_MEANINGS);
  }

  static Codes ofDistances() {
    return new Codes(DISTANCE_ROOT_BITS, LONGEST, DISTANCE_MEANINGS);
  }

  /** The code in which a block gives the lengths of its other two. Symbols are literals. */
  static Codes ofCodeLengths() {
    return new Codes(7, 7, Arrays.copyOf(LENGTH_MEANINGS, 19));
  }

  private static int[] lengthMeanings() {
    int[] meanings = new int[288];
    Arrays.setAll(meanings, symbol -> symbol < 256 ? symbol << 16 | LITERAL : INVALID);
    meanings[256] = END;
    for (int code = 0, length = 3; code < 28; code++) {
      int extra = Math.max(0, code / 4 - 1);
      meanings[257 + code] = length << 16 | extra;
      length += 1 << extra;
    }
    meanings[285] = 258 << 16;
    return meanings;
  }

  private static int[] distanceMeanings() {
    int[] meanings = new int[32];
    Arrays.fill(meanings, INVALID);
    for (int code = 0, distance = 1; code < 30; code++) {
      int extra = Math.max(0, code / 2 - 1);
      meanings[code] = distance << 16 | extra;
      distance += 1 << extra;
    }
    return meanings;
  }

  /** Fills the table from each symbol's code length, which is zero for a symbol with no code. */
  void build(byte[] lengths, int from, int symbols) throws IOException {
    int[] next = firstCodes(lengths, from, symbols);
    int rootSize = 1 << rootBits;
    int secondSize = 1 << (LONGEST - rootBits);
    int free = rootSize;
    Arrays.fill(table, 0, rootSize, INVALID);
    for (int symbol = 0; symbol < symbols; symbol++) {
      int length = lengths[from + symbol];
      if (length == 0) {
        continue;
      }
      int code = Integer.reverse(next[length]++) >>> (32 - length);
      int entry = meanings[symbol] + (length << 8) + length;
      if (length <= rootBits) {
        spread(entry, code, rootSize, 1 << length);
      } else {
        int root = code & (rootSize - 1);
        if ((table[root] & LONGER) == 0) {
          table[root] = free << 16 | LONGER;
          Arrays.fill(table, free, free + secondSize, INVALID);
          free += secondSize;
        }
        int second = table[root] >>> 16;
        spread(entry, second + (code >>> rootBits), second + secondSize, 1 << (length - rootBits));
      }
    }
  }

  private void spread(int entry, int from, int to, int step) {
    for (int index = from; index < to; index += step) {
      table[index] = entry;
    }
  }

  private static int[] firstCodes(byte[] lengths, int from, int symbols) throws IOException {
    int[] counts = new int[LONGEST + 1];
    for (int symbol = 0; symbol < symbols; symbol++) {
      counts[lengths[from + symbol]]++;
    }
    int[] first = new int[LONGEST + 1];
    for (int length = 1, code = 0; length <= LONGEST; length++) {
      first[length] = code;
      if (code + counts[length] > 1 << length) {
        throw new IOException("a block has more codes than its lengths allow");
      }
      code = (code + counts[length]) << 1;
    }
    return first;
  }
}
