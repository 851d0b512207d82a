package dev.mayfly.operators.function;

import dev.mayfly.api.data.Vector;
import java.util.Arrays;

/** Moves through valid UTF-8 by code points, without decoding it. */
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
    int count = 0;
    for (int at = from; at < to; at++) {
      count += continues(bytes[at]) ? 0 : 1;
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
    int size = size(part, row);
    if (size == 0) {
      return from;
    }
    byte first = part.bytes()[start(part, row)];
    for (int at = from; at <= to - size; at++) {
      if (bytes[at] == first && startsWith(bytes, at, to, part, row)) {
        return at;
      }
    }
    return -1;
  }

  private static boolean continues(byte value) {
    return (value & 0xC0) == 0x80;
  }
}
