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

  private final UrlParts parts = new UrlParts();

  private UrlFunctions() {}

  /** The function of that name, or null. */
  public static @Nullable Definition find(String name) {
    return name.startsWith("url_") ? new UrlFunctions().named(name) : null;
  }

  private @Nullable Definition named(String name) {
    return switch (name) {
      case "url_extract_protocol" ->
          part(VARCHAR, out -> append(parts.start, parts.schemeEnd - 1, out));
      case "url_extract_host" ->
          part(VARCHAR, out -> append(parts.hostStart(), parts.hostEnd(), out));
      case "url_extract_port" -> part(BIGINT, this::port);
      case "url_extract_path" ->
          part(VARCHAR, out -> append(parts.authorityEnd, parts.pathEnd, out));
      case "url_extract_query" ->
          part(VARCHAR, out -> append(parts.pathEnd + 1, parts.queryEnd, out));
      case "url_extract_fragment" ->
          part(VARCHAR, out -> append(parts.queryEnd + 1, parts.end, out));
      case "url_extract_parameter" ->
          Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR), this::parameter);
      case "url_decode" ->
          part(VARCHAR, out -> out.appendString(decode(parts.start, parts.end, '+')));
      case "url_encode" -> Definition.of(VARCHAR, List.of(VARCHAR), UrlFunctions::encode);
      default -> null;
    };
  }

  private Definition part(Type type, Consumer<Vector> append) {
    return Definition.of(
        type,
        List.of(VARCHAR),
        (in, row, out) -> {
          parts.split(in[0], row);
          append.accept(out);
        });
  }

  private void append(int from, int to, Vector out) {
    if (from < to) {
      out.appendUtf8(parts.url, from, to - from);
    } else {
      out.appendNull();
    }
  }

  private void port(Vector out) {
    int from = parts.hostEnd() + 1;
    String port =
        from < parts.authorityEnd
            ? new String(parts.url, from, parts.authorityEnd - from, US_ASCII)
            : "";
    if (port.isEmpty()
        || port.length() > MOST_PORT_DIGITS
        || !port.chars().allMatch(Character::isDigit)) {
      out.appendNull();
    } else {
      out.appendLong(Long.parseLong(port));
    }
  }

  private void parameter(Vector[] in, int row, Vector out) {
    parts.split(in[0], row);

    for (int from = parts.pathEnd + 1;
        from < parts.queryEnd;
        from = parts.next('&', from, parts.queryEnd) + 1) {
      int to = parts.next('&', from, parts.queryEnd);
      int equals = parts.next('=', from, to);
      if (parts.isEncoded(from, equals)
          ? decode(from, equals, ' ').equals(in[1].getString(row))
          : parts.spells(from, equals, in[1], row)) {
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
      byte b = parts.url[at++];
      if (b == '%'
          && at + 1 < to
          && HexFormat.isHexDigit(parts.url[at])
          && HexFormat.isHexDigit(parts.url[at + 1])) {
        decoded[length++] =
            (byte)
                (HexFormat.fromHexDigit(parts.url[at]) << 4
                    | HexFormat.fromHexDigit(parts.url[at + 1]));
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
