package dev.mayfly.operators.function;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import java.util.Arrays;

/** Where the parts of one URL after another lie, by the delimiters of RFC 3986. */
final class UrlParts {
  byte[] url = {};
  int start;

  /** Where each part ends. One that is absent ends where the one before it does. */
  int schemeEnd;

  int authorityEnd;
  int pathEnd;
  int queryEnd;
  int end;

  void split(Vector text, int row) {
    url = text.bytes();
    start = CodePoints.start(text, row);
    end = CodePoints.end(text, row);
    queryEnd = next('#', start, end);
    pathEnd = next('?', start, queryEnd);
    int colon = next(':', start, pathEnd);
    schemeEnd = colon > start && colon < next('/', start, pathEnd) ? colon + 1 : start;
    boolean hasAuthority =
        pathEnd - schemeEnd >= 2 && url[schemeEnd] == '/' && url[schemeEnd + 1] == '/';
    authorityEnd = hasAuthority ? next('/', schemeEnd + 2, pathEnd) : schemeEnd;
  }

  /** Where a character next occurs, or {@code to}. */
  int next(char wanted, int from, int to) {
    return Words.indexOf(url, from, to, (byte) wanted);
  }

  int hostStart() {
    int at = authorityEnd;
    while (at > schemeEnd + 2 && url[at - 1] != '@') {
      at--;
    }
    return at;
  }

  /** An IPv6 address has colons inside its brackets. */
  int hostEnd() {
    int host = hostStart();
    return next(
        ':',
        host < authorityEnd && url[host] == '[' ? next(']', host, authorityEnd) : host,
        authorityEnd);
  }

  /** Whether decoding a range could change it. */
  boolean isEncoded(int from, int to) {
    return next('%', from, to) < to || next('+', from, to) < to;
  }

  /** Whether a range is spelled as a text is. */
  boolean spells(int from, int to, Vector text, int row) {
    return Arrays.equals(
        url, from, to, text.bytes(), CodePoints.start(text, row), CodePoints.end(text, row));
  }
}
