package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testports.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CASE and FILTER keep rows away from what would fail on them. */
final class GuardsTest {
  private static Engines engines;

  @BeforeAll
  static void load() throws Exception {
    engines =
        new Engines(
            List.of(
                new TestTable("shops", "id BIGINT, n BIGINT", "1,2\n2,0\n3,5\n"),
                new TestTable("sales", "shop BIGINT, v BIGINT", "1,10\n1,20\n2,0\n3,4\n")));
  }

  @AfterAll
  static void close() throws Exception {
    engines.close();
  }

  /** Each is an item beside the shop's id, and its values for the three shops. */
  static Stream<String> guardedSubqueries() {
    return """
    CASE WHEN n <> 0 THEN (SELECT sum(v / shops.n) FROM sales) ELSE -1 END => 17 -1 6
    CASE WHEN n = 0 THEN -1 ELSE (SELECT sum(v / shops.n) FROM sales) END => 17 -1 6
    CASE n WHEN 0 THEN -1 WHEN 5 THEN 0 ELSE (SELECT sum(v / shops.n) FROM sales) END => 17 -1 0
    if(n <> 0, 1 + (SELECT sum(100 / v) FROM sales WHERE shop = id), -1) => 16 -1 26
    CASE WHEN n <> 0 THEN (SELECT 100 / max(v) FROM sales WHERE shop = id) ELSE -1 END => 5 -1 25
    CASE WHEN n <> 0 THEN (SELECT count(*) FROM sales WHERE v = 20 / n) ELSE -1 END => 1 -1 1
    CASE WHEN n <> 0 THEN (SELECT count(*) FROM sales WHERE v / n > 3) ELSE -1 END => 2 -1 1
    CASE WHEN n <> 0 THEN (SELECT count(*) FROM sales WHERE shop = id AND 20 / v > 1) ELSE -1 END => 1 -1 1
    CASE WHEN n = 0 THEN -1 WHEN 20 / n IN (SELECT v FROM sales) THEN 1 ELSE 0 END => 1 -1 1
    CASE WHEN n = 0 THEN -1 WHEN EXISTS (SELECT 1 FROM sales WHERE v / n = 5) THEN 1 ELSE 0 END => 1 -1 0
    CASE WHEN rank() OVER (ORDER BY n) > 1 THEN (SELECT sum(v / n) FROM sales) ELSE -count(*) OVER () END => 17 -3 6
    CASE WHEN n > 9 THEN (SELECT 1 / v AS x FROM sales ORDER BY x LIMIT 1) ELSE 0 END => 0 0 0
    CASE WHEN n > 9 THEN (SELECT sum(1 / v) FROM sales) ELSE 0 END => 0 0 0
    CASE WHEN n > 9 THEN (SELECT 1 / min(v) FROM sales) ELSE 0 END => 0 0 0
    CASE WHEN n > 9 THEN (SELECT max(r) FROM (SELECT sum(v * 2) / count(*) AS r FROM sales)) ELSE 0 END => 0 0 0
    CASE WHEN n > 2 THEN (SELECT max(r) FROM (SELECT sum(v * 2) / count(*) AS r FROM sales)) ELSE 0 END => 0 0 17
    CASE WHEN n > 9 THEN (SELECT count(*) FROM sales WHERE v > (SELECT 10 * count_if(v * 2 > 5) / count(*) FROM sales)) ELSE 0 END => 0 0 0
    CASE WHEN n > 9 THEN (SELECT count(*) FROM (SELECT count(v * 2) AS c FROM sales) WHERE 8 / c > 1) ELSE 0 END => 0 0 0
    if(n > 9, (SELECT count(*) FROM sales WHERE 20 / v = id), 0) => 0 0 0
    if(id > 0, (SELECT count(*) FROM sales WHERE v = 20 / n AND n <> 0), -1) => 1 0 1
    if(n > 2, (SELECT count(*) FROM (SELECT max(v * 2) AS m FROM sales GROUP BY shop) WHERE 20 / m > 1 OR m = 0), 0) => 0 0 2
    if(n > 9, (SELECT count(*) FROM sales a JOIN sales b ON 20 / a.v = b.shop WHERE a.shop = id), 0) => 0 0 0
    if(n > 9, (SELECT count(*) FROM (SELECT 20 / v AS q FROM sales WHERE shop = id) WHERE q = n), 0) => 0 0 0
    if(n > 2, (SELECT count(*) FROM sales WHERE shop = id AND 20 / (v + 1) = n - 1), 0) => 0 0 1
    if(n > 2, (SELECT max(c) FROM (SELECT count(*) AS c, max(1 / v) AS unread FROM sales GROUP BY shop)), 0) => 0 0 2
    coalesce(CASE WHEN n = 0 THEN -1 END, (SELECT sum(v / n) FROM sales)) => 17 -1 6
    coalesce(NULL, nullif(n, 2), (SELECT sum(v / n) FROM sales), (SELECT sum(v / (n - 5)) FROM sales)) => 17 0 5
    ifnull(n, (SELECT sum(1 / v) FROM sales)) => 2 0 5
    nvl((SELECT max(v) FROM sales WHERE shop = id), (SELECT sum(1 / v) FROM sales)) => 20 0 4
    if(n > 9, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY 1 / v) AS r FROM sales)), 0) => 0 0 0
    if(n > 2, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY 30 / (v + 1)) AS r FROM sales)), 0) => 0 0 4
    if(n > 9, (WITH w AS (SELECT sum(1 / v) OVER () AS s FROM sales) SELECT max(a.s) FROM w a, w b), 0) => 0 0 0
    if(n > 9, (SELECT v FROM sales WHERE 20 / v > 1 LIMIT 1), 0) => 0 0 0
    if(n > 9, (SELECT v FROM sales WHERE 20 / v > 1 LIMIT 1 OFFSET 2), 0) => 0 0 0
    if(n > 2, (SELECT v FROM sales WHERE 20 / v < 2 LIMIT 1), 0) => 0 0 20
    if(n > 2, (SELECT v FROM sales WHERE v * 2 < 30 AND shop > 0 LIMIT 1 OFFSET 2), -1) => -1 -1 4
    if(n > 9, (SELECT v FROM (SELECT v FROM sales WHERE 20 / v > 0 LIMIT 3) WHERE 10 / v > 0 LIMIT 1), 0) => 0 0 0
    if(n > 2, (SELECT v FROM (SELECT v FROM sales ORDER BY v * 2 DESC LIMIT 3) WHERE 20 / v > 1 LIMIT 1), 0) => 0 0 10
    if(n > 2, (SELECT count(*) FROM sales WHERE v > 0 AND 20 / v > 1), 0) => 0 0 2
    if(n > 2, (SELECT avg(q) FROM (SELECT 20 / v AS q, 1 / (v - 4) AS unread FROM sales WHERE abs(v) > 0) WHERE q > 1), 0) => 0.0 0.0 3.5
    if(n > 2, (SELECT max(('{"a":' || v || '}')->'a') FROM sales WHERE shop = id) = ' 4', FALSE) => false false true
    CASE WHEN n > 0 THEN (SELECT v + 1 FROM sales LIMIT 1) ELSE 0 END => 11 0 11
    CASE WHEN id < 3 THEN CASE WHEN n <> 0 THEN (SELECT sum(v / n) FROM sales) ELSE -1 END ELSE 0 END => 17 -1 0
    CASE WHEN (SELECT min(v) FROM sales WHERE shop = id) > 0 THEN (SELECT sum(v / n) FROM sales) ELSE -1 END => 17 -1 6
    (SELECT sum(CASE WHEN n <> 0 THEN (SELECT max(b.v / n + a.v) FROM sales b) ELSE -1 END) FROM sales a WHERE a.shop = id) => 50 -1 8
    """
        .lines();
  }

