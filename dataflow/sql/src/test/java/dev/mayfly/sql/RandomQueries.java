package dev.mayfly.sql;

import dev.mayfly.sql.RandomExpressions.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes one random query over {@link RandomTables}, whose answer is a well-defined multiset. */
final class RandomQueries {
  private static final List<String> COLUMNS =
      List.of("k", "n", "d", "f", "s", "b", "day", "at_time");
  private static final List<Kind> KINDS =
      List.of(
          Kind.WHOLE,
          Kind.WHOLE,
          Kind.DECIMAL,
          Kind.DOUBLE,
          Kind.TEXT,
          Kind.BOOLEAN,
          Kind.DATE,
          Kind.TIME);

  private final boolean forDuckDb;
  private final Random random;
  private final RandomExpressions expressions;
  private final List<String> tables =
      new ArrayList<>(List.of("t", "t", "t", "u", "u", "u", "u", "v", "v", "v", "e"));
  private int aliases;

  /** How many more subqueries and derived tables the query may have. */
  private int nestings = 4;

  /** Both versions of a seed's query have the same answer; DuckDB's has more casts. */
  RandomQueries(long seed, boolean forDuckDb) {
    this.forDuckDb = forDuckDb;
    random = new Random(new SplittableRandom(seed).nextLong());
    expressions = new RandomExpressions(random);
  }

  String query() {
    String with = "";
    if (oneIn(8)) {
      with = "WITH w AS (" + query(KINDS, List.of()) + ") ";
      tables.addAll(Collections.nCopies(6, "w"));
    }
    return with
        + query(Stream.generate(expressions::kind).limit(random.nextInt(1, 4)).toList(), List.of());
  }

  private boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  private boolean nests(int oneIn) {
    return oneIn(oneIn) && nestings-- > 0;
  }

  /** A query with columns of these kinds, which may read these tables of the queries around it. */
  private String query(List<Kind> kinds, List<String> outer) {
    if (nests(10)) {
      String operator =
          expressions.pick(List.of("UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT"));
      return select(kinds, outer) + " " + operator + " " + select(kinds, outer);
    }
    String select = select(kinds, outer);
    if (!outer.isEmpty() || !oneIn(5)) {
      return select;
    }
    String order =
        IntStream.rangeClosed(1, kinds.size())
            .mapToObj(
                position ->
                    position
                        + expressions.pick(
                            List.of("", " DESC", " NULLS FIRST", " DESC NULLS FIRST")))
            .collect(Collectors.joining(", "));
    return select
        + " ORDER BY "
        + order
        + " LIMIT "
        + random.nextInt(12)
        + (oneIn(3) ? " OFFSET 2" : "");
  }

