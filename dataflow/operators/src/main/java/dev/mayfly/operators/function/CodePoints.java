package dev.mayfly.operators.function;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import java.util.Arrays;

/**
 * Moves through a vector's UTF-8 by code points, without decoding it. It reads into the padding.
 */
final class CodePoints {
  private CodePoints() {}

  static int start(Vector text, int row) {
    return text.offsets()[row];
  }

  static int end(Vector text, int row) {
    return text.offsets()[row + 1];
  }

  static int size(Vector text, int row) {
    return end(text, row) - start(text, row);
  }

  /** The number of code points in a range. */
  static int count(byte[] bytes, int from, int to) {
    int count = to - from;
    for (int at = from; at < to; at += Long.BYTES) {
      long word = Words.first(bytes, at, Math.min(Long.BYTES, to - at));
      count -= Long.bitCount(word & ~(word << 1) & Words.HIGH_BITS);
    }
    return count;
  }

  /** Where the code point after the one at {@code at} starts. */
  static int next(byte[] bytes, int at) {
    return at + Math.max(1, Integer.numberOfLeadingZeros(~bytes[at] << 24));
  }

  static int previous(byte[] bytes, int at) {
    int before = at - 1;
    while (continues(bytes[before])) {
      before--;
    }
    return before;
  }

  /** The place that is up to {@code count} code points further on. */
  static int skip(byte[] bytes, int from, int to, long count) {
    int at = from;
    for (long left = count; left > 0 && at < to; left--) {
      at = next(bytes, at);
    }
    return at;
  }

  /** Whether the range starts with a row's text. */
  static boolean startsWith(byte[] bytes, int from, int to, Vector part, int row) {
    int size = size(part, row);
    return size <= to - from
        && Arrays.equals(bytes, from, from + size, part.bytes(), start(part, row), end(part, row));
  }

  /** Where a row's text first occurs in the range, or -1. */
  static int find(byte[] bytes, int from, int to, Vector part, int row) {
    return find(bytes, from, to, part.bytes(), start(part, row), size(part, row));
  }

  /** Tries eight places at once, by the part's first, middle and last bytes. */
  static int find(byte[] bytes, int from, int to, byte[] part, int start, int size) {
    if (size <= 1) {
      int at = size == 0 ? from : Words.indexOf(bytes, from, to, part[start]);
      return at + size <= to ? at : -1;
    }
    int half = size / 2;
    long first = Words.ONES * (part[start] & 0xff);
    long middle = Words.ONES * (part[start + half] & 0xff);
    long last = Words.ONES * (part[start + size - 1] & 0xff);
    int places = to - size + 1;
    for (int at = from; at < places; at += Long.BYTES) {
      long word =
          (Words.at(bytes, at) ^ first)
              | (Words.at(bytes, at + half) ^ middle)
              | (Words.at(bytes, at + size - 1) ^ last);
      for (long likely = (word - Words.ONES) & ~word & Words.HIGH_BITS;
          likely != 0;
          likely &= likely - 1) {
        int place = at + (Long.numberOfTrailingZeros(likely) >>> 3);
        if (place < places && Words.difference(bytes, place, part, start, size) == 0) {
          return place;
        }
      }
    }
    return -1;
  }

  private static boolean continues(byte value) {
    return (value & 0xC0) == 0x80;
  }
}
