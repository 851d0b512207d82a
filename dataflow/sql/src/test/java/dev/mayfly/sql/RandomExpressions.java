package dev.mayfly.sql;

import dev.mayfly.sql.reference.RandomTables;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes random expressions over tables with {@link RandomTables#COLUMNS}. None can fail. */
final class RandomExpressions {
  /** A type, with the columns that have it. */
  enum Kind {
    WHOLE("kn"),
    DECIMAL("d"),
    DOUBLE("f"),
    TEXT("s"),
    BOOLEAN("b"),
    DATE("y"),
    TIME("t");

    private final String columns;

    Kind(String columns) {
      this.columns = columns;
    }
  }

  /**
   * Forms for each kind. {@code $W} and so on stand for expressions, by a kind's letter in {@link
   * #LETTERS}; {@code $X} is any one kind throughout the form, and {@code $O} a comparison. {@code
   * $J} is JSON text, and {@code $U} a URL.
   */
  private static final Map<Kind, List<String>> FORMS =
      Map.of(
          Kind.WHOLE,
          List.of(
              "($W + $W)",
              "($W - $W)",
              "($W % 7 * $W)",
              "($W / nullif($W, 0))",
              "($W % 3)",
              "(- $W)",
              "abs($W)",
              "sign($D)",
              "length($S)",
              "url_extract_port($U)",
              "CAST(json_array_length($J, '$.b') AS BIGINT)",
              "TRY_CAST($J->'n' AS BIGINT)",
              "strpos($S, $S)",
              "position('a' IN $S)",
              "CAST($D AS BIGINT)",
              "CAST($F AS INTEGER)",
              "CAST($B AS INTEGER)",
              "extract(month FROM $Y)",
              "extract(dow FROM $T)",
              "extract(minute FROM $T)",
              "date_part('week', $Y)",
              "year($T)",
              "($Y - $Y)",
              "date_diff('month', $Y, $Y)",
              "date_diff('day', $T, $T)"),
          Kind.DECIMAL,
          List.of(
              "($D + $D)",
              "($D - $W)",
              "($D * 2)",
              "($D % 1.5)",
              "round($D, 1)",
              "round($D)",
              "floor($D)",
              "ceil($D)",
              "abs($D)",
              "CAST($D AS DECIMAL(18,1))",
              "CAST($F AS DECIMAL(18,2))"),
          Kind.DOUBLE,
          List.of(
              "($F + $F)",
              "($F * $W)",
              "($F - $W)",
              "floor($F)",
              "round($F)",
              "abs($F)",
              "(- $F)",
              "CAST($W AS DOUBLE)"),
          Kind.TEXT,
          List.of(
              "($S || $S)",
              "concat($S, $W, $S)",
              "upper($S)",
              "lower($S)",
              "trim($S)",
              "trim(LEADING 'a' FROM $S)",
              "rtrim($S, 'b😀')",
              "substring($S FROM 2)",
              "substr($S, 1 + abs($W % 3), 2)",
              "left($S, $W % 4)",
              "right($S, $W % 4)",
              "replace($S, $S, $S)",
              "reverse($S)",
              "lpad($S, 4, '日x')",
              "rpad($S, 2, '.')",
              "repeat($S, 2)",
              "md5($S)",
              "sha256($S)",
              "sha1($S)",
              "trim($S, $S)",
              "concat_ws($S, $S, $W, $S)",
              "url_encode($S || '~*+')",
              "url_decode(url_encode($S) || '%+')",
              "url_extract_protocol($U)",
              "url_extract_host($U)",
              "url_extract_path($U)",
              "url_extract_query($U)",
              "url_extract_fragment($U)",
              "($J->>'a')",
              "($J->'b'->>1)",
              "CAST($J->'b' AS VARCHAR)",
              "strftime($T, '%Y-%m-%d %H:%M:%S.%f %g %-d %I%p %y %%')",
              "strftime($Y, '%a %A %b %B %j %u %w %G-%V %U %W')",
              "regexp_extract($S, '[[:alpha:]]+|[^[:ascii:]]')",
              "regexp_replace($S, '(a)|[[:space:]]', '<\\1>')",
              "regexp_replace($S, '^.|b*', '-', 'gi')",
              "split_part($S, 'a', $W % 3)",
              "CAST($W AS VARCHAR)",
              "CAST($Y AS VARCHAR)",
              "CAST($T AS VARCHAR)",
              "CAST($B AS VARCHAR)"),
          Kind.BOOLEAN,
          List.of(
              "($X $O $X)",
              "($X $O $X)",
              "($W $O $W)",
              "($W $O $D)",
              "($D $O $F)",
              "($Y $O $T)",
              "($B AND $B)",
              "($B OR $B)",
              "($B OR $B)",
              "(NOT $B)",
              "($X IS NULL)",
              "($X IS NOT NULL)",
              "($X IS DISTINCT FROM $X)",
              "($X IS NOT DISTINCT FROM $X)",
              "($B IS NOT TRUE)",
              "($B IS FALSE)",
              "($X BETWEEN $X AND $X)",
              "($W NOT BETWEEN 1 AND $D)",
              "($X IN ($X, $X))",
              "($W NOT IN (1, 2, $W))",
              "($S LIKE $S)",
              "($S LIKE '%a_')",
              "($S NOT LIKE '_%b%')",
              "($S ILIKE 'é%')",
              "($S LIKE '%!%' ESCAPE '!')",
              "starts_with($S, $S)",
              "ends_with($S, $S)",
              "json_valid(left($J, 20 + $W % 30))",
              "contains($S, $S)"),
          Kind.DATE,
          List.of(
              "CAST($T AS DATE)",
              "CAST($Y + INTERVAL '1' MONTH AS DATE)",
              "CAST($Y - INTERVAL '1' YEAR AS DATE)",
              "($Y + CAST($W % 50 AS INTEGER))",
              "date_add($Y, CAST($W % 50 AS INTEGER))",
              "last_day($Y)"),
          Kind.TIME,
          List.of(
              "CAST($Y AS TIMESTAMP)",
              "($T + INTERVAL '90' MINUTE)",
              "($T - INTERVAL '2' MONTH)",
              "date_add($T, INTERVAL 3 HOUR)",
              "strptime(strftime($T, '%a %-d %B %Y %I:%M:%S.%f %p'), '%a %d %B %Y %I:%M:%S.%f %p')",
              "date_trunc('week', $T)",
              "date_trunc('quarter', $T)",
              "date_trunc('hour', $T)"));

  private static final List<String> OF_ANY_KIND =
      List.of(
          "(CASE WHEN $B THEN $X ELSE $X END)",
          "(CASE WHEN $B THEN $X WHEN $B THEN $X END)",
          "(CASE $W WHEN 1 THEN $X ELSE $X END)",
          "coalesce($X, $X)",
          "nullif($X, $X)",
          "greatest($X, $X)",
          "least($X, $X)");

  private static final String LETTERS = "WDFSBYT";
  private static final Pattern HOLE = Pattern.compile("\\$([A-Z])");

  private static final String JSON =
"""
concat('{"a": "', url_encode($S), '\\/\\u00e9", "n": "', $W, '", "b": [1e2, ', coalesce($D, 0), ']}')\
""";

  private final Random random;

  RandomExpressions(Random random) {
    this.random = random;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Whole numbers are the likeliest, since they make the most rows meet. */
  Kind kind() {
    return random.nextInt(3) == 0 ? Kind.WHOLE : pick(List.of(Kind.values()));
  }

  String comparison() {
    return pick(List.of("=", "=", "<>", "<", "<=", ">", ">="));
  }

  String column(Kind kind, String alias) {
    char letter = kind.columns.charAt(random.nextInt(kind.columns.length()));
    return alias
        + "."
        + (letter == 'y' ? "day" : letter == 't' ? "at_time" : String.valueOf(letter));
  }

  /** An expression whose leaves are constants, or come from {@code leaves}. */
  String of(Kind kind, int depth, Function<Kind, String> leaves) {
    if (depth == 0 || (kind != Kind.BOOLEAN && random.nextInt(3) == 0)) {
      return random.nextInt(5) == 0 ? constant(kind) : leaves.apply(kind);
    }
    boolean generic = random.nextInt(6) == 0;
    Kind any = generic ? kind : kind();
    return HOLE.matcher(pick(generic ? OF_ANY_KIND : FORMS.get(kind)).replace("$J", JSON))
        .replaceAll(
            hole ->
                Matcher.quoteReplacement(
                    switch (hole.group(1)) {
                      case "O" -> comparison();
                      case "U" -> url(of(Kind.TEXT, depth - 1, leaves));
                      case "X" -> of(any, depth - 1, leaves);
                      default ->
                          of(Kind.values()[LETTERS.indexOf(hole.group(1))], depth - 1, leaves);
                    }));
  }

  private String url(String text) {
    return "('%s' || %s || '%s')"
        .formatted(
            pick(List.of("https://", "//me@", "/", "", "a:", "http://x/?")),
            text,
            pick(List.of("", ".com:8080/a:b?c=/d#e?", "/p#f", "?q", ":x")));
  }

  private String constant(Kind kind) {
    return switch (kind) {
      case WHOLE -> pick(List.of("0", "1", "2", "5", "(-1)", "CAST(NULL AS INTEGER)"));
      case DECIMAL -> pick(List.of("0.5", "1.00", "(-0.25)", "2.50"));
      case DOUBLE -> pick(List.of("0e0", "1e0", "2.5e0"));
      case TEXT -> "'" + pick(RandomTables.TEXTS) + "'";
      case BOOLEAN -> pick(List.of("TRUE", "FALSE", "CAST(NULL AS BOOLEAN)"));
      case DATE -> pick(List.of("DATE '2024-01-31'", "DATE '2024-02-29'", "DATE '1970-01-01'"));
      case TIME ->
          pick(
              List.of("TIMESTAMP '2024-01-15 00:00:00'", "TIMESTAMP '1969-12-31 23:59:59.999999'"));
    };
  }
}
