package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.reference.RandomTables;
import dev.mayfly.sql.reference.TestTable;
import java.util.List;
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

  /** Each has a real column with the name that Mayfly would first think of for another. */
  static Stream<String> madeUpNames() {
    String twoIds = "SELECT * FROM (SELECT 5 AS id) a, (SELECT 6 AS ID) b";
    return """
    SELECT (SELECT id0 FROM (TWO_IDS)) FROM (SELECT 900 AS id0)
    WITH w AS (TWO_IDS), real (id0) AS (SELECT 900) SELECT (SELECT id0 FROM w) FROM real
    SELECT id0 FROM (TWO_IDS), (VALUES (900)) z (id0)
    SELECT id0 FROM (SELECT * FROM (TWO_IDS), (SELECT 900 AS id0))
    SELECT count(*) FROM (TWO_IDS) NATURAL JOIN (SELECT 5 AS id, 900 AS id0)
    SELECT id0, id0_ FROM (TWO_IDS), (SELECT 900 AS id0, 901 AS id0_)
    SELECT id FROM (SELECT * FROM (SELECT * FROM (TWO_IDS), (SELECT 7 AS id)), (SELECT 8 AS id, 900 AS id0))
    SELECT (SELECT "EXPR$0" FROM (SELECT 1 + 1)) FROM (SELECT 900 AS "EXPR$0")
    SELECT (SELECT "EXPR$0" FROM (VALUES (2))) FROM (SELECT 900 AS "EXPR$0")
    SELECT * FROM (SELECT 2, * FROM (SELECT 900 AS "EXPR$0"))
    SELECT * FROM (SELECT 2, * FROM (SELECT 3))
    SELECT * FROM (SELECT k, count(*) FROM t GROUP BY k) NATURAL JOIN (SELECT k, max(n) AS m FROM u GROUP BY k)
    SELECT (SELECT count(*) FROM json_each('[1, 2]') WHERE unread = 900) FROM (SELECT 900 AS unread)
    """
        .replace("TWO_IDS", twoIds)
        .lines();
  }

  /** Both sides of the join have k, but the subquery's k is its own. */
  static Stream<String> aliasesInASemiJoin() {
    return """
    SELECT t.k FROM t LEFT SEMI JOIN u ON t.k = u.k AND t.k IN (SELECT x AS k FROM (VALUES (1), (2)) w (x))
    SELECT t.k FROM t LEFT ANTI JOIN u ON t.k = u.k AND t.k IN (SELECT x + 1 AS k FROM (VALUES (1), (2)) w (x) GROUP BY k HAVING k > 2)
    SELECT t.k FROM t LEFT SEMI JOIN (SELECT k, k, k AS x FROM u) s ON t.k = x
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
    SELECT 'all', coalesce('all', 'total'), max('all'), count(*) FROM t GROUP BY ROLLUP ('all')
    SELECT k, count(*) FROM t GROUP BY GROUPING SETS ((k, 1 + 1), (k)) HAVING 1 + 1 IS NULL
    SELECT k, count(*) FROM t GROUP BY CUBE ('all', k) ORDER BY coalesce('all', 'a'), k NULLS LAST, 2 LIMIT 3
    SELECT 'month', date_trunc('month', min(DATE '2027-01-05'))::DATE FROM t GROUP BY 'month', ROLLUP (k)
    """
        .lines();
  }

  static Stream<String> subqueries() {
    return """
    SELECT k FROM t WHERE k IN (SELECT m + 1 AS k FROM (SELECT n AS m FROM u) GROUP BY k)
    SELECT k FROM t WHERE k IN (SELECT m + 1 AS k FROM (SELECT n AS m FROM u) GROUP BY ROLLUP (k))
    SELECT k FROM t JOIN u USING (k) WHERE EXISTS (SELECT 1 FROM (VALUES (1)) w (x) WHERE x = k)
    SELECT k FROM t JOIN u USING (k) WHERE EXISTS (SELECT 1 FROM (VALUES (1)) t (x) WHERE x = k)
    SELECT k, (SELECT count(*) FROM (SELECT n AS x FROM u) t WHERE x = k) FROM t
    SELECT k, (WITH w AS (SELECT n FROM u WHERE u.k = t.k) SELECT count(*) FROM w, v t) FROM t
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
    SELECT k, -n AS debit FROM t QUALIFY rank() OVER (ORDER BY (SELECT debit)) = 1
    SELECT k, -n AS n FROM t QUALIFY rank() OVER (ORDER BY (SELECT n)) = 1
    SELECT k, -n AS n FROM t WINDOW w AS (ORDER BY n) QUALIFY rank() OVER w = 1
    SELECT k, sum(n) AS total FROM t GROUP BY k WINDOW w AS (ORDER BY total) QUALIFY rank() OVER w = 1
    SELECT rank() OVER w, count(*) OVER w FROM t WINDOW w AS (ORDER BY (SELECT n + 1))
    SELECT k, CASE (SELECT count(*) FROM u WHERE u.k = t.k) WHEN 0 THEN 'none' WHEN 1 THEN 'one' END FROM t
    SELECT k, CASE 1 + (WITH w AS (SELECT DISTINCT u.k AS x FROM u JOIN v ON u.k = v.k ORDER BY 1 DESC NULLS LAST LIMIT 2) SELECT count(*) FROM w WHERE x = k) WHEN 1 THEN 'none' WHEN 2 THEN 'one' END FROM t
    SELECT k, CASE sum(k) OVER (ORDER BY k RANGE BETWEEN 1 PRECEDING AND CURRENT ROW) WHEN 0 THEN 'none' WHEN 1 THEN 'one' END FROM t
    SELECT k, CASE count(DISTINCT n) FILTER (WHERE CAST(n AS BIGINT) BETWEEN 0 AND 9) WHEN 0 THEN 'none' WHEN 1 THEN 'one' END FROM t GROUP BY k
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource({"repeatedColumns", "madeUpNames", "labels", "subqueries"})
  void agreesWithDuckDb(String query) throws Exception {
    engines.assertAgree(query, false, Tuning.AUTOMATIC, 1);
  }

  @ParameterizedTest
  @MethodSource("aliasesInASemiJoin")
  void anAliasIsNoColumnOfASemiJoin(String query) throws Exception {
    engines.assertAnswer(
        query, engines.duck.query(query.replace("LEFT ", "")), false, Tuning.AUTOMATIC, 1);
  }

  /** The outer row has 1. A table that the right side or its ON can't read has 2 by that name. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "two a LEFT SEMI JOIN (SELECT x AS y) b ON y = 1",
        "two o LEFT SEMI JOIN (SELECT o.x AS y) b ON y = 1",
        "(SELECT 0 AS z) a LEFT SEMI JOIN (SELECT 1 AS y) b ON y = x CROSS JOIN two c",
        "(SELECT 0 AS z) a LEFT ANTI JOIN (SELECT 2 AS y) b ON y = o.x CROSS JOIN two o"
      })
  void aSemiJoinReadsTheOuterRowAsAnyJoinDoes(String from) throws Exception {
    assertThat(
            engines.lines(
                "WITH two (x) AS (SELECT 2) SELECT (SELECT count(*) FROM "
                    + from
                    + ") FROM (SELECT 1 AS x) o"))
        .containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id0 AS id0", "max(id0) AS ID0", "s.id0 + 0 AS id0"})
  void anItemMayKeepTheMadeUpNameThatItReads(String item) throws Exception {
    String twoIds = "SELECT * FROM (SELECT 5 AS id) a, (SELECT 6 AS id) b";
    assertThat(engines.lines("SELECT id0 FROM (SELECT " + item + " FROM (" + twoIds + ") s)"))
        .containsExactly("6");
  }

  @Test
  void aMadeUpNameIsNoColumnOfADeclaredTable() throws Exception {
    try (Engines days =
        new Engines(
            List.of(
                new TestTable("t", "day BIGINT", "5\n"),
                new TestTable("u", "day0 BIGINT", "900\n")))) {
      assertThat(days.lines("SELECT (SELECT day0 FROM (SELECT * FROM t a, t b)) FROM u"))
          .containsExactly("900");
    }
  }

  @Test
  void aRealColumnKeepsItsHeadingToItself() throws Exception {
    String query = "SELECT 1, 2 AS column1, 3 AS \"EXPR$0\", 4";
    assertThat(engines.compile(query).schema().columns())
        .extracting(column -> column.name())
        .containsExactly("column1_", "column1", "EXPR$0", "column4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY (SELECT n)",
        "WINDOW w AS (ORDER BY n DESC) ORDER BY rank() OVER w",
        "GROUP BY t.n ORDER BY (SELECT n + count(*) FROM (SELECT k FROM u))"
      })
  void aSubqueryOfOrderByReadsTheAliasAndANamedWindowTheColumn(String order) throws Exception {
    assertThat(engines.lines("SELECT -n AS n FROM (VALUES (1), (2)) t (n) " + order + " LIMIT 1"))
        .containsExactly("-2");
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
