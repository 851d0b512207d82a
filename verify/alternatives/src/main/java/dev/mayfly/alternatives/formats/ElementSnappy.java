package dev.mayfly.alternatives.formats;

import dev.mayfly.formats.value.Words;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Decodes Snappy's raw format one element at a time: a short literal, or a copy of earlier output.
 *
 * <p>Which of the two comes next can't be predicted. So the input is put after the output in one
 * array, where both are the same copy from a source that is chosen without a branch.
 */
final class ElementSnappy {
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

  // The sections of one table by tag, which saves the inner loop both registers and arithmetic.
  private static final int LENGTH = 0;
  private static final int DISTANCE_MASK = 256;
  private static final int DISTANCE_HIGH = 2 * 256;
  private static final int ONES_IF_LITERAL = 3 * 256;

  /** Below this, a copy overlaps its own words. No distance reaches it if the tag is a rare one. */
  private static final int LEAST_DISTANCE = 4 * 256;

  private static final int[] TAGS = describeTags();

  private final byte[] bytes;
  private final int outStart;
  private final int outEnd;
  private final int inEnd;
  private int in;
  private int out;

  private ElementSnappy(byte[] bytes, int at, int length, int stored) {
    this.bytes = bytes;
    this.outStart = at;
    this.out = at;
    this.outEnd = at + length;
    this.in = outEnd + GAP;
    this.inEnd = in + stored;
  }

  private static int[] describeTags() {
    int[] tags = new int[5 * 256];
    for (int tag = 0; tag < 256; tag++) {
      int kind = tag & 3;
      int length = kind == NEAR_COPY ? ((tag >>> 2) & 7) + 4 : (tag >>> 2) + 1;
      boolean rare = kind == FAR_COPY || (kind == LITERAL && length > LONGEST_IN_TAG);
      tags[LENGTH + tag] = length;
      tags[DISTANCE_MASK + tag] = kind == LITERAL ? 0 : kind == NEAR_COPY ? 0xff : 0xffff;
      tags[DISTANCE_HIGH + tag] = kind == NEAR_COPY ? tag >>> 5 << 8 : 0;
      tags[ONES_IF_LITERAL + tag] = kind == LITERAL ? -1 : 0;
      tags[LEAST_DISTANCE + tag] =
          rare ? Integer.MAX_VALUE : kind == LITERAL ? 0 : Math.min(length, Long.BYTES);
    }
    return tags;
  }

  /** The room that it needs after the output, for input of this size. */
  static int workspace(int stored) {
    return stored + 2 * GAP;
  }

  /** Fills {@code out[at, at + length)}, and overwrites the {@link #workspace} after that. */
  static void decompress(ByteBuffer in, byte[] out, int at, int length) throws IOException {
    long declared = 0;
    for (int shift = 0, next = -1; next < 0; shift += 7) {
      next = in.get();
      declared |= (next & 0x7fL) << shift;
    }
    require(declared == length);
    ElementSnappy decoder = new ElementSnappy(out, at, length, in.remaining());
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
      int distance = ((word >>> 8) & TAGS[DISTANCE_MASK + tag]) | TAGS[DISTANCE_HIGH + tag];
      int from = at - distance + ((next + 1 - at) & TAGS[ONES_IF_LITERAL + tag]);
      if (((distance - TAGS[LEAST_DISTANCE + tag]) | (from - outStart)) < 0) {
        break;
      }
      int length = TAGS[LENGTH + tag];
      copy(data, from, at, length);
      at += length;
      // A shift counts modulo 32, so only a literal's length is left of the last term.
      next += 2 + ((tag >>> 1) & 1) + (tag >>> 2 >>> (tag << 3));
    }
    in = next;
    out = at;
    return next >= inEnd || at >= stop;
  }

  private static void copy(byte[] data, int from, int to, int length) {
    Words.put(data, to, Words.at(data, from));
    if (length > 8) {
      Words.put(data, to + 8, Words.at(data, from + 8));
      if (length > 16) {
        Words.copy(data, from + 16, data, to + 16, length - 16);
      }
    }
  }

  private void decodeAny() throws IOException {
    int tag = bytes[in++] & 0xff;
    long length = TAGS[LENGTH + tag];
    if ((tag & 3) == LITERAL) {
      length = length > LONGEST_IN_TAG ? take((int) length - LONGEST_IN_TAG) + 1 : length;
      require(length <= Math.min(inEnd - in, outEnd - out));
      System.arraycopy(bytes, in, bytes, out, (int) length);
      in += (int) length;
      out += (int) length;
      return;
    }
    long distance =
        take((tag & 3) == FAR_COPY ? Integer.BYTES : tag & 3) | TAGS[DISTANCE_HIGH + tag];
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
