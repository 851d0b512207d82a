package dev.mayfly.formats.parquet;

import dev.mayfly.formats.value.Words;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Decodes Snappy's raw format, which is a series of literals and of copies of earlier output.
 *
 * <p>An element's tag says where the next one starts, so the time goes in waiting for one tag after
 * another. Most of a column is a literal of up to six bytes, or none, and then a copy. Both tags of
 * such a pair lie in one word of input, and the inner loop takes it in one step with no branch on
 * its form. In a page of numbers most pairs make exactly one number, and those have a shorter loop.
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

  /** A tag and six bytes leave room in a word for the tag of a copy. */
  private static final int MOST_BITS_BEFORE_COPY = 56;

  /** Copying this much every time is faster than guessing wrongly how much is needed. */
  private static final int COPIED_OF_TEXT = 32;

  private static final int COPIED_OF_NUMBERS = 16;

  /** The loop for numbers is left alone for longer and longer while it gets less far than this. */
  private static final int WORTHWHILE_BYTES = 8 * Long.BYTES;

  /**
   * By tag: a copy's length (8 bits), its distance's upper bits (8), and a mask of the rest (16).
   * Zero for a literal or a far copy.
   */
  private static final int[] COPIES = IntStream.range(0, 256).map(Unsnappy::describe).toArray();

  /** By a copy's tag: the tag of the short literal that makes eight bytes with it, or -1. */
  private static final int[] COMPLEMENTS =
      Arrays.stream(COPIES)
          .map(form -> Long.BYTES - (form & 0xff))
          .map(length -> length >= 1 && length <= 4 ? (length - 1) << 2 : -1)
          .toArray();

  /** By a copy's tag: the bits that it gives to those eight bytes. */
  private static final long[] COPIED_BITS =
      Arrays.stream(COPIES).mapToLong(form -> -1L << (-Byte.SIZE * (form & 0xff))).toArray();

  private final boolean numbers;
  private final byte[] input;
  private final int inEnd;
  private final byte[] output;
  private final int outStart;
  private final int outEnd;
  private int in;
  private int out;

  private Unsnappy(ByteBuffer stored, byte[] output, int at, int length, boolean numbers) {
    this.numbers = numbers;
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

  /**
   * Fills {@code out[at, at + length)}, and may overwrite {@link #OVERRUN} bytes after that.
   *
   * @param numbers whether the bytes are likely to be numbers, which affects only the speed
   */
  public static void decompress(ByteBuffer in, byte[] out, int at, int length, boolean numbers)
      throws IOException {
    require(Bits.varint(in) == length);
    new Unsnappy(in, out, at, length, numbers).decode();
  }

  private void decode() throws IOException {
    for (int stretch = RUN; in < inEnd && out < outEnd; ) {
      if (numbers) {
        int before = out;
        decodeNumbers(Math.min(outEnd, out + RUN));
        stretch = out - before >= WORTHWHILE_BYTES ? 1 : Math.min(RUN, 4 * stretch);
      }
      decodeUpTo(Math.min(outEnd, out + stretch));
    }
    require(in == inEnd && out == outEnd);
  }

  private void decodeUpTo(int stop) throws IOException {
    while (in < inEnd && out < stop) {
      decodePairs(stop);
      if (out < stop) {
        decodeAny();
      }
    }
  }

  /**
   * Goes on for as long as each pair makes eight bytes. It finds the next tag as if that were so,
   * and checks on the side, which takes the checks out of the chain from one tag to the next.
   */
  private void decodeNumbers(int stop) {
    byte[] source = input;
    byte[] target = output;
    int first = outStart;
    int next = in;
    int at = out;
    // A pair takes no more of the input than it gives to the output.
    for (int end = Math.min(stop, at + inEnd - OVERRUN - next); at < end; at += Long.BYTES) {
      long word = Words.at(source, next);
      int tag = (int) word & 0xff;
      // A shift takes only the lowest six bits of its distance, which here are twice the tag.
      int copy = (int) ((word >>> 16) >>> (2 * (int) word));
      int distance = distance(copy, copy >>> 8);
      int from = at - distance;
      if (COMPLEMENTS[copy & 0xff] != tag || distance < Long.BYTES || from < first) {
        break;
      }
      long copied = COPIED_BITS[copy & 0xff];
      Words.put(target, at, ((word >>> 8) & ~copied) | (Words.at(target, from) & copied));
      next = next + 3 + (tag >>> 2) + (copy & 3);
    }
    in = next;
    out = at;
  }

  /** How far back a copy starts, given its tag and the bytes after it. Zero if it is none. */
  private static int distance(int tag, int following) {
    int form = COPIES[tag & 0xff];
    return (following & (form >>> 16)) | (form & 0xff00);
  }

  /** Goes on until it has reached a place in the output, or meets something that it can't take. */
  private void decodePairs(int stop) {
    byte[] source = input;
    byte[] target = output;
    int next = in;
    int at = out;
    int enough = numbers ? COPIED_OF_NUMBERS : 0;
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
      int afterTag = next + 1 + (bitsBeforeCopy >>> 3);
      int distance = distance(copy, (int) Words.at(source, afterTag));
      int from = at - distance;
      if (distance < Long.BYTES || from < outStart) {
        break;
      }
      // The literal replaces the start of a copy that begins as much earlier. Each number is then
      // loaded just as it was stored, which a processor does much faster.
      int literalBits = bitsBeforeCopy - (Byte.SIZE & ifLiteral);
      long copied = -1L << literalBits;
      Words.put(target, at, ((word >>> 8) & ~copied) | (Words.at(target, from) & copied));
      int length = (literalBits >>> 3) + (COPIES[copy & 0xff] & 0xff);
      Words.put(target, at + 8, Words.at(target, from + 8));
      if (length > enough) {
        copyAfterTwoWords(target, from, at, length);
      }
      at += length;
      next = afterTag + (copy & 3);
    }
    in = next;
    out = at;
  }

  private static void copyAfterTwoWords(byte[] bytes, int from, int to, int length) {
    Words.put(bytes, to + 16, Words.at(bytes, from + 16));
    Words.put(bytes, to + 24, Words.at(bytes, from + 24));
    if (length > COPIED_OF_TEXT) {
      Words.copy(bytes, from + COPIED_OF_TEXT, bytes, to + COPIED_OF_TEXT, length - COPIED_OF_TEXT);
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
