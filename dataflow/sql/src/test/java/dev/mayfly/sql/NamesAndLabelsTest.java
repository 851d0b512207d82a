package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.reference.RandomTables;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries in which one name or constant could be taken for another. */
final class NamesAndLabelsTest {
  private static Engines engines;

  @BeforeAll
  static void load() throws Exception {
    engines = new Engines(RandomTables.of(7));
  }

  @AfterAll
  static void close() throws Exception {
    engines.close();
  }

  static Stream<String> repeatedColumns() {
    return """
    SELECT day0, day1 FROM (SELECT * FROM (SELECT 1 AS c, 5 AS day) a JOIN (SELECT 1 AS c, 6 AS day, 900 AS day0, 400 AS day1) b USING (c))
    SELECT day0 FROM (SELECT *, 900 AS DAY0 FROM (SELECT 5 AS day) a, (SELECT 6 AS day) b)
    SELECT * FROM (SELECT * FROM (SELECT 5 AS id) a, (SELECT 6 AS ID) b)
    """
        .lines();
  }

  static Stream<String> labels() {
    return """
    SELECT 'month' AS grain, k, date_trunc('month', min(DATE '2027-01-05'))::DATE FROM t GROUP BY 1, 2
    SELECT 'month', k, date_trunc('month', min(DATE '2027-01-05'))::DATE FROM t GROUP BY 'month', k
    SELECT 1 AS level, k, lag(count(*), 1) OVER (ORDER BY k) FROM t GROUP BY 1, 2
    SELECT NULL AS region, k, CASE WHEN count(*) > 1 THEN count(*) END FROM t GROUP BY 1, 2
    SELECT 'all' AS tag, k, grouping('all'), count(*) FROM t GROUP BY ROLLUP ('all', k)
    """
        .lines();
  }

  static Stream<String> subqueries() {
    return """
    SELECT k FROM t WHERE k IN (SELECT m + 1 AS k FROM (SELECT n AS m FROM u) GROUP BY k)
    SELECT k FROM t WHERE k IN (SELECT m + 1 AS k FROM (SELECT n AS m FROM u) GROUP BY ROLLUP (k))
    SELECT k FROM t JOIN u USING (k) WHERE EXISTS (SELECT 1 FROM (VALUES (1)) w (x) WHERE x = k)
    SELECT k, (SELECT k + 1) FROM t RIGHT JOIN u USING (k)
    SELECT k, (SELECT count(*) FROM (SELECT n AS x FROM v) WHERE x = k) FROM t FULL JOIN u USING (k)
    SELECT k, (SELECT count(*) FROM (SELECT n AS x FROM v) WHERE x = k) FROM t LEFT JOIN u USING (k) GROUP BY k
    SELECT k, (SELECT count(*) FROM (SELECT n AS x FROM v) WHERE x = k) FROM t FULL JOIN u USING (k) GROUP BY k
    SELECT k, (SELECT count(*) FROM (SELECT n AS x FROM v) WHERE x = k) FROM t FULL JOIN u USING (k) GROUP BY ROLLUP (k, t.k, u.k)
    SELECT k, (SELECT (SELECT k + 1)) FROM t FULL JOIN u USING (k) FULL JOIN v USING (k) GROUP BY 1
    SELECT k FROM t FULL JOIN u USING (k) GROUP BY k HAVING EXISTS (SELECT 1 FROM (VALUES (1)) w (x) WHERE x = k)
    SELECT k FROM t NATURAL JOIN (SELECT k FROM u) WHERE EXISTS (SELECT 1 FROM (VALUES (1), (2)) w (x) WHERE EXISTS (SELECT 1 FROM (VALUES (1)) z (y) WHERE y = k))
    SELECT k FROM t JOIN u USING (k) WHERE EXISTS (SELECT 1 FROM v WHERE k = 1)
    SELECT k FROM t JOIN u USING (k) WHERE EXISTS (SELECT 1 FROM v WHERE EXISTS (SELECT 1 FROM (VALUES (1)) z (y) WHERE y = k))
    SELECT k, x FROM t JOIN (VALUES (1), (2)) w (x) ON EXISTS (SELECT 1 FROM (VALUES (1)) z (y) WHERE y = k) RIGHT JOIN u USING (k)
    SELECT k, CASE (SELECT count(*) FROM u WHERE u.k = t.k) WHEN 0 THEN 'none' WHEN 1 THEN 'one' END FROM t
    SELECT k, CASE 1 + (WITH w AS (SELECT DISTINCT u.k AS x FROM u JOIN v ON u.k = v.k ORDER BY 1 DESC NULLS LAST LIMIT 2) SELECT count(*) FROM w WHERE x = k) WHEN 1 THEN 'none' WHEN 2 THEN 'one' END FROM t
    SELECT k, CASE sum(k) OVER (ORDER BY k RANGE BETWEEN 1 PRECEDING AND CURRENT ROW) WHEN 0 THEN 'none' WHEN 1 THEN 'one' END FROM t
    SELECT k, CASE count(DISTINCT n) FILTER (WHERE CAST(n AS BIGINT) BETWEEN 0 AND 9) WHEN 0 THEN 'none' WHEN 1 THEN 'one' END FROM t GROUP BY k
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource({"repeatedColumns", "labels", "subqueries"})
  void agreesWithDuckDb(String query) throws Exception {
    engines.assertAgree(query, false, Tuning.AUTOMATIC, 1);
  }

  /** DuckDB refuses these. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 2 AS level, round(sum(m) * 1.111, 2) || ' EUR' FROM w GROUP BY 1",
        "SELECT 2 AS level, round(sum(m) * 1.111, 2) || ' EUR' FROM w GROUP BY level",
        "SELECT 1 + 1 AS level, round(sum(m) * 1.111, 1 + 1) || ' EUR' FROM w GROUP BY 1"
      })
  void aLabelIsNotTheDigitsOfARounding(String query) throws Exception {
    assertThat(engines.lines("WITH w (m) AS (VALUES (27.50)) " + query + " HAVING level = 2"))
        .containsExactly("2,30.55 EUR");
  }

  @Test
  void aRepeatedColumnGetsANameThatNoOtherHas() throws Exception {
    String query = "SELECT * FROM (SELECT 5 AS day) a, (SELECT 6 AS day, 900 AS day0) b";
    assertThat(engines.compile(query).schema().columns())
        .extracting(column -> column.name())
        .containsExactly("day", "day1", "day0");
  }
}
