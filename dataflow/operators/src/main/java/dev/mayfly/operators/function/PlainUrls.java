package dev.mayfly.operators.function;

import java.util.HexFormat;

/**
 * Knows the usual form of a URL: a scheme, a host's name, perhaps a port, and then only ASCII.
 * {@link java.net.URI} accepts each of those, and divides it as {@link UrlParts} does far more
 * quickly.
 */
final class PlainUrls {
  private static final String LETTERS = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
  private static final String DIGITS = "0123456789";
  private static final boolean[] IN_SCHEME = setOf(LETTERS);
  private static final boolean[] IN_PORT = setOf(DIGITS);
  private static final boolean[] IN_LABEL = setOf(LETTERS + DIGITS + "-");
  private static final boolean[] IN_THE_REST = setOf(LETTERS + DIGITS + "_-!.~'()*,;:$&+=?/@");
  private static final int MOST_PORT_DIGITS = 5;

  private PlainUrls() {}

  private static boolean[] setOf(String characters) {
    boolean[] set = new boolean[1 << Byte.SIZE];
    characters.chars().forEach(each -> set[each] = true);
    return set;
  }

  static boolean include(UrlParts parts) {
    int host = parts.schemeEnd + 2;
    if (parts.schemeEnd == parts.start || parts.authorityEnd <= host) {
      return false;
    }
    int colon = parts.next(':', host, parts.authorityEnd);
    byte[] url = parts.url;
    return pass(IN_SCHEME, url, parts.start, parts.schemeEnd) == parts.schemeEnd - 1
        && isName(url, host, colon)
        && parts.authorityEnd - colon <= 1 + MOST_PORT_DIGITS
        && pass(IN_PORT, url, colon + 1, parts.authorityEnd) >= parts.authorityEnd
        && isEscaped(url, parts.authorityEnd, parts.queryEnd)
        && isEscaped(url, parts.queryEnd + 1, parts.end);
  }

  /** No label is empty or has a hyphen at an end, and the last starts with a letter. */
  private static boolean isName(byte[] url, int from, int to) {
    int label = from;
    while (true) {
      int end = pass(IN_LABEL, url, label, to);
      if (end == label
          || url[label] == '-'
          || url[end - 1] == '-'
          || (end < to && url[end] != '.')) {
        return false;
      } else if (end == to) {
        return IN_SCHEME[url[label]];
      }
      label = end + 1;
    }
  }

  private static boolean isEscaped(byte[] url, int from, int to) {
    int at = pass(IN_THE_REST, url, from, to);
    while (at + 2 < to
        && url[at] == '%'
        && HexFormat.isHexDigit(url[at + 1])
        && HexFormat.isHexDigit(url[at + 2])) {
      at = pass(IN_THE_REST, url, at + 3, to);
    }
    return at >= to;
  }

  /** Returns where the characters of a set end. */
  private static int pass(boolean[] set, byte[] url, int from, int to) {
    int at = from;
    while (at < to && set[url[at] & 0xff]) {
      at++;
    }
    return at;
  }
}
