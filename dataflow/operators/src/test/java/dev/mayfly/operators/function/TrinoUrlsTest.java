package dev.mayfly.operators.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The quick way for plain URLs against {@link URI}, which Trino uses for all. */
final class TrinoUrlsTest {
  private static final String CHARACTERS = "aZ09-._:/?#@[]%&=+ é\"<^|~!$'*,;\\{`";

  private static final Map<String, Function<URI, @Nullable String>> PARTS =
      Map.of(
          "protocol",
          URI::getScheme,
          "host",
          URI::getHost,
          "path",
          URI::getPath,
          "query",
          URI::getQuery,
          "fragment",
          URI::getFragment);

  @Test
  void damagedUrlsHaveThePartsThatJavaFinds() {
    Random random = new Random(1);
    UrlParts parts = new UrlParts();
    int plain = 0;
    for (int round = 0; round < 40_000; round++) {
      String url = damaged(random);
      Optional<URI> parsed = parse(url);
      PARTS.forEach(
          (name, part) ->
              assertThat(apply(name, url))
                  .as("%s of %s", name, url)
                  .isEqualTo(
                      parsed
                          .map(each -> Objects.requireNonNullElse(part.apply(each), ""))
                          .orElse(null)));
      String name = random.nextInt(4) == 0 ? "" : "k";
      assertThat(apply("parameter", url, name))
          .as(url)
          .isEqualTo(
              parsed.map(URI::getRawQuery).flatMap(query -> parameter(query, name)).orElse(null));
      parts.split(text(url), 0);
      plain += PlainUrls.include(parts) ? 1 : 0;
    }
    assertThat(plain).isBetween(4000, 36_000);
  }

  private static String damaged(Random random) {
    StringBuilder url =
        new StringBuilder(
            random.nextBoolean() ? "ab://a-1.b2:80/p%41/?j&k=v+%20#f" : "h://1.b?k=1");
    for (int changes = random.nextInt(4); changes > 0; changes--) {
      int at = random.nextInt(url.length() + 1);
      int pick = random.nextInt(CHARACTERS.length());
      url.replace(at, at + random.nextInt(3), CHARACTERS.substring(pick, pick + random.nextInt(2)));
    }
    return url.toString();
  }

  private static Optional<String> parameter(String query, String name) {
    return Stream.of(query.split("&", -1))
        .map(pair -> pair.split("=", 2))
        .filter(pair -> pair[0].equals(name))
        .findFirst()
        .map(pair -> pair.length == 1 ? "" : URLDecoder.decode(pair[1], UTF_8));
  }

  private static Optional<URI> parse(String url) {
    try {
      return Optional.of(new URI(url));
    } catch (URISyntaxException e) {
      return Optional.empty();
    }
  }

  private static @Nullable Object apply(String part, String... arguments) {
    Vector result = new Vector(Type.VARCHAR);
    Objects.requireNonNull(TrinoUrls.find("url_extract_" + part))
        .code()
        .apply(Stream.of(arguments).map(TrinoUrlsTest::text).toArray(Vector[]::new), 1, result);
    return result.get(0);
  }

  private static Vector text(String value) {
    Vector vector = new Vector(Type.VARCHAR);
    vector.appendString(value);
    return vector;
  }
}
