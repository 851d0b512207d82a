package dev.mayfly.gateway.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A statement with the session that its client sent. The client keeps that session, not the server.
 *
 * @param zones how it wants the zones of instants in its rows
 * @param prepared those of its prepared statements that the text may name
 */
public record ClientStatement(
    String sql,
    @Nullable String catalog,
    @Nullable String schema,
    @Nullable String timeZone,
    @Nullable String zones,
    Map<String, String> properties,
    Map<String, String> prepared) {
  /** As Trino's default. */
  public static final int MOST_CHARACTERS = 1_000_000;

  /** Clients send all their prepared statements as headers. */
  public static final int MOST_HEADER_BYTES = 1_000_000;

  /** The property by which dbt shows that its project has the macros that make its writes safe. */
  public static final String DBT_MACROS = "mayfly.dbt_macros";

  private static final int MOST_PAIRS = 1000;
  private static final Pattern WORD = Pattern.compile("\\w+");
  private static final Pattern FIRST_WORD =
      Pattern.compile("(?s)(?:[\\s(;]++|--[^\\r\\n]*+|/\\*.*?\\*/)*+(\\w{1,20})");

  /** Comments that come first may be this long, before the name of a prepared statement. */
  private static final int START_CHARACTERS = 16 << 10;

  /**
   * Reads a request.
   *
   * @param headers gives all the values of a header
   */
  public static ClientStatement of(byte[] body, Function<String, List<String>> headers) {
    String sql = requireShort(text(body));
    Function<String, @Nullable String> first =
        name ->
            headers.apply(name).stream().filter(value -> !value.isBlank()).findFirst().orElse(null);
    if (!Objects.requireNonNullElse(first.apply("X-Trino-Transaction-Id"), "NONE")
        .equalsIgnoreCase("NONE")) {
      throw ErrorName.NOT_SUPPORTED.because("Transactions of several statements are not supported");
    }
    Set<String> start = wordsOf(sql.substring(0, Math.min(sql.length(), START_CHARACTERS)));
    return new ClientStatement(
        sql,
        first.apply("X-Trino-Catalog"),
        first.apply("X-Trino-Schema"),
        first.apply("X-Trino-Time-Zone"),
        first.apply("X-Mayfly-Zones"),
        pairs(headers.apply("X-Trino-Session"), _ -> true),
        pairs(
            headers.apply("X-Trino-Prepared-Statement"), name -> start.containsAll(wordsOf(name))));
  }

  private static Set<String> wordsOf(String text) {
    return WORD.matcher(text.toLowerCase(Locale.ROOT))
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  /** Returns a statement unless it is over the limit. */
  public static String requireShort(String sql) {
    if (sql.length() > MOST_CHARACTERS) {
      throw tooLarge();
    }
    return sql;
  }

  /** Its first word after any comments and brackets, in capitals. */
  public String firstWord() {
    Matcher word = FIRST_WORD.matcher(sql);
    return word.lookingAt() ? word.group(1).toUpperCase(Locale.ROOT) : "";
  }

  /**
   * Whether an instant ends in its zone's name, as Trino's do. That leaves the instant open in an
   * hour that clocks repeat, or if the client has other rules, so Mayfly's clients ask for offsets.
   */
  public boolean namesZones() {
    return !"offsets".equals(zones);
  }

  /** False only if it certainly changes nothing that is stored. */
  public boolean mayWrite() {
    return !firstWord()
        .matches(
            "SELECT|WITH|VALUES|TABLE|SHOW|DESC(RIBE)?|USE|(RE)?SET|PREPARE|DEALLOCATE|EXPLAIN");
  }

  /** dbt's adapter makes some changes in several commits, so one that fails halfway loses rows. */
  public void requireSafeForDbt() {
    if (mayWrite() && !"true".equalsIgnoreCase(properties.get(DBT_MACROS))) {
      throw ErrorName.QUERY_REJECTED.because(
          "dbt may write only with Mayfly's macros, since without them a run that fails can lose or"
              + " double rows. Copy this release's examples/dbt/macros/mayfly.sql to your project's"
              + " macros folder. Nothing has been changed");
    }
  }

  public static StatementException tooLarge() {
    return ErrorName.QUERY_TEXT_TOO_LARGE.because(
        "A statement has at most " + MOST_CHARACTERS + " characters");
  }

  private static String text(byte[] body) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException e) {
      throw ErrorName.SYNTAX_ERROR.because("The statement is not UTF-8");
    }
  }

  private static Map<String, String> pairs(List<String> headers, Predicate<String> isNeeded) {
    Map<String, String> pairs = new TreeMap<>();
    for (String pair : String.join(",", headers).split(",", -1)) {
      String[] parts = pair.strip().split("=", 2);
      if (parts.length == 2 && pairs.size() < MOST_PAIRS) {
        String name = decode(parts[0]);
        if (isNeeded.test(name)) {
          pairs.put(name, decode(parts[1]));
        }
      } else if (!pair.isBlank()) {
        throw ErrorName.QUERY_REJECTED.because(
            "A session's header holds up to " + MOST_PAIRS + " pairs, each like NAME=VALUE");
      }
    }
    return pairs;
  }

  private static String decode(String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      throw ErrorName.QUERY_REJECTED.because("A session's header is not URL-encoded");
    }
  }
}
