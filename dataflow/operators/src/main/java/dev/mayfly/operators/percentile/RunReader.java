package dev.mayfly.operators.percentile;

import dev.mayfly.api.data.Vector;

/** Reads what {@link RunWriter} wrote, a page at a time. No bytes stand for no values. */
final class RunReader {
  private byte[] bytes = {};
  private int at;
  private int pageEnd;
  private int end;
  private int entries;
  private long first;
  private long last;
  private long rows;

  RunReader open(Vector runs, int row) {
    bytes = runs.bytes();
    at = runs.offsets()[row];
    end = runs.offsets()[row + 1];
    entries = at == end ? 0 : (int) number();
    pageEnd = at;
    last = 0;
    return this;
  }

  /** The different values of the whole run. */
  int entries() {
    return entries;
  }

  boolean nextPage() {
    at = pageEnd;
    if (at == end) {
      return false;
    }
    first = last + number();
    last = first + number();
    rows = number();
    int length = (int) number();
    pageEnd = at + length;
    return true;
  }

  long first() {
    return first;
  }

  long last() {
    return last;
  }

  long rows() {
    return rows;
  }

  /** Puts the page's entries in the arrays from a place on, and returns where they end. */
  int readPage(long[] values, long[] counts, int from) {
    int entry = from;
    values[entry] = first;
    counts[entry] = 1;
    while (at < pageEnd) {
      long step = number();
      if (step == 0) {
        counts[entry] = number();
      } else {
        values[entry + 1] = values[entry] + step;
        counts[++entry] = 1;
      }
    }
    return entry + 1;
  }

  private long number() {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[at++];
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }
}