  /** Each fails on the second shop's sale, below a step that the failure must pass with its row. */
  static Stream<String> deferredFailures() {
    return """
    if(n <> 0, (SELECT count(*) FROM sales a JOIN sales b ON a.shop = b.shop AND 20 / b.v > 1 WHERE a.shop = id), -1) => 2 -1 1
    if(n <> 0, (SELECT max(m) FROM (SELECT shop, max(20 / v) AS m FROM sales GROUP BY shop) WHERE shop = id), -1) => 2 -1 5
    if(n <> 0, (SELECT count(*) FROM (SELECT DISTINCT shop, 20 / v FROM sales) WHERE shop = id), -1) => 2 -1 1
    if(n <> 0, (SELECT count(DISTINCT 20 / v) FROM sales WHERE shop = id), -1) => 2 -1 1
    if(n <> 0, (SELECT sum(q) FROM (SELECT shop, 20 / v AS q FROM sales UNION ALL SELECT id, n FROM shops WHERE 10 / n > 2) WHERE shop = id), -1) => 5 -1 5
    if(n <> 0, (SELECT count(*) FROM shops a LEFT JOIN (SELECT * FROM sales WHERE 20 / v < 5) b ON a.id = shop WHERE a.id = shops.id AND v IS NULL), -1) => 0 -1 1
    """
        .lines();
  }

