package dev.mayfly.formats.compressed;

import static dev.mayfly.formats.compressed.BitInput.WORDS;
import static dev.mayfly.formats.compressed.Codes.DISTANCE_ROOT_BITS;
import static dev.mayfly.formats.compressed.Codes.END;
import static dev.mayfly.formats.compressed.Codes.INVALID;
import static dev.mayfly.formats.compressed.Codes.LENGTH_ROOT_BITS;
import static dev.mayfly.formats.compressed.Codes.LITERAL;
import static dev.mayfly.formats.compressed.Codes.LONGER;
import static dev.mayfly.formats.compressed.Codes.LONGEST;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Decodes DEFLATE (RFC 1951). Unlike the JDK's, it always stops between two symbols, and can be
 * saved and restored there.
 */
final class Inflater {
  static final int HISTORY = 32 << 10;

  private static final int OUTPUT = 128 << 10;

  /** The last match may begin at the output's limit, and is copied in whole words. */
  private static final int OVERSHOOT = 258 + 3 * Long.BYTES;

  /** Short runs of the inner loop get it compiled sooner. */
  private static final int RUN = 8 << 10;

  private static final int LENGTH_SYMBOLS = 288;
  private static final int DISTANCE_SYMBOLS = 32;
  private static final int[] CODE_LENGTH_ORDER = {
    16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15
  };

  private enum Place {
    BETWEEN_BLOCKS,
    STORED,
    CODED
  }

  /** The output is {@code [0, limit)}. Matches may reach back to its start. */
  final byte[] bytes = new byte[HISTORY + OUTPUT + OVERSHOOT];

  int limit;

  private final BitInput in;
  private final Codes lengths = Codes.ofLiteralsAndLengths();
  private final Codes distances = Codes.ofDistances();
  private final Codes codeLengths = Codes.ofCodeLengths();

  /** The current block's code lengths: those of the literals and lengths, then the distances'. */
  private final byte[] described = new byte[LENGTH_SYMBOLS + DISTANCE_SYMBOLS];

  private int lengthSymbols;
  private int distanceSymbols;
  private Place place = Place.BETWEEN_BLOCKS;
  private boolean lastBlock;
  private int storedLeft;

  Inflater(BitInput in) {
    this.in = in;
  }

  void startStream() {
    limit = 0;
    lastBlock = false;
  }

  boolean isFinished() {
    return lastBlock && place == Place.BETWEEN_BLOCKS;
  }

  /** Decodes a little more, which may be nothing, and returns the index at which it starts. */
  int inflate() throws IOException {
    if (limit >= HISTORY + OUTPUT) {
      System.arraycopy(bytes, limit - HISTORY, bytes, 0, HISTORY);
      limit = HISTORY;
    }
    int start = limit;
    switch (place) {
      case BETWEEN_BLOCKS -> startBlock();
      case STORED -> copyStored();
      case CODED -> {
        in.buffer(2 * BitInput.MARGIN);
        decode(Math.min(limit + RUN, HISTORY + OUTPUT));
      }
    }
    return start;
  }

  private void startBlock() throws IOException {
    lastBlock = in.take(1) == 1;
    switch (in.take(2)) {
      case 0 -> {
        in.alignToByte();
        storedLeft = in.take(16);
        if (in.take(16) != (storedLeft ^ 0xffff)) {
          throw new IOException("a stored block's two lengths differ");
        }
        place = Place.STORED;
        return;
      }
      case 1 -> describeFixedCodes();
      case 2 -> readCodes();
      default -> throw new IOException("a block has an unknown type");
    }
    buildCodes();
    place = Place.CODED;
  }

  private void describeFixedCodes() {
    lengthSymbols = LENGTH_SYMBOLS;
    distanceSymbols = DISTANCE_SYMBOLS;
    Arrays.fill(described, 0, LENGTH_SYMBOLS, (byte) 8);
    Arrays.fill(described, 144, 256, (byte) 9);
    Arrays.fill(described, 256, 280, (byte) 7);
    Arrays.fill(described, LENGTH_SYMBOLS, described.length, (byte) 5);
  }

  private void readCodes() throws IOException {
    lengthSymbols = 257 + in.take(5);
    distanceSymbols = 1 + in.take(5);
    byte[] ofCodeLengths = new byte[CODE_LENGTH_ORDER.length];
    for (int i = 0, count = 4 + in.take(4); i < count; i++) {
      ofCodeLengths[CODE_LENGTH_ORDER[i]] = (byte) in.take(3);
    }
    codeLengths.build(ofCodeLengths, 0, ofCodeLengths.length);
    int symbols = lengthSymbols + distanceSymbols;
    for (int done = 0, repeats; done < symbols; done += repeats) {
      int entry = codeLengths.table[(int) in.peek() & 127];
      in.skip(entry & 0xff);
      int symbol = entry >>> 16;
      repeats =
          switch (symbol) {
            case 16 -> 3 + in.take(2);
            case 17 -> 3 + in.take(3);
            case 18 -> 11 + in.take(7);
            default -> 1;
          };
      if ((entry & INVALID) != 0 || done + repeats > symbols || (symbol == 16 && done == 0)) {
        throw new IOException("a block's code lengths are invalid");
      }
      int length = symbol < 16 ? symbol : symbol == 16 ? described[done - 1] : 0;
      Arrays.fill(described, done, done + repeats, (byte) length);
    }
  }

