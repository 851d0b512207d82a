package dev.mayfly.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Spots well-formed records that are probably not rows: the header again, as in files that were
 * joined, or nothing but separators, as spreadsheets save. Nearly every record is cleared by one
 * byte of its first field.
 */
final class FalseRows {
  enum Kind {
    ROW,
    EMPTY,
    SAME_HEADER,
    OTHER_HEADER
  }

  private static final byte FIRST_OF_BYTE_ORDER_MARK = (byte) 0xef;

  private final List<String> names = new ArrayList<>();
  private final Set<String> nameSet;
  private final int quote;

  /** By a field's first byte: whether it may be a name, be empty, or need trimming. */
  private final boolean[] suspect = new boolean[256];

  /** Bit {@code n} is set if some name has {@code n} bytes, modulo 64. */
  private long lengths;

  FalseRows(List<String> header, CsvDialect dialect) {
    for (String name : header) {
      names.add(name.strip().toLowerCase(Locale.ROOT));
    }
    this.nameSet = new HashSet<>(names);
    this.quote = dialect.quote();
    for (String name : names) {
      byte[] bytes = name.getBytes(UTF_8);
      if (bytes.length > 0) {
        lengths |= 1L << bytes.length;
        suspect[bytes[0] & 0xff] = true;
        suspect[name.toUpperCase(Locale.ROOT).getBytes(UTF_8)[0] & 0xff] = true;
      }
    }
    for (int b :
        new int[] {' ', '\r', '\n', quote, dialect.separator(), FIRST_OF_BYTE_ORDER_MARK}) {
      suspect[b & 0xff] = true;
    }
  }

  /** Whether {@link #judge} takes a record for anything but a row. */
  boolean doubts(byte[] bytes, int[] cuts, int at, int count) {
    return suspects(bytes, cuts[at] + 1) && judge(bytes, cuts, at, count) != Kind.ROW;
  }

  /** Whether the record that starts at an index needs to be judged at all. */
  boolean suspects(byte[] bytes, int start) {
    return suspect[bytes[bytes[start] == quote ? start + 1 : start] & 0xff];
  }

  /** Judges a record of {@code count} fields, as {@link CsvTokenizer#read} cut it. */
  Kind judge(byte[] bytes, int[] cuts, int at, int count) {
    int empty = 0;
    int inPlace = 0;
    Set<String> seen = Set.of();
    // Most of a header's fields are names. Requiring that of every prefix ends the usual case soon.
    for (int field = 0; field < count; field++) {
      int from = cuts[at + field] + 1;
      int to = cuts[at + field + 1];
      if (field == 0 && to - from >= 3 && isByteOrderMark(bytes, from)) {
        from += 3;
      }
      while (from < to && isPadding(bytes[from])) {
        from++;
      }
      while (from < to && isPadding(bytes[to - 1])) {
        to--;
      }
      if (from == to) {
        inPlace += names.get(field).isEmpty() ? 1 : 0;
        empty += isEmpty(bytes, cuts[at + field] + 1, cuts[at + field + 1]) ? 1 : 0;
        continue;
      }
      boolean likely = suspect[bytes[from] & 0xff] && (lengths >>> (to - from) & 1) != 0;
      String text =
          likely ? new String(bytes, from, to - from, UTF_8).toLowerCase(Locale.ROOT) : "";
      if (likely && nameSet.contains(text)) {
        seen = seen.isEmpty() ? new HashSet<>() : seen;
        seen.add(text);
        inPlace += text.equals(names.get(field)) ? 1 : 0;
      } else if (2 * seen.size() <= field - empty) {
        return Kind.ROW;
      }
    }
    if (seen.isEmpty()) {
      // In a file of one column, two quotes are an empty string.
      return empty == count && (count > 1 || bytes[cuts[at] + 1] != quote) ? Kind.EMPTY : Kind.ROW;
    }
    if (inPlace == names.size()) {
      return Kind.SAME_HEADER;
    }
    return seen.size() > 1 && 2 * seen.size() > count ? Kind.OTHER_HEADER : Kind.ROW;
  }

  private boolean isEmpty(byte[] bytes, int from, int to) {
    int index = from;
    while (index < to && bytes[index] == ' ') {
      index++;
    }
    return index == to || (to - index == 2 && bytes[index] == quote);
  }

  private boolean isPadding(byte b) {
    return b == ' ' || b == quote;
  }

  private static boolean isByteOrderMark(byte[] bytes, int at) {
    return bytes[at] == FIRST_OF_BYTE_ORDER_MARK
        && bytes[at + 1] == (byte) 0xbb
        && bytes[at + 2] == (byte) 0xbf;
  }
}
