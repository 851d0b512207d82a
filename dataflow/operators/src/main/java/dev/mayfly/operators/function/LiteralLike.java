package dev.mayfly.operators.function;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A LIKE pattern whose only wildcard is {@code %}, so that it is runs of text to find in order. Its
 * longest run is sought in a whole vector's bytes at once, and only rows that have it are matched.
 */
final class LiteralLike {
  private final byte[] pattern;

  /** Run {@code n} lies between {@code marks[n]} and {@code marks[n + 1]}, without them. */
  private final int[] marks;

  private LiteralLike(byte[] pattern, int[] marks) {
    this.pattern = pattern;
    this.marks = marks;
  }

  /** Returns null unless every row has the same pattern, with a {@code %} and no {@code _}. */
  static @Nullable LiteralLike of(Vector patterns, int rows) {
    if (rows == 0 || !isConstant(patterns, rows)) {
      return null;
    }
    byte[] pattern = patterns.bytes();
    int length = CodePoints.size(patterns, 0);
    int[] marks = new int[length + 2];
    int count = 0;
    marks[count++] = -1;
    for (int at = 0; at < length; at++) {
      if (pattern[at] == '_') {
        return null;
      } else if (pattern[at] == '%') {
        marks[count++] = at;
      }
    }
    marks[count++] = length;
    return count == 2 ? null : new LiteralLike(pattern, Arrays.copyOf(marks, count));
  }

  private static boolean isConstant(Vector texts, int rows) {
    int[] offsets = texts.offsets();
    int length = offsets[1];
    int differences = 0;
    for (int row = 0; row <= rows; row++) {
      differences |= offsets[row] ^ (row * length);
    }
    int end = offsets[rows];
    return differences == 0
        && Arrays.equals(texts.bytes(), 0, end - length, texts.bytes(), length, end);
  }

  /** Writes 1 for each row that matches, and 0 for the others. */
  void match(Vector texts, int rows, long[] out) {
    byte[] bytes = texts.bytes();
    int[] offsets = texts.offsets();
    int longest = 0;
    for (int run = 1; run <= lastRun(); run++) {
      longest = length(run) > length(longest) ? run : longest;
    }
    if (longest == 0 || longest == lastRun()) {
      // The first word rules most rows out.
      int known = Math.min(Long.BYTES, length(0));
      long head = Words.first(pattern, 0, known);
      for (int row = 0; row < rows; row++) {
        boolean likely = Words.first(bytes, offsets[row], known) == head;
        out[row] = likely && matches(bytes, offsets[row], offsets[row + 1]) ? 1 : 0;
      }
      return;
    }
    Arrays.fill(out, 0, rows, 0);
    boolean onlyRun = lastRun() == 2 && length(0) + length(2) == 0;
    for (int row = 0; row < rows; row++) {
      int at = find(longest, bytes, offsets[row], offsets[rows]);
      if (at < 0) {
        return;
      }
      while (offsets[row + 1] <= at) {
        row++;
      }
      int end = offsets[row + 1];
      out[row] = (onlyRun ? at + length(1) <= end : matches(bytes, offsets[row], end)) ? 1 : 0;
    }
  }

  private boolean matches(byte[] bytes, int from, int to) {
    int at = from + length(0);
    int end = to - length(lastRun());
    if (at > end || (difference(0, bytes, from) | difference(lastRun(), bytes, end)) != 0) {
      return false;
    }
    for (int run = 1; run < lastRun(); run++) {
      at = find(run, bytes, at, end);
      if (at < 0) {
        return false;
      }
      at += length(run);
    }
    return true;
  }

  private int lastRun() {
    return marks.length - 2;
  }

  private int length(int run) {
    return marks[run + 1] - marks[run] - 1;
  }

  private long difference(int run, byte[] bytes, int at) {
    return Words.difference(bytes, at, pattern, marks[run] + 1, length(run));
  }

  private int find(int run, byte[] bytes, int from, int to) {
    return CodePoints.find(bytes, from, to, pattern, marks[run] + 1, length(run));
  }
}
