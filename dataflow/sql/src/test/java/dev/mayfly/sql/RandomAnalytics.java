package dev.mayfly.sql;

import dev.mayfly.sql.RandomExpressions.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes one random query of windows or of grouped aggregates, with a well-defined answer. */
final class RandomAnalytics {
  /** The table t, with a column that breaks every tie. */
  private static final String SOURCE =
      "(SELECT *, row_number() OVER (ORDER BY k, n, d, f, s, b, day, at_time) AS id FROM %s) a";

  private static final List<Kind> NUMBERS = List.of(Kind.WHOLE, Kind.DECIMAL, Kind.DOUBLE);

  private final Random random;
  private final RandomExpressions expressions;
  private final boolean large;

  /** For a large table, it leaves out results that grow with the square of its rows. */
  RandomAnalytics(long seed, boolean large) {
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.expressions = new RandomExpressions(random);
    this.large = large;
  }

  /**
   * The same query, with CURRENT ROW for a frame's offset of zero. With such an offset, DuckDB now
   * and then leaves a row's peers out of its RANGE.
   */
  static String forDuckDb(String query) {
    return query.replaceAll(" 0 (PRECEDING|FOLLOWING)", " CURRENT ROW");
  }

  String query() {
    return random.nextInt(5) < 3 ? windows() : groups();
  }

  String windows() {
    String over = partition();
    return "SELECT id, %s FROM %s%s"
        .formatted(
            some(1, 4, () -> window(oneIn(3) ? partition() : over)),
            SOURCE.formatted("t"),
            oneIn(5)
                ? " QUALIFY rank() OVER (" + over + " ORDER BY " + any() + direction() + ") < 4"
                : "");
  }

  String groups() {
    List<String> keys =
        Stream.generate(() -> column(expressions.kind()))
            .distinct()
            .limit(random.nextInt(4))
            .toList();
    List<String> items = new ArrayList<>(keys);
    items.add(some(1, 5, this::grouped));
    String by = String.join(", ", keys);
    if (!keys.isEmpty() && oneIn(2)) {
      items.add("grouping(" + some(1, 3, () -> expressions.pick(keys)) + ")");
      by =
          pick(
              "ROLLUP (" + by + ")",
              "CUBE (" + by + ")",
              keys.getLast() + ", ROLLUP (" + by + ")",
              pick("ROLLUP (", "CUBE (") + by + ", " + keys.getFirst() + ")",
              "GROUPING SETS (("
                  + by
                  + "), "
                  + some(1, 3, () -> pick("()", keys.getFirst()))
                  + ")");
    } else if (oneIn(3)) {
      return "SELECT %s FROM %s GROUP BY ALL"
          .formatted(String.join(", ", items), SOURCE.formatted("t"));
    }
    if (oneIn(4)) {
      items.add(pick("rank()", "sum(count(*))") + " OVER (ORDER BY count(*) DESC)");
    }
    return "SELECT %s FROM %s%s"
        .formatted(
            String.join(", ", items),
            SOURCE.formatted(oneIn(8) ? "e" : "t"),
            keys.isEmpty() ? "" : " GROUP BY " + by);
  }

  private boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  private String pick(String... choices) {
    return expressions.pick(List.of(choices));
  }

  private String some(int fewest, int bound, Supplier<String> item) {
    return Stream.generate(item)
        .limit(random.nextInt(fewest, bound))
        .collect(Collectors.joining(", "));
  }

  private String column(Kind kind) {
    return expressions.column(kind, "a");
  }

  private String value(Kind kind) {
    return oneIn(4)
        ? "coalesce(" + column(kind) + ", " + expressions.of(kind, 1, this::column) + ")"
        : column(kind);
  }

  private String any() {
    return value(expressions.kind());
  }

  private String number() {
    return value(expressions.pick(NUMBERS));
  }

  private String direction() {
    return pick("", " DESC", " NULLS FIRST", " DESC NULLS FIRST", " DESC NULLS LAST");
  }

  private String filter() {
    return oneIn(6) ? " FILTER (WHERE " + value(Kind.BOOLEAN) + ")" : "";
  }

  private String aggregate() {
    return switch (random.nextInt(7)) {
      case 0 -> pick("count(*)", "count(" + any() + ")", "bool_or(a.b)");
      case 1, 2 -> pick("sum", "sum", "avg") + "(" + number() + ")";
      case 3, 4 -> pick("min", "max") + "(" + pick(any(), any(), "id", "-id") + ")";
      case 5 -> pick("stddev", "variance", "var_pop", "stddev_pop") + "(" + number() + ")";
      default ->
          pick("min_by", "max_by")
              + "("
              + any()
              + ", "
              + pick("id", "id / -4e0", "id * 0.5 - 9", "a.s || id")
              + ")";
    };
  }

