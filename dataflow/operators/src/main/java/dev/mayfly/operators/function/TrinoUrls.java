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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Trino's functions of URLs, which give null for any text that {@link URI} refuses. */
final class TrinoUrls {
  private TrinoUrls() {}

  static @Nullable Definition find(String name) {
    return switch (name) {
      case "url_extract_protocol" -> part(URI::getScheme);
      case "url_extract_host" -> part(URI::getHost);
      case "url_extract_path" -> part(URI::getPath);
      case "url_extract_query" -> part(URI::getQuery);
      case "url_extract_fragment" -> part(URI::getFragment);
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
          Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR), TrinoUrls::parameter);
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

  private static Definition part(Function<URI, @Nullable String> part) {
    return Definition.of(
        VARCHAR,
        List.of(VARCHAR),
        (in, row, out) ->
            parse(in[0], row)
                .map(url -> Objects.requireNonNullElse(part.apply(url), ""))
                .ifPresentOrElse(out::appendString, out::appendNull));
  }

  private static void parameter(Vector[] in, int row, Vector out) {
    String name = in[1].getString(row);
    parse(in[0], row).map(URI::getRawQuery).stream()
        .flatMap(query -> Stream.of(query.split("&", -1)))
        .map(pair -> pair.split("=", 2))
        .filter(pair -> pair[0].equals(name))
        .findFirst()
        .map(pair -> pair.length == 1 ? "" : decode(pair[1]))
        .ifPresentOrElse(out::appendString, out::appendNull);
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
