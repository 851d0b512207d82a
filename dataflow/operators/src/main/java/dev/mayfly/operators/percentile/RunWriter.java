package dev.mayfly.operators.percentile;

import dev.mayfly.api.data.Vector;
import java.util.Arrays;

/**
 * Writes a tally as a run: its number of entries, and then pages of them. A page's header lets a
 * search pass it unread. It holds the step to its first value, the step to its last, its rows and
 * its length. The body has the step to each later value, and after a value of several rows, a zero
 * and their count. All numbers are unsigned, with seven bits to a byte.
 */
final class RunWriter {
  static final int PAGE_ENTRIES = 64;

  private static final int MOST_NUMBER_BYTES = 10;
  private static final int MOST_HEADER_BYTES = 4 * MOST_NUMBER_BYTES;

  private final byte[] body = new byte[PAGE_ENTRIES * (2 * MOST_NUMBER_BYTES + 1)];
  private byte[] run = new byte[MOST_NUMBER_BYTES];

  void append(Tally tally, Vector out) {
    long[] values = tally.values;
    int end = put(tally.size, run, 0);
    for (int from = 0; from < tally.size; from += PAGE_ENTRIES) {
      int to = Math.min(tally.size, from + PAGE_ENTRIES);
      int length = 0;
      long rows = 0;
      for (int at = from; at < to; at++) {
        length = at == from ? 0 : put(values[at] - values[at - 1], body, length);
        rows += tally.counts[at];
        if (tally.counts[at] > 1) {
          length = put(tally.counts[at], body, put(0, body, length));
        }
      }
      int needed = end + MOST_HEADER_BYTES + length;
      run = run.length < needed ? Arrays.copyOf(run, 2 * needed) : run;
      end = put(values[from] - (from == 0 ? 0 : values[from - 1]), run, end);
      end = put(values[to - 1] - values[from], run, end);
      end = put(length, run, put(rows, run, end));
      System.arraycopy(body, 0, run, end, length);
      end += length;
    }
    out.appendUtf8(run, 0, end);
  }

  private static int put(long number, byte[] out, int start) {
    int at = start;
    long rest = number;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      out[at++] = (byte) (rest | 0x80);
    }
    out[at] = (byte) rest;
    return at + 1;
  }
}
