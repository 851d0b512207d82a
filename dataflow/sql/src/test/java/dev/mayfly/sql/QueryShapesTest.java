package dev.mayfly.sql;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.reference.RandomTables;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Queries that the random ones do not reach, or that other engines have got wrong. */
final class QueryShapesTest {
  private static Engines engines;

  @BeforeAll
  static void load() throws Exception {
    engines = new Engines(RandomTables.of(7));
  }

  @AfterAll
  static void close() throws Exception {
    engines.close();
  }

  static Stream<String> unordered() {
    return """
    SELECT * FROM t JOIN u USING (k)
    SELECT * FROM t JOIN u USING (k) ORDER BY k
    SELECT k AS k, count(*) FROM t JOIN u USING (k) GROUP BY k HAVING k > 0
    SELECT * FROM t LEFT JOIN u USING (k, n)
    SELECT 'alert' FROM e GROUP BY ALL
    SELECT 'alert' FROM v GROUP BY ALL
    SELECT 'alert', count(*) FROM e GROUP BY ALL
    SELECT 'alert' FROM e GROUP BY ALL HAVING count(*) = 0
    SELECT 'alert' FROM e GROUP BY ALL ORDER BY count(*)
    SELECT k FROM t WHERE EXISTS (SELECT 1 FROM v WHERE v.k = t.k GROUP BY ALL)
    SELECT k, count(k), m FROM t x JOIN u USING (k) LEFT JOIN (SELECT n AS m FROM v) y ON m = k + 1 WHERE k IN (SELECT k FROM v) GROUP BY k, m HAVING k > 0 ORDER BY k + 1
    SELECT u.n FROM t JOIN u USING (k) ORDER BY k
    SELECT k, count(*) FROM t LEFT JOIN u USING (k) GROUP BY k
    SELECT k, t.k, u.k FROM t LEFT JOIN u USING (k) WHERE k > 0
    SELECT k FROM t JOIN u USING (k) JOIN v USING (k)
    SELECT k, v.k FROM t LEFT JOIN u USING (k) LEFT JOIN v USING (k)
    SELECT * FROM (SELECT k, n FROM t) a NATURAL JOIN (SELECT k, s FROM u) b
    SELECT k FROM t JOIN u USING (k) WHERE EXISTS (SELECT 1 FROM v WHERE v.n = t.k)
    SELECT k, (SELECT count(*) FROM v WHERE v.n = t.k) FROM t JOIN u USING (k)
    SELECT y.s, * FROM (SELECT k, n FROM v) a JOIN (SELECT k, s FROM t) y USING (k)
    SELECT 1 AS one, n, * FROM (SELECT k, n FROM v) a NATURAL JOIN (SELECT k, s FROM t) y
    SELECT a.*, * FROM (SELECT k, n FROM v) a LEFT JOIN (SELECT k, s FROM t) y USING (k)
    SELECT k FROM t LEFT JOIN (v JOIN u USING (k)) USING (k)
    SELECT count(*) FROM (SELECT d FROM v) x, u JOIN t USING (k)
    WITH "T" AS (SELECT k FROM v) SELECT count(*) FROM t
    WITH Sales AS (SELECT k FROM v) SELECT SALES.k, x.k FROM sales, SALES x
    SELECT (n + 1) || '0', n * 2 || '0', k IS NULL AS isnull FROM t
    SELECT T.K, "u"."S" FROM T, U WHERE t.K = u.k
    SELECT t.k, u.n, v.s FROM t, u, v WHERE t.k = v.k AND v.n = u.n
    SELECT t.k, u.n, v.s FROM t, u, v WHERE t.k + u.k = v.n
    SELECT t.k, u.n, v.s FROM t, u LEFT JOIN v ON u.k = v.k WHERE t.n = u.n
    SELECT t.k, u.n FROM t, u WHERE (t.k = u.k AND t.b) OR (t.k = u.k AND u.n > 3)
    SELECT t.k, u.n FROM t JOIN u ON t.k = u.k AND u.n > (SELECT min(n) FROM v WHERE v.k <> t.k)
    SELECT t.k, u.n, v.d FROM t JOIN (u LEFT JOIN v ON u.k = v.k) ON t.n = u.n
    SELECT t.k, x.one FROM t LEFT JOIN (SELECT k, 1 AS one FROM v) x ON t.k = x.k
    SELECT k FROM t WHERE k NOT IN (SELECT k FROM u)
    SELECT k FROM t WHERE k NOT IN (SELECT k FROM v WHERE k IS NOT NULL)
    SELECT k FROM t WHERE k NOT IN (SELECT k FROM e)
    SELECT k, k IN (SELECT k FROM v), NULL IN (SELECT k FROM e), 1 IN (SELECT k FROM u) FROM t
    SELECT k, n FROM t WHERE (k, n) IN (SELECT k, n FROM u)
    SELECT k FROM t WHERE 0 = (SELECT count(*) FROM u WHERE u.k = t.k)
    SELECT k, (SELECT coalesce(sum(n + t.n), -1) FROM u WHERE u.k = t.k) FROM t
    SELECT k FROM t WHERE EXISTS (SELECT count(*) FROM u WHERE u.k = t.k)
    SELECT k FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k AND u.n = t.k)
    SELECT k FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k LIMIT 1)
    SELECT k, (SELECT DISTINCT k + 1 FROM u WHERE u.k = t.k), (SELECT t.n), (SELECT n FROM e) FROM t
    SELECT k FROM t WHERE EXISTS (SELECT 1 FROM u t WHERE t.n = 1000)
    SELECT k FROM t WHERE EXISTS (WITH w AS (SELECT n FROM u WHERE u.k = t.k) SELECT 1 FROM w WHERE n > 2)
    SELECT n FROM t GROUP BY n HAVING n IN (SELECT k FROM u) AND EXISTS (SELECT 1 FROM v WHERE v.n < t.n)
    SELECT n / 4 AS n, count(*) FROM t GROUP BY n
    SELECT n / 4 AS bucket, count(*) AS many FROM t GROUP BY bucket HAVING many > 2
    SELECT k, sum(n) AS n FROM t GROUP BY 1 HAVING sum(n) > 5
    SELECT k, sum(n) AS n FROM t GROUP BY 1 HAVING n < 30
    SELECT 5, k, k, k + 1 + 2, count(*) FROM t GROUP BY 1, 2, 3, k + 1
    SELECT s || 'a', s || 'A' FROM t GROUP BY s || 'a', s || 'A'
    SELECT sum(n + 1), sum(n + 1.0), sum(n + 1e0), sum(DISTINCT n), sum(n), count(n), count(DISTINCT n) FROM t
    SELECT count(DISTINCT k), count(DISTINCT s), avg(n), avg(DISTINCT d), avg(f), bool_or(b), bool_and(b) FROM t
    SELECT count(*), count(DISTINCT k), sum(n), sum(NULL + 1), count(NULL) FROM e
    SELECT count(*) FROM e GROUP BY k
    SELECT count(*) FROM t GROUP BY 'x'
    SELECT 1 FROM t HAVING count(*) > 0
    SELECT DISTINCT count(*) FROM t GROUP BY k
        SELECT DISTINCT k FROM (SELECT k, n FROM t WHERE b INTERSECT SELECT k, n FROM u WHERE n > 0) x
    SELECT NULL, 'a' UNION ALL SELECT 1, 'long' UNION ALL SELECT 2.5, NULL
    SELECT NULL AS x FROM v UNION ALL SELECT k FROM v
    SELECT k, rank() OVER w, sum(n) OVER (w RANGE 1 PRECEDING), count(*) OVER (p) FROM t WINDOW p AS (PARTITION BY b), w AS (p ORDER BY k)
    SELECT k, n FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY n DESC) AS r FROM t) x WHERE r = 1 AND n > 2
    SELECT DISTINCT k, sum(n) OVER (PARTITION BY k) FROM t
    SELECT k, sum(d) / sum(sum(d)) OVER (), lag(count(*)) OVER (ORDER BY k) FROM t GROUP BY k HAVING count(*) > 1
    SELECT k % 2, rank() OVER (PARTITION BY k % 2 ORDER BY max(n)) FROM t GROUP BY k % 2, b
    SELECT k, sum(u.n + (SELECT max(n) FROM v)) OVER (PARTITION BY k), (SELECT min(n) FROM v WHERE v.k = t.k) FROM t JOIN u USING (k)
    SELECT n, row_number() OVER (), lag(n) OVER () FROM (SELECT n FROM t ORDER BY n DESC LIMIT 9) x
    SELECT k, sum(gap) OVER (PARTITION BY k ORDER BY at_time) FROM (SELECT k, at_time, CASE WHEN at_time > lag(at_time) OVER (PARTITION BY k ORDER BY at_time) + INTERVAL '3' DAY THEN 1 ELSE 0 END AS gap FROM t) x
    SELECT k, (SELECT median(n) FROM u WHERE u.k = t.k), (SELECT string_agg(s, '' ORDER BY s) FROM u WHERE u.n < t.n) FROM t
    SELECT k, (SELECT count(DISTINCT n) + count(*) + count(DISTINCT s) + avg(d) FROM u WHERE u.k = t.k) FROM t
    SELECT k FROM t WHERE EXISTS (SELECT 1 FROM (SELECT n, rank() OVER (ORDER BY n + t.n) AS r FROM u WHERE u.k = t.k) x WHERE r = 2)
    SELECT k, (SELECT count(*) FROM (SELECT b FROM u WHERE u.k = t.k GROUP BY ROLLUP (b)) x) FROM t
    SELECT k % 2 AS odd, b, k % 2 + 1, count(*), grouping(b) FROM t GROUP BY ROLLUP (odd, 2) HAVING grouping(k % 2) = 0 OR count(*) > 1
    SELECT k, b, s, max(k), count(k) FROM t GROUP BY ROLLUP ((k, b), s)
    SELECT k, count(*) FROM t JOIN u USING (k) GROUP BY ROLLUP (k)
    SELECT * FROM (SELECT k, b, sum(n) AS total FROM t GROUP BY CUBE (k, b)) x WHERE k IS NULL
    SELECT count(*), sum(n) FROM e GROUP BY GROUPING SETS ((), ())
    SELECT count(*) FROM t GROUP BY ()
    SELECT at_time - lag(at_time) OVER w > INTERVAL '36' HOUR, at_time - lag(at_time) OVER w <= INTERVAL '2 days', epoch(at_time - lag(at_time) OVER w) FROM t WINDOW w AS (ORDER BY at_time)
    SELECT extract(epoch FROM at_time - TIMESTAMP '2024-01-01 00:00:00'), date_part('epoch', day - 1), at_time + INTERVAL '90 minutes', at_time - INTERVAL '1 week' FROM t
    SELECT k, grouping(k) FROM t GROUP BY k
    SELECT coalesce(s, 'all') AS s, coalesce(k, -9) AS k, count(*) FROM t GROUP BY ROLLUP (s, k) HAVING s IS NOT NULL
    SELECT coalesce(k, -9) AS k, count(*) FROM t GROUP BY GROUPING SETS ((t.k, b), ()) HAVING k IS NULL
    SELECT k + 100 AS k, t.k FROM t GROUP BY 2 HAVING k > 2
    SELECT k + 100 AS k FROM t GROUP BY 1 HAVING k > 102
    SELECT sum(n) AS k FROM t GROUP BY k + 1 HAVING k + 1 > 3
    SELECT k, sum(n) AS n FROM t GROUP BY k HAVING sum(n) > 5 AND n < 30
    SELECT k, b, count(*) FROM t GROUP BY ROLLUP (k, b, k)
    SELECT k, count(*) FROM t GROUP BY CUBE (k, k, k)
    SELECT k, b, count(*) FROM t GROUP BY GROUPING SETS (ROLLUP (1, 2), CUBE ((1, 2), 2), 1), ROLLUP (2, 2)
    SELECT b IS UNKNOWN, b IS NOT UNKNOWN, NOT unknown FROM (SELECT b, k > 1 AS unknown FROM t) x
    SELECT * FROM t FULL JOIN u USING (k)
    SELECT k, t.k, u.k FROM t RIGHT JOIN u USING (k, b) WHERE k > 0 OR b
    SELECT k, count(*), max(k) FROM t FULL JOIN u USING (k) FULL JOIN v USING (k) GROUP BY k HAVING k <> 1
    SELECT *, y.* FROM (SELECT n, k FROM v) x NATURAL FULL JOIN (SELECT n, s FROM u) y JOIN (SELECT d FROM v) z ON d < n
    SELECT * FROM (SELECT k FROM v) x, u JOIN t USING (k)
    SELECT * FROM (SELECT * FROM v JOIN u USING (k), (SELECT 1, 2) z)
    SELECT k, n FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY n DESC) = 1
    SELECT DISTINCT b, rank() OVER w AS r FROM t WINDOW w AS (ORDER BY k) QUALIFY r < 20 AND count(*) OVER w > k
    SELECT k + 100 AS k FROM t QUALIFY count(*) OVER (PARTITION BY k) > 2 AND k < 100
    SELECT k, sum(n) AS total FROM t GROUP BY k HAVING count(*) > 1 QUALIFY rank() OVER (ORDER BY total, max(d)) <= 3
    SELECT k FROM t FULL JOIN u USING (k) QUALIFY dense_rank() OVER (ORDER BY k) = 2 AND k IN (SELECT k FROM t)
    SELECT k % 2 AS odd, count(*), 'x', upper(s), sum(n) + 1 FROM t GROUP BY ALL HAVING count(*) > 1
    SELECT *, count(*) FROM (SELECT k, b FROM t) x GROUP BY ALL
    SELECT 5, count(*) FROM e GROUP BY ALL
    SELECT try_strptime(x, '%Y-%m-%d'), try_strptime(x, '%Y%m%d'), try_strptime(x, '%y'), try_strptime(x, '%I:%M %p'), try_strptime(x, '%S.%f'), try_strptime(x, '%b %-d'), try_strptime(x, '%Y %j') FROM (VALUES (' 2024-1-5 '), ('20240105'), ('2024-02-30'), ('69'), ('68'), ('12:05 am'), ('13:05 PM'), ('1.5'), ('Jan  5'), ('2024 60'), ('')) AS a (x)
    SELECT count(DISTINCT s) OVER w = count(DISTINCT s || '') OVER w, row_number() OVER w, count(DISTINCT 1) OVER w FROM t WINDOW w AS (ORDER BY b ROWS UNBOUNDED PRECEDING)
    SELECT count(DISTINCT s) OVER w = count(DISTINCT s || '') OVER w, count(DISTINCT 1) OVER w, count(DISTINCT b) OVER (PARTITION BY b ROWS 2 PRECEDING) FROM t WINDOW w AS (ORDER BY b ROWS 3 PRECEDING)
    SELECT k, count(DISTINCT n) OVER (ORDER BY k RANGE 1 PRECEDING), count(DISTINCT n) OVER (ORDER BY k), sum(DISTINCT k) OVER (ORDER BY k RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM t
    SELECT day + 1 > day, date_diff('day', day, day + INTERVAL 1 YEAR) FROM (VALUES (DATE '9999-12-31')) AS v (day)
    SELECT trim(s, 'a '), trim(trim(s), left(s, 1)), trim(BOTH 'a' FROM replace(s, 'b', 'a')) FROM t
    SELECT json_extract(j, '$')::VARCHAR, j->>'a', j->'b'->>1, j->>('$.b[' || 2 || ']') FROM (VALUES ('{"a" : "\\/\\u00e9\\u001f", "b": [1.0, 1.50, 1e2, 1E-7, -0, 1e21, 0.000001, 0.00000012, -12.5]}')) AS v (j)
    SELECT TRY_CAST(x AS INT), TRY_CAST(lag(x) OVER (ORDER BY id) AS DOUBLE), TRY_CAST(coalesce(x, '7') AS BIGINT) FROM (SELECT id, j->'a' AS x FROM (VALUES (1, '{"a":"25"}'), (2, '{"a":null}'), (3, '{"a":4}'), (4, '{}'), (5, '{"a":"n/a"}')) AS v (id, j)) y
    SELECT CAST(max(j->'a') AS DATE), min(j->'a') = '"2024-01-02"' FROM (VALUES ('{"a":"2024-01-02"}')) AS v (j)
    SELECT json_valid(j) FROM (VALUES (''), ('1'), (' {} '), ('{"a":"b'), ('{} x'), ('01'), (NULL), ('[1,{"a":[]}]'), ('tru')) AS v (j)
    VALUES (NULL), (NULL), (1)
    SELECT k, day FROM t UNION SELECT d, at_time FROM u
    SELECT k FROM t EXCEPT SELECT k FROM u INTERSECT SELECT k FROM v
    SELECT * FROM (VALUES (1, 'a'), (2, 'bcd'), (NULL, NULL)) AS x (id, name) JOIN v ON id = k
    VALUES (1), (2.50)
    WITH a (x) AS (SELECT k FROM t), b AS (SELECT x + 1 AS x FROM a) SELECT * FROM a JOIN b USING (x)
    WITH t AS (SELECT k + 1 AS k FROM t) SELECT * FROM t
    SELECT CASE WHEN b THEN 'a' ELSE 'long' END || '|', s IN ('a', 'abc'), s = 'a ' FROM t
    SELECT CASE WHEN n <> 0 THEN 10 / n END, CASE WHEN n > 99 THEN 1 / 0 END FROM t
    SELECT n FROM t WHERE n <> 0 AND 10 / n > 1
    SELECT day > '2024-01-10', at_time < '2024-01-10 12:00:00', n = '3', d / 3, f / 4 FROM t
    SELECT k::VARCHAR || s, -n::DOUBLE, 1 + n::INTEGER * 2, TRY_CAST(s AS INTEGER), d::TEXT, 1 + f::DECIMAL(5,1), '5'::INT + 1, abs(k)::DOUBLE PRECISION / 2, at_time::date, CAST(day AS timestamp) FROM t
    SELECT NOT b IS NULL, NOT k = 1, - k * 2 - 1, k - -1, k BETWEEN 1 AND 3 AND b, 7 - k - 1, n * 3 % 2 FROM t
    SELECT value, x.user, year, count + 1, date, result, timestamp, time FROM (SELECT k AS value, n AS user, s AS year, d AS count, f AS date, b AS result, day AS timestamp, 1 AS time FROM t) x WHERE date > 0
    SELECT at_time + INTERVAL 2 HOUR, at_time - INTERVAL (k) DAY, INTERVAL '-1' YEAR + at_time FROM t
    SELECT extract(year FROM day), extract(doy FROM day), extract(isodow FROM day), extract(quarter FROM day), extract(isoyear FROM day), extract(second FROM at_time), extract(epoch FROM at_time), hour(at_time), dayofweek(day) FROM t
    SELECT epoch_ms(n * 1000000007), epoch_us(at_time), make_date(2024, 2, 1 + abs(k)), date_diff('year', day, DATE '2025-01-01'), date_trunc('year', day), date_trunc('second', at_time) FROM t
    SELECT sqrt(abs(f)), ln(abs(n) + 1), log10(100), power(f, 2), exp(f), trunc(d), round(n * 10 + 5, -1), round(f, 1), mod(n, 4), pi() FROM t
    SELECT regexp_matches(s, '^a.$'), regexp_extract(s, 'a(.)', 1), if(b, 1, 2), ifnull(s, '?'), ltrim(s), substring(s FROM 1 FOR 2) FROM t
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("unordered")
  void yieldsTheSameRows(String query) throws Exception {
    engines.assertAgree(query, false, new Tuning(1000, 3), query.hashCode());
  }

  @Test
  void aLongCasePicksItsFirstTrueBranch() throws Exception {
    String branches =
        IntStream.range(0, 2000)
            .mapToObj(each -> "WHEN 150 * n + k <= " + each + " THEN " + each)
            .collect(Collectors.joining(" "));
    engines.assertAgree("SELECT CASE " + branches + " END FROM t", false, Tuning.AUTOMATIC, 1);
  }

  static Stream<String> ordered() {
    return """
    SELECT s FROM t ORDER BY s
    SELECT s FROM t ORDER BY s DESC
    SELECT k, n FROM t ORDER BY k DESC NULLS FIRST, 2 LIMIT 10 OFFSET 3
    SELECT k FROM t ORDER BY -n, k, k DESC FETCH FIRST 7 ROWS ONLY
    SELECT -k AS k FROM t ORDER BY k
    SELECT -k AS k FROM t JOIN u USING (k) ORDER BY k
    SELECT k FROM t GROUP BY k ORDER BY count(*) DESC, sum(n), k
    SELECT DISTINCT k + 1 FROM t ORDER BY k + 1 DESC
    SELECT k FROM t ORDER BY (SELECT count(*) FROM u WHERE u.k = t.k), k
    SELECT k FROM t UNION ALL SELECT n FROM u ORDER BY k DESC LIMIT 9
    WITH w AS (SELECT k FROM t) SELECT * FROM w ORDER BY 1 OFFSET 30
    SELECT * FROM (SELECT k FROM t ORDER BY n, k LIMIT 9) x ORDER BY k DESC
    SELECT * FROM (SELECT n FROM t ORDER BY n DESC) x LIMIT 5
    WITH w AS (SELECT n FROM t ORDER BY k DESC, n) SELECT n + 1 FROM w WHERE n > 0
    SELECT k FROM t ORDER BY count(*) OVER (PARTITION BY k) DESC, k
    SELECT k, rank() OVER (ORDER BY k DESC) AS r FROM t ORDER BY r LIMIT 7
    SELECT k, count(*) FROM t GROUP BY ROLLUP (k) ORDER BY grouping(k) DESC, k
    (SELECT k FROM t ORDER BY k LIMIT 9) ORDER BY k DESC LIMIT 4
    SELECT v.k FROM t LEFT JOIN v USING (k) ORDER BY k
    SELECT y.* FROM t LEFT JOIN (SELECT k FROM v) y USING (k) ORDER BY k
    SELECT w.* FROM t JOIN u USING (k) JOIN (SELECT n AS m FROM v) w ON m = t.n ORDER BY k, m
    SELECT v.k FROM t LEFT JOIN v USING (k) GROUP BY v.k ORDER BY sum(k), k
    SELECT k, -k AS n FROM t GROUP BY k ORDER BY sum(n), k
    SELECT k, sum(n) AS n FROM t GROUP BY k ORDER BY max(n), k
    SELECT k AS z FROM t GROUP BY k ORDER BY max(z)
    SELECT k FROM t LIMIT 0
    SELECT k, count(*) - count(s) AS unknown FROM t GROUP BY k ORDER BY unknown DESC, k
    SELECT u.n FROM t FULL JOIN u USING (k) ORDER BY k, 1
    SELECT n FROM t QUALIFY rank() OVER (ORDER BY k) < 9 ORDER BY d, n OFFSET 1 ROWS FETCH NEXT 5 ROWS ONLY
    SELECT * FROM (SELECT n FROM t ORDER BY n DESC) x WHERE n IN (SELECT n FROM t) LIMIT 3
    SELECT n, (SELECT count(*) FROM u) FROM (SELECT n FROM t ORDER BY n DESC) x LIMIT 3
    SELECT s FROM (SELECT s FROM t ORDER BY n DESC, s LIMIT 20) x WHERE EXISTS (SELECT 1 FROM u WHERE u.s >= x.s) LIMIT 4 OFFSET 1
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("ordered")
  void yieldsTheSameOrder(String query) throws Exception {
    engines.assertAgree(query, true, new Tuning(1000, 3), query.hashCode());
  }

  static Stream<String> rowsOfOperands() {
    return Stream.of(
        "k, n",
        "b, k",
        "k, n, b",
        "b, k, s, n",
        "b, b, b, b, b, b, k, n",
        "k, b, k, b, k, b, s",
        "b, b, b, b, b, b, k",
        "b, ".repeat(23) + "k, n, s");
  }

  /** DuckDB treats a null in a row as a value, so it is given the definition. */
  @ParameterizedTest
  @MethodSource("rowsOfOperands")
  void comparesRowsInThreeValues(String columns) throws Exception {
    String equal = columns.replaceAll("(\\w+)", "t.$1 = x.$1").replace(",", " AND");
    for (String table : List.of("u", "v", "e", "(SELECT * FROM v WHERE k > 0 AND n > 0 AND b)")) {
      String in = "(%s) IN (SELECT %s FROM %s x)".formatted(columns, columns, table);
      String exists = "EXISTS (FROM %s x WHERE (%s) IS ".formatted(table, equal);
      String defined =
          "CASE WHEN " + exists + "TRUE) THEN TRUE WHEN NOT " + exists + "NULL) THEN FALSE END";
      for (String query : List.of("SELECT k, n, %s FROM t", "SELECT k, n FROM t WHERE NOT (%s)")) {
        engines.assertAnswer(
            query.formatted(in),
            engines.duck.query(query.formatted(defined)),
            false,
            Tuning.AUTOMATIC,
            1);
      }
    }
  }

  /** DuckDB spells these differently, or treats a null in a row as a value. */
  @Test
  void agreesWithAnotherSpelling() throws Exception {
    Map<String, String> spellings =
        Map.of(
            "SELECT t.k FROM t LEFT SEMI JOIN u ON t.k = u.k AND t.n < u.n",
            "SELECT t.k FROM t SEMI JOIN u ON t.k = u.k AND t.n < u.n",
            "SELECT * FROM t LEFT ANTI JOIN u ON t.k = u.k AND t.n < u.n",
            "SELECT * FROM t ANTI JOIN u ON t.k = u.k AND t.n < u.n",
            "SELECT t.k, v.s FROM t LEFT SEMI JOIN u ON t.k = u.k JOIN v ON v.n = t.n",
            "SELECT t.k, v.s FROM t SEMI JOIN u ON t.k = u.k JOIN v ON v.n = t.n",
            "SELECT t.k, v.s FROM t LEFT ANTI JOIN u ON t.k = u.k JOIN v ON v.n = t.n WHERE v.k >"
                + " 0",
            "SELECT t.k, v.s FROM t ANTI JOIN u ON t.k = u.k JOIN v ON v.n = t.n WHERE v.k > 0",
            "SELECT k FROM t FULL JOIN u USING (k) LEFT ANTI JOIN (SELECT n AS m FROM v) ON m = k",
            "SELECT k FROM t FULL JOIN u USING (k) ANTI JOIN (SELECT n AS m FROM v) ON m = k",
            "SELECT v.k FROM t LEFT SEMI JOIN (SELECT n AS m FROM u) ON m = k JOIN v ON v.n = t.n",
            "SELECT v.k FROM t SEMI JOIN (SELECT n AS m FROM u) ON m = k JOIN v ON v.n = t.n",
            "SELECT k, n FROM t WHERE (k, n) NOT IN (SELECT k, n FROM v)",
            "SELECT k, n FROM t WHERE NOT EXISTS (FROM v WHERE (t.k = v.k AND t.n = v.n) IS NOT"
                + " FALSE)");
    for (Map.Entry<String, String> each : spellings.entrySet()) {
      engines.assertAnswer(
          each.getKey(), engines.duck.query(each.getValue()), false, new Tuning(1000, 3), 1);
    }
  }
}
