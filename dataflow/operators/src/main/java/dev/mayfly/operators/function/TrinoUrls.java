package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.VARCHAR;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Vector;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Trino's functions of URLs, which give null for any text that {@link URI} refuses. */
final class TrinoUrls {
  private final UrlParts parts = new UrlParts();

  private TrinoUrls() {}

  static @Nullable Definition find(String name) {
    return new TrinoUrls().named(name);
  }

  private @Nullable Definition named(String name) {
    return switch (name) {
      case "url_extract_protocol" ->
          part(URI::getScheme, () -> parts.start, () -> parts.schemeEnd - 1);
      case "url_extract_host" -> part(URI::getHost, parts::hostStart, parts::hostEnd);
      case "url_extract_path" -> part(URI::getPath, () -> parts.authorityEnd, () -> parts.pathEnd);
      case "url_extract_query" ->
          part(URI::getQuery, () -> parts.pathEnd + 1, () -> parts.queryEnd);
      case "url_extract_fragment" ->
          part(URI::getFragment, () -> parts.queryEnd + 1, () -> parts.end);
      case "url_extract_port" ->
          Definition.of(
              BIGINT,
              List.of(VARCHAR),
              (in, row, out) ->
                  parse(in[0], row)
                      .map(URI::getPort)
                      .filter(port -> port >= 0)
                      .ifPresentOrElse(out::appendLong, out::appendNull));
      case "url_extract_parameter" ->
          Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR), this::parameter);
      case "url_encode" ->
          Definition.of(
              VARCHAR,
              List.of(VARCHAR),
              (in, row, out) -> out.appendString(URLEncoder.encode(in[0].getString(row), UTF_8)));
      case "url_decode" ->
          Definition.of(
                  VARCHAR,
                  List.of(VARCHAR),
                  (in, row, out) -> out.appendString(decode(in[0].getString(row))))
              .failing();
      default -> null;
    };
  }

  private Definition part(
      Function<URI, @Nullable String> part, IntSupplier start, IntSupplier end) {
    return Definition.of(
        VARCHAR,
        List.of(VARCHAR),
        (in, row, out) -> {
          parts.split(in[0], row);
          int to = end.getAsInt();
          int from = Math.min(start.getAsInt(), to);
          if (parts.next('%', from, to) == to && PlainUrls.include(parts)) {
            out.appendUtf8(parts.url, from, to - from);
          } else {
            parse(in[0], row)
                .map(url -> Objects.requireNonNullElse(part.apply(url), ""))
                .ifPresentOrElse(out::appendString, out::appendNull);
          }
        });
  }

  private void parameter(Vector[] in, int row, Vector out) {
    parts.split(in[0], row);
    boolean hasQuery =
        parts.pathEnd < parts.queryEnd
            && (PlainUrls.include(parts) || parse(in[0], row).map(URI::getRawQuery).isPresent());
    int from = parts.pathEnd + 1;
    while (hasQuery && from <= parts.queryEnd) {
      int to = parts.next('&', from, parts.queryEnd);
      int equals = parts.next('=', from, to);
      if (parts.spells(from, equals, in[1], row)) {
        appendDecoded(Math.min(equals + 1, to), to, out);
        return;
      }
      from = to + 1;
    }
    out.appendNull();
  }

  private void appendDecoded(int from, int to, Vector out) {
    if (parts.isEncoded(from, to)) {
      out.appendString(decode(new String(parts.url, from, to - from, UTF_8)));
    } else {
      out.appendUtf8(parts.url, from, to - from);
    }
  }

  private static Optional<URI> parse(Vector text, int row) {
    try {
      return Optional.of(new URI(text.getString(row)));
    } catch (URISyntaxException e) {
      return Optional.empty();
    }
  }

  private static String decode(String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      throw new ArithmeticException("'" + text + "' has a % that starts no escape");
    }
  }
}