  private String select(List<Kind> kinds, List<String> outer) {
    List<String> own = new ArrayList<>();
    String source = source(own, outer);
    Function<Kind, String> leaves = kind -> leaf(kind, own, outer);
    String grouping = "";
    if (oneIn(3)) {
      Map<Kind, String> keys = new TreeMap<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        Kind kind = expressions.kind();
        String column = column(kind, own);
        keys.put(kind, oneIn(3) ? "coalesce(" + column + ", " + value(kind, 1, own) + ")" : column);
      }
      leaves = kind -> groupedLeaf(kind, keys, own, outer);
      grouping = keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys.values());
      grouping +=
          oneIn(3)
              ? " HAVING "
                  + aggregate(Kind.WHOLE, own, outer)
                  + " > 1 OR "
                  + expressions.of(Kind.BOOLEAN, 1, leaves)
              : "";
    }
    List<String> items = new ArrayList<>();
    for (Kind kind : kinds) {
      items.add(
          expressions.of(kind, random.nextInt(3), leaves)
              + " AS "
              + (kinds.equals(KINDS) ? COLUMNS.get(items.size()) : "c" + items.size()));
    }
    return "SELECT " + (oneIn(6) ? "DISTINCT " : "") + String.join(", ", items) + source + grouping;
  }

  /** FROM and WHERE. It adds its tables' aliases to {@code own}. */
  private String source(List<String> own, List<String> outer) {
    StringBuilder from = new StringBuilder(" FROM " + table(own, outer));
    List<String> conditions = new ArrayList<>();
    for (int joins = 0; joins < 3 && oneIn(outer.isEmpty() ? 2 : 4); joins++) {
      String kind =
          expressions.pick(
              outer.isEmpty()
                  ? List.of("", "", "LEFT", "LEFT", "RIGHT", "FULL", "CROSS")
                  : List.of("", "LEFT", "CROSS"));
      List<String> earlier = List.copyOf(own);
      from.append(" ")
          .append(kind)
          .append(" JOIN ")
          .append(table(own, kind.matches("|CROSS") ? outer : List.of()));
      String on =
          link(List.of(own.getLast()), earlier)
              + (oneIn(3) ? " AND " + value(Kind.BOOLEAN, 1, own) : "");
      if (kind.equals("CROSS")) {
        conditions.add(on);
      } else {
        from.append(" ON ").append(on);
      }
    }
    while (!outer.isEmpty() && conditions.size() < 3 && random.nextInt(5) < 3) {
      conditions.add(link(own, outer));
    }
    if (nests(3)) {
      conditions.add(subquery(Kind.BOOLEAN, kind -> column(kind, own), concat(own, outer)));
    }
    if (oneIn(3)) {
      conditions.add(expressions.of(Kind.BOOLEAN, 2, kind -> leaf(kind, own, outer)));
    }
    return from + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
  }

  private String table(List<String> own, List<String> outer) {
    String table =
        nests(8)
            ? "(" + query(KINDS, outer) + ")"
            : nests(20) ? using() : nests(20) ? members() : expressions.pick(tables);
    own.add("a" + aliases++);
    return table + " " + own.getLast();
  }

  /** A table whose rows are repeated for each member of an array. */
  private String members() {
    return "(SELECT k, CAST(m.value AS BIGINT) AS n, d, f, m.key AS s, b, day, at_time FROM v %s json_each(CASE WHEN b THEN '[' || n || ', null]' ELSE '[]' END) m ON TRUE)"
        .formatted(expressions.pick(List.of("JOIN", "LEFT JOIN")));
  }

  /** A join on shared columns, with the columns of any other table. */
  private String using() {
    return "(SELECT k, n, d, f, s, b, day, at_time FROM (SELECT k, n, d, f FROM %s) x %s JOIN (SELECT k, s, b FROM v) y USING (k) %s JOIN (SELECT k, b, day, at_time FROM u) z USING (k, b))"
        .formatted(
            expressions.pick(tables),
            expressions.pick(List.of("LEFT", "RIGHT", "FULL")),
            expressions.pick(List.of("", "LEFT", "RIGHT", "FULL")));
  }

  /** A condition between two sets of tables: mostly an equality of columns. */
  private String link(List<String> first, List<String> second) {
    Kind kind = oneIn(2) ? Kind.WHOLE : expressions.kind();
    Kind other =
        kind == Kind.WHOLE && oneIn(6)
            ? expressions.pick(List.of(Kind.DECIMAL, Kind.DOUBLE))
            : kind;
    String operator = oneIn(4) ? expressions.comparison() : oneIn(8) ? "IS NOT DISTINCT FROM" : "=";
    return "("
        + (oneIn(5) ? value(kind, 1, first) : column(kind, first))
        + " "
        + operator
        + " "
        + column(other, second)
        + ")";
  }

  private static List<String> concat(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private String column(Kind kind, List<String> from) {
    return expressions.column(kind, expressions.pick(from));
  }

  private String value(Kind kind, int depth, List<String> from) {
    return expressions.of(kind, depth, each -> column(each, from));
  }

  private String leaf(Kind kind, List<String> own, List<String> outer) {
    if (nests(kind == Kind.BOOLEAN ? 4 : 14)) {
      return subquery(kind, each -> column(each, own), concat(own, outer));
    }
    return column(kind, !outer.isEmpty() && oneIn(6) ? outer : own);
  }

  private String groupedLeaf(
      Kind kind, Map<Kind, String> keys, List<String> own, List<String> outer) {
    if (keys.containsKey(kind) && oneIn(2)) {
      return keys.get(kind);
    }
    Kind keyKind = expressions.kind();
    if (keys.getOrDefault(keyKind, "").startsWith("a") && nests(2)) {
      List<String> inner = new ArrayList<>();
      String table = table(inner, List.of());
      return "(SELECT %s FROM %s WHERE %s %s %s)"
          .formatted(
              aggregate(kind, inner, List.of()),
              table,
              column(keyKind, inner),
              expressions.comparison(),
              keys.get(keyKind));
    }
    return nests(12)
        ? subquery(kind, each -> aggregate(each, own, outer), outer)
        : aggregate(kind, own, outer);
  }

  private String aggregate(Kind kind, List<String> own, List<String> outer) {
    boolean counts = kind == Kind.WHOLE && oneIn(2);
    Kind argument = counts ? expressions.kind() : kind;
    String function =
        counts
            ? "count"
            : kind.compareTo(Kind.DOUBLE) <= 0 && oneIn(2) ? "sum" : oneIn(2) ? "min" : "max";
    String value = column(argument, own);
    if (oneIn(4)) {
      value =
          "coalesce("
              + value
              + ", "
              + expressions.of(argument, 1, each -> leaf(each, own, outer))
              + ")";
    }
    String call =
        counts && oneIn(2)
            ? "count(*)"
            : function + "(" + (oneIn(5) ? "DISTINCT " : "") + value + ")";
    call += oneIn(8) ? " FILTER (WHERE " + value(Kind.BOOLEAN, 1, own) + ")" : "";
    // DuckDB's sums are as wide as its types go, and it drops fractions that meet such a type.
    return switch (kind) {
      case WHOLE -> counts ? call : "CAST(" + call + " AS BIGINT)";
      case DECIMAL -> forDuckDb ? "CAST(" + call + " AS DECIMAL(18,2))" : call;
      default -> call;
    };
  }

  private String subquery(Kind kind, Function<Kind, String> operands, List<String> visible) {
    List<String> outer = oneIn(4) ? List.of() : visible;
    if (kind != Kind.BOOLEAN || oneIn(8)) {
      List<String> own = new ArrayList<>();
      String source = source(own, outer);
      String having = oneIn(5) ? " HAVING count(*) " + expressions.comparison() + " 1" : "";
      return "(SELECT " + aggregate(kind, own, outer) + source + having + ")";
    }
    Kind compared = expressions.kind();
    String query = query(List.of(compared), outer);
    String operator =
        expressions.pick(
            List.of("IN", "NOT IN", expressions.comparison() + (oneIn(2) ? " ANY" : " ALL")));
    return oneIn(3)
        ? "(" + (oneIn(2) ? "NOT " : "") + "EXISTS (" + query + "))"
        : "(" + operands.apply(compared) + " " + operator + " (" + query + "))";
  }
}
