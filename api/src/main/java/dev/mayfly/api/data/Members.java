package dev.mayfly.api.data;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads one nested value after another, as numbered members: an array's elements, a row's fields,
 * or a key and then a value for each entry of a map. One thread uses it.
 */
public final class Members {
  private static final byte[] ZERO = {NestedEncoding.DOUBLE, Byte.MIN_VALUE, 0, 0, 0, 0, 0, 0, 0};

  private byte[] bytes = {};

  /** Where each member starts, and where the last one ends. */
  private int[] starts = new int[16];

  private int size;

  /** Turns to a row, which must not change while it is read, and returns its number of members. */
  public int open(Vector values, int row) {
    return open(values, row, Integer.MAX_VALUE);
  }

  /** The same, but it looks no further than this many members. */
  public int open(Vector values, int row, int most) {
    return open(values.bytes(), values.offsets()[row], values.offsets()[row + 1], most);
  }

  int open(byte[] encoded, int from, int to, int most) {
    bytes = encoded;
    starts[0] = from;
    size = 0;
    for (int at = from; at < to && size < most; ) {
      at = NestedEncoding.pastMember(encoded, at);
      if (++size == starts.length) {
        starts = Arrays.copyOf(starts, 2 * size);
      }
      starts[size] = at;
    }
    return size;
  }

  public int size() {
    return size;
  }

  public boolean isNull(int member) {
    return bytes[starts[member]] == NestedEncoding.NULL;
  }

  /**
   * Orders two members of one type as a sort would. Nulls are equal, and come last. Members that
   * are nested themselves must be in their canonical form.
   */
  public int compare(int member, Members others, int other) {
    if (isZeroDouble(member) && others.isZeroDouble(other)) {
      return 0;
    }
    return Arrays.compareUnsigned(
        bytes,
        starts[member],
        comparedEnd(member),
        others.bytes,
        others.starts[other],
        others.comparedEnd(other));
  }

  /** A member that is nested itself, and not null, for another reader to turn to. */
  public int openMember(int member, Members inner) {
    return inner.open(bytes, starts[member] + 1, starts[member + 1] - 1, Integer.MAX_VALUE);
  }

  /** Something that equals the same of any equal member, for as long as both can be read. */
  public Object identity(int member) {
    return isZeroDouble(member)
        ? ByteBuffer.wrap(ZERO)
        : ByteBuffer.wrap(bytes, starts[member], comparedEnd(member) - starts[member]);
  }

  /** A zone is no part of what is compared. */
  private int comparedEnd(int member) {
    return starts[member + 1] - (bytes[starts[member]] == NestedEncoding.ZONED ? Integer.BYTES : 0);
  }

  private boolean isZeroDouble(int member) {
    if (bytes[starts[member]] != NestedEncoding.DOUBLE) {
      return false;
    }
    long ordered = word(0, starts[member] + 1, starts[member + 1]);
    return ordered == Long.MIN_VALUE || ordered == Long.MAX_VALUE;
  }

  /** Appends a member to a vector of its type. */
  public void appendTo(int member, Vector out) {
    int from = starts[member] + 1;
    int to = starts[member + 1];
    byte tag = bytes[from - 1];
    switch (tag) {
      case NestedEncoding.NULL -> out.appendNull();
      case NestedEncoding.INNER -> out.appendUtf8(bytes, from, to - from - 1);
      case NestedEncoding.TEXT -> appendText(from, to - 1, out);
      case NestedEncoding.ZONED ->
          out.appendZoned(
              word(0, from, from + Long.BYTES) ^ Long.MIN_VALUE,
              (int) word(0, from + Long.BYTES, to));
      case NestedEncoding.DOUBLE -> {
        long ordered = word(0, from, to);
        out.appendLong(ordered < 0 ? ordered ^ Long.MIN_VALUE : ~ordered);
      }
      default -> {
        long sign = tag < NestedEncoding.ZERO ? -1 : 0;
        out.appendLong(word(sign, from, to));
        if (to - from >= Long.BYTES) {
          out.setWide(out.size() - 1, word(sign, from, to - Long.BYTES), word(sign, from, to));
        }
      }
    }
  }

  private long word(long sign, int from, int to) {
    long word = sign;
    for (int at = from; at < to; at++) {
      word = word << Byte.SIZE | (bytes[at] & 0xff);
    }
    return word;
  }

  private void appendText(int from, int to, Vector out) {
    out.appendEmpty(1);
    int end = out.offsets()[out.size()];
    out.reserveBytes(Math.addExact(end, to - from));
    byte[] text = out.bytes();
    int at = from;
    while (at < to) {
      byte next = bytes[at++];
      text[end++] = next == NestedEncoding.ESCAPE ? (byte) (bytes[at++] - 1) : next;
    }
    out.offsets()[out.size()] = end;
  }

  byte[] bytes() {
    return bytes;
  }

  int start(int member) {
    return starts[member];
  }
}