  private void buildCodes() throws IOException {
    lengths.build(described, 0, lengthSymbols);
    distances.build(described, lengthSymbols, distanceSymbols);
  }

  private void copyStored() throws IOException {
    in.buffer(1);
    int from = in.bit >>> 3;
    int count = Math.min(storedLeft, Math.clamp(in.limit - from, 1, HISTORY + OUTPUT - limit));
    in.skip(8 * count);
    System.arraycopy(in.bytes, from, bytes, limit, count);
    limit += count;
    storedLeft -= count;
    place = storedLeft == 0 ? Place.BETWEEN_BLOCKS : place;
  }

  /** The inner loop. Each turn has 56 bits at hand, and a length with its distance takes 48. */
  private void decode(int stop) throws IOException {
    byte[] input = in.bytes;
    byte[] out = bytes;
    int[] lengthTable = lengths.table;
    int[] distanceTable = distances.table;
    int inputStop = in.ended ? in.limit + Long.BYTES : in.limit - Long.BYTES;
    int next = (in.bit >>> 3) + 1;
    int count = 8 - (in.bit & 7);
    long bits = (input[next - 1] & 0xffL) >>> (in.bit & 7);
    int at = limit;
    while (at < stop && next <= inputStop) {
      bits |= (long) WORDS.get(input, next) << count;
      next += (63 - count) >>> 3;
      count |= 56;
      int entry = lookUp(lengthTable, LENGTH_ROOT_BITS, bits);
      long taken = bits;
      bits >>>= entry;
      count -= entry & 0xff;
      if ((entry & LITERAL) != 0) {
        out[at++] = (byte) (entry >>> 16);
        entry = lengthTable[(int) bits & ((1 << LENGTH_ROOT_BITS) - 1)];
        if ((entry & LITERAL) != 0) {
          bits >>>= entry;
          count -= entry & 0xff;
          out[at++] = (byte) (entry >>> 16);
        }
      } else if ((entry & (END | INVALID)) == 0) {
        int length = value(entry, taken);
        entry = lookUp(distanceTable, DISTANCE_ROOT_BITS, bits);
        int distance = value(entry, bits);
        bits >>>= entry;
        count -= entry & 0xff;
        if ((entry & INVALID) != 0 || distance > at) {
          throw new IOException("a match has an invalid distance");
        }
        copy(out, at, distance, length);
        at += length;
      } else if ((entry & END) != 0) {
        place = Place.BETWEEN_BLOCKS;
        break;
      } else {
        throw new IOException("a block holds an invalid code");
      }
    }
    in.skip(8 * next - count - in.bit);
    limit = at;
  }

  private static int lookUp(int[] table, int rootBits, long bits) {
    int entry = table[(int) bits & ((1 << rootBits) - 1)];
    return (entry & LONGER) == 0
        ? entry
        : table[(entry >>> 16) + (((int) bits & ((1 << LONGEST) - 1)) >>> rootBits)];
  }

  /** A symbol's base value plus the extra bits that follow its code. */
  private static int value(int entry, long bits) {
    return (entry >>> 16) + (((int) bits & ((1 << entry) - 1)) >>> ((entry >>> 8) & 15));
  }

  private static void copy(byte[] out, int to, int distance, int length) {
    int from = to - distance;
    if (distance >= Long.BYTES) {
      WORDS.set(out, to, (long) WORDS.get(out, from));
      WORDS.set(out, to + 8, (long) WORDS.get(out, from + 8));
      for (int done = 16; done < length; done += 8) {
        WORDS.set(out, to + done, (long) WORDS.get(out, from + done));
      }
    } else {
      for (int done = 0; done < length; done++) {
        out[to + done] = out[from + done];
      }
    }
  }

  /** The most bytes that {@link #save} writes. */
  int savedSize() {
    return 32 + described.length + HISTORY;
  }

  void save(ByteBuffer state) {
    int kept = Math.min(limit, HISTORY);
    state.put((byte) place.ordinal()).put((byte) (lastBlock ? 1 : 0)).putInt(storedLeft);
    state.putInt(lengthSymbols).putInt(distanceSymbols).put(described);
    state.putInt(kept).put(bytes, limit - kept, kept);
  }

  void restore(ByteBuffer state) throws IOException {
    place = Place.values()[state.get()];
    lastBlock = state.get() == 1;
    storedLeft = state.getInt();
    lengthSymbols = state.getInt();
    distanceSymbols = state.getInt();
    limit = state.get(described).getInt();
    state.get(bytes, 0, limit);
    buildCodes();
  }
}
