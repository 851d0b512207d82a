package dev.mayfly.formats.parquet;

import dev.mayfly.formats.value.Words;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Decodes Snappy's raw format, which is a series of literals and of copies of earlier output.
 *
 * <p>An element's tag says where the next one starts, so the time goes in waiting for one tag after
 * another. Most of a column is a literal of up to four bytes, or none, and then a copy. Such a pair
 * fits in one word of input, and the inner loop takes it in one step with no branch on its form.
 */
public final class Unsnappy {
  /** Elements are copied in whole words, which may run this far past the end of the output. */
  public static final int OVERRUN = 96;

  /** Short runs of the inner loop get it compiled sooner. */
  private static final int RUN = 8 << 10;

  private static final int LITERAL = 0;
  private static final int NEAR_COPY = 1;
  private static final int MIDDLE_COPY = 2;
  private static final int FAR_COPY = 3;

  /** Longer literals give their length in the bytes after the tag. */
  private static final int LONGEST_IN_TAG = 60;

  /** A tag and four bytes leave room in a word for the three bytes of a copy. */
  private static final int MOST_BITS_BEFORE_COPY = 40;

  /** Copying this much every time is faster than guessing wrongly how much is needed. */
  private static final int ALWAYS_COPIED = 32;

  /**
   * By tag: a copy's length (8 bits), its distance's upper bits (8), and a mask of the rest (16).
   * Zero for a literal or a far copy.
   */
  private static final int[] COPIES = IntStream.range(0, 256).map(Unsnappy::describe).toArray();

  private final byte[] input;
  private final int inEnd;
  private final byte[] output;
  private final int outStart;
  private final int outEnd;
  private int in;
  private int out;

  private Unsnappy(ByteBuffer stored, byte[] output, int at, int length) {
    this.input = Bits.array(stored);
    this.in = stored.position();
    this.inEnd = stored.limit();
    this.output = output;
    this.outStart = at;
    this.out = at;
    this.outEnd = at + length;
  }

  private static int describe(int tag) {
    return switch (tag & 3) {
      case NEAR_COPY -> (((tag >>> 2) & 7) + 4) | (tag >>> 5) << 8 | 0xff << 16;
      case MIDDLE_COPY -> ((tag >>> 2) + 1) | 0xffff << 16;
      default -> 0;
    };
  }

  /** Fills {@code out[at, at + length)}, and may overwrite {@link #OVERRUN} bytes after that. */
  public static void decompress(ByteBuffer in, byte[] out, int at, int length) throws IOException {
    require(Bits.varint(in) == length);
    new Unsnappy(in, out, at, length).decode();
  }

  private void decode() throws IOException {
    while (in < inEnd && out < outEnd) {
      int stop = Math.min(outEnd, out + RUN);
      decodePairs(stop);
      if (out < stop) {
        decodeAny();
      }
    }
    require(in == inEnd && out == outEnd);
  }

  /** Goes on until it has reached a place in the output, or meets something that it can't take. */
  private void decodePairs(int stop) {
    byte[] source = input;
    byte[] target = output;
    int next = in;
    int at = out;
    for (int last = inEnd - OVERRUN; next < last && at < stop; ) {
      long word = Words.at(source, next);
      int tag = (int) word & 0xff;
      int ifLiteral = ((tag & 3) - 1) >> 31;
      int bitsBeforeCopy = (2 * tag + 16) & ifLiteral;
      if (bitsBeforeCopy > MOST_BITS_BEFORE_COPY) {
        int length = (tag >>> 2) + 1;
        if (length > LONGEST_IN_TAG || length >= stop - at) {
          break;
        }
        Words.copy(source, next + 1, target, at, length);
        at += length;
        next += length + 1;
        word = Words.at(source, next);
        bitsBeforeCopy = 0;
        ifLiteral = 0;
      }
      int copy = (int) (word >>> bitsBeforeCopy);
      int form = COPIES[copy & 0xff];
      int distance = ((copy >>> 8) & (form >>> 16)) | (form & 0xff00);
      int from = at - distance;
      if (distance < Long.BYTES || from < outStart) {
        break;
      }
      // The literal replaces the start of a copy that begins as much earlier. In a column of
      // numbers
      // each word is then loaded just as it was stored, which a processor does much faster.
      int literalBits = bitsBeforeCopy - (Byte.SIZE & ifLiteral);
      long copied = -1L << literalBits;
      Words.put(target, at, ((word >>> 8) & ~copied) | (Words.at(target, from) & copied));
      int length = (literalBits >>> 3) + (form & 0xff);
      copyAfterFirstWord(target, from, at, length);
      at += length;
      next += (bitsBeforeCopy >>> 3) + 1 + (copy & 3);
    }
    in = next;
    out = at;
  }

  private static void copyAfterFirstWord(byte[] bytes, int from, int to, int length) {
    Words.put(bytes, to + 8, Words.at(bytes, from + 8));
    Words.put(bytes, to + 16, Words.at(bytes, from + 16));
    Words.put(bytes, to + 24, Words.at(bytes, from + 24));
    if (length > ALWAYS_COPIED) {
      Words.copy(bytes, from + ALWAYS_COPIED, bytes, to + ALWAYS_COPIED, length - ALWAYS_COPIED);
    }
  }

  private void decodeAny() throws IOException {
    int tag = (int) take(1);
    long length = (tag >>> 2) + 1L;
    if ((tag & 3) == LITERAL) {
      length = length > LONGEST_IN_TAG ? take((int) length - LONGEST_IN_TAG) + 1 : length;
      require(length <= Math.min(inEnd - in, outEnd - out));
      System.arraycopy(input, in, output, out, (int) length);
      in += (int) length;
      out += (int) length;
      return;
    }
    long distance = take((tag & 3) == FAR_COPY ? Integer.BYTES : tag & 3) | (COPIES[tag] & 0xff00);
    require(distance > 0 && distance <= out - outStart);
    int end = out + ((tag & 3) == NEAR_COPY ? COPIES[tag] & 0xff : (int) length);
    for (int at = out; at < end; at++) {
      output[at] = output[at - (int) distance];
    }
    out = end;
  }

  private long take(int count) throws IOException {
    require(count <= inEnd - in);
    long value = 0;
    for (int shift = 0; shift < count * Byte.SIZE; shift += Byte.SIZE) {
      value |= (input[in++] & 0xffL) << shift;
    }
    return value;
  }

  private static void require(boolean wellFormed) throws IOException {
    if (!wellFormed) {
      throw new IOException("a page can't be decompressed");
    }
  }
}
