package dev.mayfly.sql;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Writes one random query over the tables t and u of {@link FastPathsTest}. It is in Mayfly's
 * dialect, and its answer is a well-defined multiset.
 */
final class RandomUneven {
  /** In these lists, $ is a table's alias and # a number below 1,000. */
  private static final List<String> NUMBERS = List.of("$.i", "$.k", "$.payer", "$.fixed");

  private static final List<String> VALUES =
      List.of(
          "$.k",
          "$.wide",
          "$.tags[1]",
          "len($.tags)",
          "$.pair.a",
          "$.pair.b",
          "$.items[1].sku",
          "length($.early)",
          "length($.url)",
          "length($.url) + $.tags[1]",
          "hour($.seen)");

  private static final List<String> CONDITIONS =
      List.of(
          "$.i < # * 12",
          "$.i BETWEEN # AND 9000",
          "$.i % 1000 > #",
          "$.k > # * 100",
          "$.k = $.payer",
          "$.fixed = 1",
          "$.url <> 'u3'",
          "$.early LIKE 'e%'",
          "$.pair.a % 3 = 0",
          "$.tags[1] % 2 = 0",
          "hour($.seen) < 12");

  private static final List<String> LINKS =
      List.of(
          "a.k = b.k",
          "a.k = b.k AND a.k = b.payer",
          "a.k = b.k AND a.payer = b.k",
          "a.k = b.k AND a.fixed = b.fixed AND a.k = b.payer",
          "a.fixed = b.fixed AND a.k = b.k",
          "a.k = b.k AND b.fixed = 1",
          "a.wide = b.wide",
          "a.tags = b.tags",
          "a.seen = b.seen",
          "a.seen = b.seen AND hour(a.seen) <> hour(b.seen)");

  private final Random random;

  RandomUneven(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  String query() {
    return switch (random.nextInt(10)) {
      case 0 -> "SELECT a.i, %s FROM t a WHERE %s".formatted(values("a", 4), condition("a"));
      case 1 ->
          "SELECT a.i, %s FROM t a ORDER BY a.k, a.i LIMIT %d"
              .formatted(values("a", 4), 1 << random.nextInt(13));
      case 2, 3 -> "SELECT a.i, %s, %s%s".formatted(values("a", 3), values("b", 2), join());
      case 4, 5 -> "SELECT a.k, count(*), sum(b.i), max(hour(b.seen))" + join() + " GROUP BY 1";
      case 6 ->
          "SELECT a.i, a.k FROM t a WHERE %s EXISTS (SELECT 1 FROM u b WHERE %s)"
              .formatted(pick(List.of("", "NOT")), pick(LINKS));
      case 7 -> windowOverGroups();
      case 8 ->
          "SELECT a.k %% 500, hour(%s(ROW(a.seen, a.i))[1]) FROM u a WHERE %s GROUP BY 1"
              .formatted(pick(List.of("min", "max")), condition("a"));
      default ->
          "SELECT hour(a.seen), count(DISTINCT a.seen), max(%s) FROM t a WHERE %s GROUP BY 1"
              .formatted(values("a", 1), condition("a"));
    };
  }

  private String join() {
    return " FROM t a %s JOIN u b ON %s%s"
        .formatted(
            pick(List.of("", "LEFT", "LEFT", "RIGHT", "FULL")),
            pick(LINKS),
            random.nextBoolean() ? "" : " WHERE " + condition("a"));
  }

  /** The window's two keys may be one column, and the groups are dealt by them. */
  private String windowOverGroups() {
    return ("SELECT x, y, sum(n) OVER (PARTITION BY x, y) FROM (SELECT a.k AS x, %1$s AS y,"
            + " count(*) AS n FROM t a GROUP BY a.k, %1$s, a.i %% 3) g")
        .formatted(some(NUMBERS, 1, "a", ""));
  }

  private String values(String alias, int count) {
    return some(VALUES, count, alias, ", ");
  }

  private String condition(String alias) {
    return some(CONDITIONS, random.nextInt(1, 3), alias, " AND ");
  }

  private String some(List<String> choices, int count, String alias, String between) {
    return random
        .ints(0, choices.size())
        .distinct()
        .limit(count)
        .mapToObj(choices::get)
        .collect(Collectors.joining(between))
        .replace("$", alias)
        .replace("#", Integer.toString(random.nextInt(1000)));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
