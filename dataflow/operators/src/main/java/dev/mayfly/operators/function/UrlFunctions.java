package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.VARCHAR;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.net.URLEncoder;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes URLs apart at the delimiters of RFC 3986. Logs hold many that {@link java.net.URI} refuses,
 * such as those with spaces, so nothing is checked and no text fails.
 */
public final class UrlFunctions {
  private static final int MOST_PORT_DIGITS = 5;

  private byte[] url = {};
  private int start;

  /** Where each part ends. One that is absent ends where the one before it does. */
  private int schemeEnd;

  private int authorityEnd;
  private int pathEnd;
  private int queryEnd;
  private int end;

  private UrlFunctions() {}

  /** The function of that name, or null. */
  public static @Nullable Definition find(String name) {
    return name.startsWith("url_") ? new UrlFunctions().named(name) : null;
  }

  private @Nullable Definition named(String name) {
    return switch (name) {
      case "url_extract_protocol" -> part(VARCHAR, out -> append(start, schemeEnd - 1, out));
      case "url_extract_host" -> part(VARCHAR, out -> append(hostStart(), hostEnd(), out));
      case "url_extract_port" -> part(BIGINT, this::port);
      case "url_extract_path" -> part(VARCHAR, out -> append(authorityEnd, pathEnd, out));
      case "url_extract_query" -> part(VARCHAR, out -> append(pathEnd + 1, queryEnd, out));
      case "url_extract_fragment" -> part(VARCHAR, out -> append(queryEnd + 1, end, out));
      case "url_extract_parameter" ->
          Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR), this::parameter);
      case "url_decode" -> part(VARCHAR, out -> out.appendString(decode(start, end, '+')));
      case "url_encode" -> Definition.of(VARCHAR, List.of(VARCHAR), UrlFunctions::encode);
      default -> null;
    };
  }

  private Definition part(Type type, Consumer<Vector> append) {
    return Definition.of(
        type,
        List.of(VARCHAR),
        (in, row, out) -> {
          split(in[0], row);
          append.accept(out);
        });
  }

  private void split(Vector text, int row) {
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
  private int next(char wanted, int from, int to) {
    int at = from;
    while (at < to && url[at] != wanted) {
      at++;
    }
    return at;
  }

  private int hostStart() {
    int at = authorityEnd;
    while (at > schemeEnd + 2 && url[at - 1] != '@') {
      at--;
    }
    return at;
  }

  /** An IPv6 address has colons inside its brackets. */
  private int hostEnd() {
    int host = hostStart();
    return next(
        ':',
        host < authorityEnd && url[host] == '[' ? next(']', host, authorityEnd) : host,
        authorityEnd);
  }

  private void append(int from, int to, Vector out) {
    if (from < to) {
      out.appendUtf8(url, from, to - from);
    } else {
      out.appendNull();
    }
  }

  private void port(Vector out) {
    int from = hostEnd() + 1;
    String port = from < authorityEnd ? new String(url, from, authorityEnd - from, US_ASCII) : "";
    if (port.isEmpty()
        || port.length() > MOST_PORT_DIGITS
        || !port.chars().allMatch(Character::isDigit)) {
      out.appendNull();
    } else {
      out.appendLong(Long.parseLong(port));
    }
  }

  private void parameter(Vector[] in, int row, Vector out) {
    split(in[0], row);
    String wanted = in[1].getString(row);
    for (int from = pathEnd + 1; from < queryEnd; from = next('&', from, queryEnd) + 1) {
      int to = next('&', from, queryEnd);
      int equals = next('=', from, to);
      if (decode(from, equals, ' ').equals(wanted)) {
        out.appendString(decode(Math.min(equals + 1, to), to, ' '));
        return;
      }
    }
    out.appendNull();
  }

  /** Unlike Java's decoder, this leaves a percent sign that starts no escape as it is. */
  private String decode(int from, int to, char plus) {
    byte[] decoded = new byte[to - from];
    int length = 0;
    for (int at = from; at < to; ) {
      byte b = url[at++];
      if (b == '%'
          && at + 1 < to
          && HexFormat.isHexDigit(url[at])
          && HexFormat.isHexDigit(url[at + 1])) {
        decoded[length++] =
            (byte) (HexFormat.fromHexDigit(url[at]) << 4 | HexFormat.fromHexDigit(url[at + 1]));
        at += 2;
      } else {
        decoded[length++] = b == '+' ? (byte) plus : b;
      }
    }
    return new String(decoded, 0, length, UTF_8);
  }

  /** Java encodes for forms, which differ from RFC 3986 in three characters. */
  private static void encode(Vector[] in, int row, Vector out) {
    out.appendString(
        URLEncoder.encode(in[0].getString(row), UTF_8)
            .replace("+", "%20")
            .replace("*", "%2A")
            .replace("%7E", "~"));
  }
}