  private String grouped() {
    String fraction = pick("0", "0.25", "0.5", "0.75", "1");
    String text = value(Kind.TEXT);
    return switch (random.nextInt(9)) {
      case 0 -> "count(DISTINCT " + any() + ")" + filter();
      case 1 -> pick("sum", "avg", "stddev") + "(DISTINCT " + number() + ")" + filter();
      case 2 ->
          pick(
                      "median(%s)",
                      "percentile_cont("
                          + fraction
                          + ") WITHIN GROUP (ORDER BY %s"
                          + pick("", " DESC")
                          + ")")
                  .formatted(value(oneIn(2) ? Kind.WHOLE : Kind.DOUBLE))
              + filter();
      case 3 ->
          "percentile_disc(" + fraction + ") WITHIN GROUP (ORDER BY " + any() + ")" + filter();
      case 4 ->
          oneIn(3)
              ? "string_agg(DISTINCT " + text + ", '' ORDER BY " + text + pick("", " DESC") + ")"
              : "string_agg(" + text + ", '→' ORDER BY " + any() + direction() + ", id)" + filter();
      case 5 -> "coalesce(count_if(" + value(Kind.BOOLEAN) + "), 0)";
      default -> aggregate() + filter();
    };
  }

  private String partition() {
    String keys =
        some(
            0,
            3,
            () ->
                column(
                    expressions.pick(List.of(Kind.WHOLE, Kind.BOOLEAN, Kind.TEXT, Kind.DOUBLE))));
    return keys.isEmpty() ? "" : "PARTITION BY " + keys;
  }

  private String window(String partition) {
    String order = " ORDER BY " + some(1, 3, () -> any() + direction());
    String total = partition + (oneIn(3) ? " ORDER BY id" : order + ", id");
    String nulls = oneIn(3) ? " IGNORE NULLS" : "";
    Kind kind = expressions.kind();
    return switch (random.nextInt(13)) {
      case 10 ->
          pick("count(DISTINCT " + any(), "sum(DISTINCT " + number())
              + ")"
              + filter()
              + " OVER ("
              + pick(partition, partition + order, total + " ROWS UNBOUNDED PRECEDING")
              + ")";
      case 11, 12 ->
          pick(
                  "count(DISTINCT " + any(),
                  pick("sum", "avg") + "(DISTINCT " + number(),
                  "max(DISTINCT " + any())
              + ")"
              + filter()
              + " OVER ("
              + pick(partition + range(), total + frame("ROWS", this::rows))
              + ")";
      case 0 ->
          pick("rank", "dense_rank", "percent_rank", "cume_dist")
              + "() OVER ("
              + partition
              + order
              + ")";
      case 1 -> pick("row_number()", "ntile(3)", "ntile(7)") + " OVER (" + total + ")";
      case 2 ->
          "%s(%s%s) OVER (%s)"
              .formatted(
                  pick("lag", "lead"),
                  value(kind),
                  pick(nulls, ", " + rows(), ", " + rows() + ", " + value(kind)),
                  total);
      case 3, 4 ->
          pick("first_value(%s" + nulls + ")", "last_value(%s" + nulls + ")", "nth_value(%s, 2)")
                  .formatted(any())
              + " OVER ("
              + total
              + frame("ROWS", this::rows)
              + ")";
      case 5 -> aggregate() + filter() + " OVER (" + partition + pick("", order) + ")";
      case 6, 7 -> aggregate() + filter() + " OVER (" + partition + range() + ")";
      default ->
          (!large && oneIn(5) ? "string_agg(a.s, '; ')" : aggregate())
              + filter()
              + " OVER ("
              + total
              + frame("ROWS", this::rows)
              + ")";
    };
  }

  private String rows() {
    return String.valueOf(random.nextInt(large && oneIn(2) ? 20_000 : 4));
  }

  private String range() {
    Kind kind =
        expressions.pick(List.of(Kind.WHOLE, Kind.DECIMAL, Kind.DOUBLE, Kind.DATE, Kind.TIME));
    return " ORDER BY "
        + column(kind)
        + direction()
        + frame(
            "RANGE",
            () ->
                switch (kind) {
                  case WHOLE -> pick("0", "1", "3");
                  case DECIMAL, DOUBLE -> pick("0.25", "1", "1.5");
                  default -> pick("INTERVAL '7' DAY", "INTERVAL '36' HOUR");
                });
  }

  private String frame(String unit, Supplier<String> amount) {
    List<String> sides =
        List.of(
            "UNBOUNDED PRECEDING",
            "%s PRECEDING",
            "CURRENT ROW",
            "%s FOLLOWING",
            "UNBOUNDED FOLLOWING");
    int start = random.nextInt(4);
    int end = random.nextInt(Math.max(1, start), 5);
    return " %s BETWEEN %s AND %s"
        .formatted(
            unit, sides.get(start).formatted(amount.get()), sides.get(end).formatted(amount.get()));
  }
}
