package dev.mayfly.formats.parquet;

import dev.mayfly.formats.value.Words;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Decodes Snappy's raw format, which is a series of short literals and of copies of earlier output.
 *
 * <p>Which of the two comes next can't be predicted. So the input is put after the output in one
 * array, where both are the same copy from a source that is chosen without a branch.
 */
final class Unsnappy {
  private static final int LONGEST_COPY = 64;

  /** Short elements are copied in whole words, which may run this far past their end. */
  private static final int GAP = LONGEST_COPY + 2 * Long.BYTES;

  /** Short runs of the inner loop get it compiled sooner. */
  private static final int RUN = 8 << 10;

  private static final int LITERAL = 0;
  private static final int NEAR_COPY = 1;
  private static final int FAR_COPY = 3;

  /** Longer literals give their length in the bytes after the tag. */
  private static final int LONGEST_IN_TAG = 60;

  private static final int RARE = 0xff;

  /** By tag: the length (8 bits), the distance's upper bits (8), and a mask of the rest (16). */
  private static final int[] TAGS = IntStream.range(0, 256).map(Unsnappy::describe).toArray();

  private final byte[] bytes;
  private final int outStart;
  private final int outEnd;
  private final int inEnd;
  private int in;
  private int out;

  private Unsnappy(byte[] bytes, int at, int length, int stored) {
    this.bytes = bytes;
    this.outStart = at;
    this.out = at;
    this.outEnd = at + length;
    this.in = outEnd + GAP;
    this.inEnd = in + stored;
  }

  private static int describe(int tag) {
    int length = (tag >>> 2) + 1;
    return switch (tag & 3) {
      case LITERAL -> length > LONGEST_IN_TAG ? RARE : length;
      case NEAR_COPY -> (((tag >>> 2) & 7) + 4) | (tag >>> 5) << 8 | 0xff << 16;
      case FAR_COPY -> RARE;
      default -> length | 0xffff << 16;
    };
  }

  /** The room that it needs after the output, for input of this size. */
  static int workspace(int stored) {
    return stored + 2 * GAP;
  }

  /** Fills {@code out[at, at + length)}, and overwrites the {@link #workspace} after that. */
  static void decompress(ByteBuffer in, byte[] out, int at, int length) throws IOException {
    require(Bits.varint(in) == length);
    Unsnappy decoder = new Unsnappy(out, at, length, in.remaining());
    in.get(out, decoder.in, in.remaining());
    decoder.decode();
  }

  private void decode() throws IOException {
    while (in < inEnd && out < outEnd) {
      if (!decodeUsual(Math.min(outEnd, out + RUN))) {
        decodeAny();
      }
    }
    require(in == inEnd && out == outEnd);
  }

  /** Returns false if it stopped at an element that it can't take. */
  private boolean decodeUsual(int stop) {
    byte[] data = bytes;
    int next = in;
    int at = out;
    while (next < inEnd && at < stop) {
      int word = (int) Words.at(data, next);
      int tag = word & 0xff;
      int entry = TAGS[tag];
      int length = entry & 0xff;
      int ifLiteral = ((tag & 3) - 1) >> 31;
      int distance = ((word >>> 8) & (entry >>> 16)) | (entry & 0xff00);
      int from = at - distance + ((next + 1 - at) & ifLiteral);
      boolean overlaps = (distance | (ifLiteral & Long.BYTES)) < Math.min(length, Long.BYTES);
      if (length == RARE || from < outStart || overlaps) {
        break;
      }
      Words.copy(data, from, data, at, length);
      at += length;
      // A shift counts modulo 32, so only a literal's length is left of the last term.
      next += 2 + ((tag >>> 1) & 1) + (tag >>> 2 >>> (tag << 3));
    }
    in = next;
    out = at;
    return next >= inEnd || at >= stop;
  }

  private void decodeAny() throws IOException {
    int tag = bytes[in++] & 0xff;
    long length = (tag >>> 2) + 1L;
    if ((tag & 3) == LITERAL) {
      length = length > LONGEST_IN_TAG ? take((int) length - LONGEST_IN_TAG) + 1 : length;
      require(length <= Math.min(inEnd - in, outEnd - out));
      System.arraycopy(bytes, in, bytes, out, (int) length);
      in += (int) length;
      out += (int) length;
      return;
    }
    long distance = take((tag & 3) == FAR_COPY ? Integer.BYTES : tag & 3);
    if ((tag & 3) == NEAR_COPY) {
      length = TAGS[tag] & 0xff;
      distance |= TAGS[tag] & 0xff00;
    }
    require(distance > 0 && distance <= out - outStart);
    for (int at = out; at < out + (int) length; at++) {
      bytes[at] = bytes[at - (int) distance];
    }
    out += (int) length;
  }

  private long take(int count) {
    in += count;
    return Words.first(bytes, in - count, count);
  }

  private static void require(boolean wellFormed) throws IOException {
    if (!wellFormed) {
      throw new IOException("a page can't be decompressed");
    }
  }
}