  /** A query's first few subqueries are guarded in another way than the rest. */
  private static Stream<String> starts() {
    String guarded = "if(n > 9, (SELECT max(v * 2) FROM sales), 0)";
    return Stream.of(
        "SELECT id, ", "SELECT id + " + String.join(" + ", Collections.nCopies(4, guarded)) + ", ");
  }

  @ParameterizedTest
  @MethodSource("guardedSubqueries")
  void caseGuardsASubquery(String line) throws Exception {
    for (String start : starts().toList()) {
      assertValues(start, line);
    }
  }

  @ParameterizedTest
  @MethodSource("deferredFailures")
  void aDeferredFailureReachesOnlyTheOuterRowsThatDependOnIt(String line) throws Exception {
    String start = starts().toList().getLast();
    assertValues(start, line);
    assertThatThrownBy(() -> assertValues(start, line.replace("n <> 0", "n = 0")))
        .hasMessageContaining("Division by zero");
  }

  private static void assertValues(String start, String line) throws Exception {
    String[] parts = line.split(" => ", 2);
    List<String> rows = engines.lines(start + parts[0] + " FROM shops ORDER BY id");
    assertThat(rows.stream().map(row -> row.substring(2))).containsExactly(parts[1].split(" ", -1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(1 / v) FROM sales",
        "SELECT sum(1 / v) FROM sales WHERE shop = id - 1",
        "SELECT count(*) FROM sales WHERE 1 / v > 5",
        "SELECT count(*) FROM sales WHERE v / (n - 5) > 1",
        "SELECT count(*) FROM sales WHERE v = 20 / (n - 5)",
        "SELECT count(*) FROM sales WHERE 20 / v = id",
        "SELECT count(*) FROM sales a JOIN sales b ON 20 / a.v = b.shop",
        "SELECT count(*) FROM sales a JOIN sales b ON a.shop = b.shop AND 20 / b.v > 50",
        "SELECT min(m) FROM (SELECT max(1 / v) AS m FROM sales GROUP BY shop) WHERE m > 50",
        "SELECT count(*) FROM (SELECT 1 FROM sales GROUP BY 20 / v HAVING count(*) > 5)",
        "SELECT count(*) FROM (SELECT 20 / v AS k FROM sales GROUP BY 1) WHERE k = 77",
        "SELECT count(*) FROM (SELECT v FROM sales UNION ALL SELECT v FROM sales WHERE 1 / v > 5)",
        "SELECT count(*) FROM shops a LEFT JOIN (SELECT * FROM sales WHERE 1 / v > 5) b ON a.id ="
            + " shop WHERE v IS NULL AND a.id = 2",
        "SELECT count(*) FROM shops a WHERE a.id NOT IN (SELECT shop FROM sales WHERE 1 / v > 5)",
        "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY 1 / v) AS r FROM sales)",
        "SELECT v FROM sales WHERE 20 / v > 2 LIMIT 1",
        "SELECT v FROM sales WHERE 20 / v > 0 LIMIT 1 OFFSET 3",
        "SELECT v FROM (SELECT v FROM sales WHERE 20 / v > 0 LIMIT 3) WHERE v = 4 LIMIT 1"
      })
  void aSubqueryStillFailsWhereItsBranchIsPicked(String subquery) {
    for (String start : starts().toList()) {
      assertThatThrownBy(() -> engines.lines(start + "if(n > 2, (" + subquery + "), 0) FROM shops"))
          .hasMessageContaining("Division by zero");
    }
  }

  static Stream<String> filteredAggregates() {
    return """
    max_by(id, 10 / n) FILTER (WHERE n > 0) => 1
    min_by(id, 10 / n) FILTER (WHERE n IN (SELECT shop FROM sales)) => 1
    max_by(id, 10 / n) FILTER (WHERE n > 0) OVER () => 1
    string_agg(id, '+' ORDER BY 10 / n) FILTER (WHERE n > 0) => 3+1
    string_agg(DISTINCT n, '+' ORDER BY n DESC) FILTER (WHERE id < 3) => 2+0
    percentile_disc(0.5) WITHIN GROUP (ORDER BY 10 / n) FILTER (WHERE n > 0) => 2
    quantile_cont(10 / n, 0.5) FILTER (WHERE n > 0) => 3.5
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("filteredAggregates")
  void filterGuardsAllThatAnAggregateReads(String line) throws Exception {
    String[] parts = line.split(" => ", 2);
    assertThat(engines.lines("SELECT " + parts[0] + " FROM shops")).containsOnly(parts[1]);
  }

  @Test
  void aGuardSeesOnlyTheRowsThatEarlierConditionsKeep() throws Exception {
    assertThat(
            engines.lines(
                "SELECT id FROM shops WHERE EXISTS (SELECT 1 FROM sales WHERE shop = id AND v > 0)"
                    + " AND if(10 / n > 3, (SELECT sum(v * 2) FROM sales), 0) > 0"))
        .containsExactly("1");
  }

  @Test
  void aGuardedSubqueryPicksTheSameRowsAsOtherUses() throws Exception {
    String numbered =
        "WITH w AS (SELECT v + 0 AS a, shop * 2 AS b, row_number() OVER () AS r FROM (SELECT v + 0"
            + " AS v, shop FROM sales))";
    assertThat(
            engines.lines(
                numbered
                    + " SELECT a, b = if(r > 0, (SELECT max(b) + 0 FROM w WHERE r = 1), 0) FROM w"
                    + " WHERE r = 1"))
        .containsExactly("0,true");
    assertThat(
            engines.lines(
                "SELECT if(id = 1, (SELECT x FROM (SELECT * FROM (SELECT v FROM sales LIMIT 3) AS a"
                    + " (x) WHERE x + 1 > 0 LIMIT 1)), 0) FROM shops ORDER BY id"))
        .containsExactly("10", "0", "0");
  }

  /** One use reads the tied rows' first column, and the guarded one does not. */
  @Test
  void aGuardedWindowNumbersTiesAsItsOtherUsesDo() throws Exception {
    assertThat(
            engines.lines(
                "WITH w AS (SELECT a, b, row_number() OVER () AS r FROM (SELECT -v AS a, shop * 2"
                    + " AS b, v * 3 AS c FROM sales)) SELECT a, b, if(r > 0, (SELECT max(b) FROM w"
                    + " WHERE r = 2), 0), if(r > 0, (SELECT max(b) FROM w WHERE r = 3), 0) FROM w"
                    + " WHERE r = 3"))
        .containsExactly("-4,6,2,6");
  }

  private static List<String> unpickedBranches(int count, String subquery) throws Exception {
    String branches =
        IntStream.range(0, count)
            .mapToObj(at -> "WHEN n > 9 THEN (" + subquery.formatted(at) + ")")
            .collect(Collectors.joining(" "));
    return engines.lines("SELECT CASE " + branches + " ELSE 0 END FROM shops");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "80 | SELECT max(m) FROM (SELECT max(%d / v) AS m FROM sales GROUP BY shop)",
        "80 | SELECT max(v) FROM sales WHERE shop = %d / n",
        "70 | SELECT max(%d / a.v) FROM sales a JOIN sales b USING (shop)",
        "70 | SELECT count(*) FROM sales WHERE %d / v = id",
        "30 | SELECT max(r) FROM (SELECT rank() OVER (ORDER BY %d / v) AS r FROM sales)"
      })
  void caseGuardsAnyNumberOfSubqueries(int count, String subquery) throws Exception {
    assertThat(unpickedBranches(count, subquery)).containsOnly("0");
  }

  @Test
  void caseGuardsSubqueriesWhoseGuardsWouldPassTheLimitOnStages() {
    KnownBug.shows(
        "case-does-not-guard-a-subquery",
        "Division by zero",
        () ->
            assertThat(unpickedBranches(90, "SELECT count(*) FROM sales WHERE %d / v = id"))
                .containsOnly("0"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM shops GROUP BY (id > 0 AND n > 0) HAVING (id > 0 AND n > 0) AND"
            + " count(*) > 1",
        "SELECT count(*) FROM shops GROUP BY id > 2 OR n > 0 HAVING id > 2 OR n > 0 OR count(*) >"
            + " 5",
        "SELECT if(id > 0 AND n > 0 AND id < 9 AND count(*) > 1, 2, 2) FROM shops WHERE n > 0 GROUP"
            + " BY id > 0 AND n > 0 AND id < 9"
      })
  void aGroupingKeyMayStartALongerChain(String query) throws Exception {
    assertThat(engines.lines(query)).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM shops WHERE 10 / n > 3 AND n <> 0",
        "SELECT id FROM shops WHERE 10 / n > 3 AND id > 0 AND NOT n = 0",
        "SELECT id FROM (SELECT id, n, 10 / n AS q FROM shops) WHERE q > 3 AND n > 0",
        "SELECT id FROM (SELECT id, n, 10 / n AS q FROM shops) WHERE abs(n) > 0 AND q > 3",
        "SELECT id FROM shops GROUP BY id HAVING 10 / max(n) > 3 AND max(n) > 0"
      })
  void aFilterTriesPlainComparisonsFirst(String query) throws Exception {
    assertThat(engines.lines(query)).containsExactly("1");
  }

  static Stream<String> conditionsThatFailOnOtherRows() {
    return """
    SELECT id FROM (SELECT id, n, CASE WHEN 10 / n > 3 THEN %s END AS v FROM shops) WHERE n <> 0 AND v > 0 => 1
    SELECT id FROM shops WHERE n = 0 OR CASE WHEN 10 / n > 3 THEN %s END > 0 => 1 2
    SELECT id FROM (SELECT id, n <> 0 AND CASE WHEN 10 / n > 3 THEN %s END > 0 AS v FROM shops) WHERE v => 1
    SELECT id FROM shops WHERE coalesce(CASE WHEN n = 0 THEN 1 END, CASE WHEN 10 / n > 3 THEN %s END) > 0 => 1 2
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("conditionsThatFailOnOtherRows")
  void aGuardFailsOnlyWhereItsCaseDoes(String line) throws Exception {
    String[] parts = line.split(" => ", 2);
    for (String where : List.of("", " WHERE shop = id", " WHERE shop = id + 0")) {
      assertThat(engines.lines(parts[0].formatted("(SELECT max(v * 2) FROM sales" + where + ")")))
          .containsExactlyInAnyOrder(parts[1].split(" ", -1));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shops JOIN sales ON 20 / n = v WHERE n * n > 0",
        "sales JOIN shops ON 20 / n = v WHERE n * n > 0",
        "shops LEFT JOIN sales ON 20 / n = v WHERE n * n > 0",
        "sales, shops WHERE n * n > 0 AND 20 / n = v",
        "shops JOIN sales a ON 20 / n = a.v JOIN sales b ON a.v = b.v WHERE n * n > 0",
        "shops CROSS JOIN UNNEST(ARRAY[20 / n]) AS u (x) WHERE n * n > 0",
        "shops JOIN sales ON id * 1 = shop AND v IN (4, 10) WHERE 20 / n > 0"
      })
  void aConditionThatCanFailStillGuardsAKeyOrAnArray(String source) throws Exception {
    assertThat(engines.lines("SELECT id FROM " + source)).containsExactlyInAnyOrder("1", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a JOIN b ON x = y",
        "b JOIN a ON x = y",
        "a LEFT JOIN b ON x = y WHERE y > 0",
        "a WHERE x IN (SELECT y FROM b)"
      })
  void aKeyThatIsTooLargeForTheOtherSidesTypeHasNoMatch(String source) throws Exception {
    String with =
        "WITH a AS (SELECT id, CAST(if(id = 1, repeat('9', 38), '' || id) AS DECIMAL(38,0)) AS x"
            + " FROM shops), b AS (SELECT CAST(n AS DECIMAL(38,10)) AS y FROM shops) ";
    assertThat(engines.lines(with + "SELECT id FROM " + source)).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " WHERE v > n"})
  void caseGuardsTheOverflowOfASum(String filter) throws Exception {
    String query =
        "WITH big (v) AS (VALUES 9223372036854775807, 5) SELECT CASE WHEN n = 0 THEN (SELECT sum(v)"
            + " FROM big"
            + filter
            + ") ELSE n END FROM UNNEST(ARRAY[#]) AS t (n)";
    assertThat(engines.lines(query.replace("#", "1"))).containsExactly("1");
    assertThatThrownBy(() -> engines.lines(query.replace("#", "0"))).hasMessageContaining("BIGINT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT max(s) FROM (SELECT sum(v) AS s FROM big) | BIGINT",
        "SELECT count(*) FROM (SELECT k FROM big GROUP BY k HAVING sum(v) > n) | BIGINT",
        "SELECT sum(v) FROM big GROUP BY k ORDER BY 1 LIMIT 1 | BIGINT",
        "SELECT max(s) FROM (SELECT sum(v) OVER () AS s FROM big) | BIGINT",
        "SELECT sum(DISTINCT v) FROM big | BIGINT",
        "SELECT sum(d) FROM big | DECIMAL(38,0)",
        "SELECT sum(d) FROM big WHERE k > n - 5 | DECIMAL(38,0)",
        "SELECT max(s) FROM (SELECT sum(d) OVER (ORDER BY v ROWS 1 PRECEDING) AS s FROM big) |"
            + " DECIMAL(38,0)"
      })
  void caseGuardsTheOverflowOfADeeperOrWiderSum(String subquery, String type) throws Exception {
    String query =
        "WITH big (k, v, d) AS (VALUES (1, %1$s, %2$s), (1, 5, %2$s)) SELECT CASE WHEN n = 0 THEN"
            + " (%3$s) ELSE n END FROM UNNEST(ARRAY[%4$d]) AS t (n)";
    String most = "9".repeat(38);

    assertThat(engines.lines(query.formatted(Long.MAX_VALUE, most, subquery, 1)))
        .containsExactly("1");
    assertThatThrownBy(() -> engines.lines(query.formatted(Long.MAX_VALUE, most, subquery, 0)))
        .hasMessageContaining(type);
    assertThat(
            engines.lines(
                query.formatted("CAST(1 AS BIGINT)", "CAST(3 AS DECIMAL(38,0))", subquery, 0)))
        .containsExactly(subquery.startsWith("SELECT count") ? "1" : "6");
  }

  /** The projection is too large to be repeated above the limit. */
  @ParameterizedTest
  @ValueSource(strings = {"", " WHERE x > 0"})
  void caseGuardsALargeProjectionBelowALimit(String filter) throws Exception {
    String subquery =
        "SELECT 0%s FROM (SELECT 0%s AS x FROM sales)%s LIMIT 1"
            .formatted(" + x".repeat(40), " + 20 / v".repeat(40), filter);
    String query = "SELECT if(n > %d, (" + subquery + " OFFSET %d), 0) FROM shops ORDER BY id";

    assertThat(engines.lines(query.formatted(9, 2))).containsExactly("0", "0", "0");
    assertThat(engines.lines(query.formatted(2, 1))).containsExactly("0", "0", "1600");
    assertThatThrownBy(() -> engines.lines(query.formatted(2, 2)))
        .hasMessageContaining("Division by zero");
  }

  @Test
  void norDoesSuchAKeyMatchANull() throws Exception {
    String query =
        """
        WITH t (n) AS (VALUES 1, 2, 3),
          a AS (SELECT n, CAST(CASE n WHEN 1 THEN repeat('9', 38) WHEN 2 THEN '2' END AS DECIMAL(38,0)) AS x FROM t),
          b AS (SELECT CAST(nullif(n, 3) AS DECIMAL(38,10)) AS y FROM t)
        SELECT n FROM a JOIN b ON x IS NOT DISTINCT FROM y
        """;
    assertThat(engines.lines(query)).containsExactlyInAnyOrder("2", "3");
  }

  @Test
  void textsMayBeTooLongTogetherIfTheirResultsAreShort() throws Exception {
    String padded = "length(rpad('' || n, 4000000, repeat('x', 100000)))";
    assertThat(engines.lines("SELECT sum(" + padded + ") FROM UNNEST(sequence(1, 70)) AS t (n)"))
        .containsExactly("280000000");
  }
}
