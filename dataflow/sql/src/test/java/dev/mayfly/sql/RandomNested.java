package dev.mayfly.sql;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Seeded queries of nested values. Where DuckDB spells something differently, a query has both
 * spellings, as {@code «ours|theirs»}. Macros give DuckDB's functions Trino's handling of nulls.
 */
final class RandomNested {
  static final List<String> MACROS =
      List.of(
          "has(a, x) AS CASE WHEN a IS NULL OR x IS NULL THEN NULL WHEN list_contains(a, x) THEN"
              + " true WHEN list_count(a) = len(a) THEN false END",
          "array_max(a) AS CASE WHEN list_count(a) = len(a) THEN list_max(a) END",
          "joined(a, b) AS CASE WHEN a IS NOT NULL AND b IS NOT NULL THEN list_concat(a, b) END",
          "same(a, b) AS CASE WHEN len(a) <> len(b) THEN false WHEN len(a) = len(b) THEN NOT"
              + " has([a[i] = b[i] FOR i IN range(1, len(a) + 1)], false) END");

  /**
   * By type: numbers, texts, flags, arrays of numbers, arrays of texts, rows, arrays of rows, maps.
   */
  private static final Map<String, List<String>> FORMS =
      Map.of(
          "N",
              List.of(
                  "k",
                  "device.screen.w",
                  "«cardinality|len»(#A)",
                  "«element_at|list_extract»(#A, -1)",
                  "(#R).n",
                  "array_max(#A)",
                  "«element_at|map_extract_value»(#M, #T)",
                  "cardinality(#M)::INT"),
          "T",
              List.of(
                  "device.os",
                  "(device->>'os')",
                  "(#R).sku",
                  "«element_at|list_extract»(#S, 2)",
                  "(«|to_json»(#L)->>'$[0].sku')"),
          "F",
              List.of(
                  "(device IS NULL)",
                  "(device.screen IS NULL)",
                  "«contains|has»(#A, #N)",
                  "«contains|has»(#S, #T)",
                  "«|same»(#A «=|,» #A)",
                  "(#L IS DISTINCT FROM #L)",
                  "«any_match|has(list_transform»(#A, «x ->|lambda x:» x > k)«|, true)»"),
          "A",
              List.of(
                  "nums",
                  "device.sizes",
                  "«ARRAY|»[#N, #N]",
                  "«concat|joined»(#A, #A)",
                  "array_sort(#A)",
                  "«transform|list_transform»(#L, «x ->|lambda x:» x.n + k)",
                  "«filter|list_filter»(#A, «x ->|lambda x:» x <> k)",
                  "map_values(#M)",
                  "coalesce(#A, #A)",
                  "«element_at|list_extract»(grid, 1)",
                  "flatten(grid)"),
          "S",
              List.of(
                  "tags",
                  "split(device.os, 'o')",
                  "map_keys(#M)",
                  "CAST(#A AS VARCHAR[])",
                  "«reverse|list_reverse»(#S)"),
          "R",
              List.of(
                  "«element_at|list_extract»(items, 1)",
                  "best",
                  "CAST(ROW(#T, #N) AS STRUCT(sku VARCHAR, n INT))",
                  "CASE WHEN #F THEN #R ELSE #R END"),
          "L",
              List.of(
                  "items",
                  "«ARRAY|»[best]",
                  "«ARRAY|»[#R, #R]",
                  "«filter|list_filter»(#L, «x ->|lambda x:» x.sku > 'a')"),
          "M", List.of("attrs", "MAP(«ARRAY|»['a'], «ARRAY|»[k])", "CASE WHEN #F THEN #M END"));

  /** A form has {@code #X} for values of any one type. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT id, #X a, #N b, #F c FROM t",
          "SELECT * FROM t WHERE #F",
          "SELECT #X a, count(*) b, max(#L) c, count(DISTINCT #R) d FROM t GROUP BY 1",
          "SELECT id, #X a FROM t ORDER BY 2, 1 LIMIT 70",
          "SELECT id, lag(#X) OVER w a, row_number() OVER w b FROM t WINDOW w AS (PARTITION BY #A"
              + " ORDER BY id)",
          "SELECT k, array_agg(#X ORDER BY id) a FROM t GROUP BY k",
          "SELECT id, #X a, z FROM t LEFT JOIN (SELECT id + 1 j, #X z FROM t WHERE #F) o ON id = j",
          "SELECT id, n FROM (SELECT id, #A a FROM t) l JOIN (SELECT #A b, count(*) n FROM t WHERE"
              + " id < 40 GROUP BY 1) r ON «|same»(a «=|,» b)",
          "SELECT #X a FROM t EXCEPT SELECT #X FROM t WHERE #F",
          "SELECT id, e, i, #X a FROM t LEFT JOIN UNNEST(#A) WITH ORDINALITY u (e, i) ON TRUE",
          "SELECT e.sku, sum(#N) a FROM t, UNNEST(#L) u (e) GROUP BY 1",
          "WITH w AS (SELECT t.* FROM t JOIN (SELECT id j FROM t WHERE #F) o ON id = j) SELECT #X a"
              + " FROM w UNION ALL SELECT #X FROM w");

  private static final Pattern HOLE = Pattern.compile("#(\\w)");
  private static final Pattern SPELLINGS = Pattern.compile("«([^|]*)\\|([^»]*)»");

  private final Random random;
  private final String query;

  RandomNested(int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    String type = "#" + "ASRLM".charAt(random.nextInt(5));
    query = fill(QUERIES.get(seed % QUERIES.size()).replace("#X", type), random.nextInt(4));
  }

  /** The first two forms of each type have no holes. */
  private String fill(String form, int depth) {
    return HOLE.matcher(form)
        .replaceAll(
            hole -> {
              List<String> forms = FORMS.get(hole.group(1));
              return Matcher.quoteReplacement(
                  fill(forms.get(random.nextInt(depth == 0 ? 2 : forms.size())), depth - 1));
            });
  }

  String ours() {
    return SPELLINGS.matcher(query).replaceAll("$1");
  }

  String theirs() {
    return SPELLINGS.matcher(query).replaceAll("$2");
  }
}
