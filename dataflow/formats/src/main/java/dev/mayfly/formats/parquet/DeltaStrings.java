package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads strings whose lengths come before all of their bytes. In DELTA_BYTE_ARRAY each also starts
 * with a prefix of the one before it, and in DELTA_LENGTH_BYTE_ARRAY none does.
 */
final class DeltaStrings {
  private final @Nullable DeltaDecoder prefixes;
  private final DeltaDecoder suffixes;
  private final ByteBuffer in;
  private long[] prefixLengths = {};
  private long[] suffixLengths = {};

  /** The last string so far, and room to read it in words. */
  private byte[] last = new byte[Vector.PADDING];

  DeltaStrings(@Nullable DeltaDecoder prefixes, DeltaDecoder suffixes, ByteBuffer in) {
    this.prefixes = prefixes;
    this.suffixes = suffixes;
    this.in = in;
  }

  /** Replaces the rows of a VARCHAR vector with the next strings, which may not be UTF-8. */
  void fill(int count, Vector out) {
    if (suffixLengths.length < count) {
      prefixLengths = new long[count];
      suffixLengths = new long[count];
    }
    suffixes.read(suffixLengths, count);
    if (prefixes != null) {
      prefixes.read(prefixLengths, count);
    }
    out.clear();
    out.resize(count);
    int from = in.position();
    Bits.skip(in, measure(out.offsets(), count));
    out.reserveBytes(out.offsets()[count]);
    if (prefixes == null) {
      in.get(from, out.bytes(), 0, in.position() - from);
    } else {
      join(from, out);
    }
  }

  /** Works out where each string ends, and returns how many bytes their suffixes take. */
  private long measure(int[] offsets, int count) {
    long stored = 0;
    int before = last.length - Vector.PADDING;
    for (int row = 0; row < count; row++) {
      int prefix = (int) prefixLengths[row];
      int suffix = (int) suffixLengths[row];
      if ((prefix | suffix) < 0 || prefix > before) {
        throw new IllegalArgumentException("a string has an impossible length or prefix");
      }
      before = Math.addExact(prefix, suffix);
      offsets[row + 1] = Math.addExact(offsets[row], before);
      stored += suffix;
    }
    return stored;
  }

  private void join(int firstSuffix, Vector out) {
    byte[] page = Bits.array(in);
    byte[] text = out.bytes();
    int[] offsets = out.offsets();
    for (int row = 0, at = firstSuffix; row < out.size(); row++) {
      int prefix = (int) prefixLengths[row];
      int suffix = (int) suffixLengths[row];
      Words.copy(row == 0 ? last : text, offsets[Math.max(0, row - 1)], text, offsets[row], prefix);
      Words.copy(page, at, text, offsets[row] + prefix, suffix);
      at += suffix;
    }
    last = Arrays.copyOfRange(text, offsets[out.size() - 1], offsets[out.size()] + Vector.PADDING);
  }
}
