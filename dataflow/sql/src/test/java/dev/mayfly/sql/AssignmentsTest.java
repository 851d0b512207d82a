package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.operators.expression.Assignments;
import dev.mayfly.operators.planner.rewrites.StoredRoundings;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value reaches a table's column unchanged, or not at all. */
class AssignmentsTest {
  private static String assign(String constant, String type) throws IOException {
    Plan row = Sql.compile("SELECT " + constant);
    Expr value =
        Assignments.of(Exprs.column(row.schema(), 0), new Schema.Column("c", Type.parse(type)));
    return new JobTester()
        .run(new Output(new Plan.Project(row, List.of(value), List.of("c")), "csv"))
        .sortedLines()
        .getFirst();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          3.00 | INTEGER | 3
          ARRAY[3.0] | ARRAY(BIGINT) | [3]
          7 | DECIMAL(3,2) | 7.00
          0.1 | DOUBLE | 0.1
          0.10000000000000001 | DOUBLE | 0.1
          1e-1 | DECIMAL(3,2) | 0.10
          ' 12 ' | BIGINT | 12
          'NaN' | DOUBLE | NaN
          TIMESTAMP '1960-01-04 00:00:00' | DATE | 1960-01-04
          """)
  void aValueThatFitsIsKept(String constant, String type, String stored) throws IOException {
    assertThat(assign(constant, type)).isEqualTo(stored);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          3.5 | INTEGER
          ARRAY[ARRAY[3.5]] | ARRAY(ARRAY(BIGINT))
          '3.5' | BIGINT
          2147483648 | INTEGER
          1.005 | DECIMAL(9,2)
          10 | DECIMAL(3,2)
          9007199254740993 | DOUBLE
          '1e999' | DOUBLE
          CAST('NaN' AS DOUBLE) | BIGINT
          1e0 / 3 | DECIMAL(9,2)
          TIMESTAMP '2027-01-04 00:00:01' | DATE
          '2027-01-04 10:00:00' | DATE
          """)
  void oneThatWouldChangeFails(String constant, String type) {
    assertThatThrownBy(() -> assign(constant, type))
        .hasMessageContaining("The column c is " + type + ", which can't hold");
  }

  /**
   * The rows of a query of {@code t (n)}, if they were for a table with one column of this type.
   */
  private static List<String> stored(String query, String n, String type, Dialect dialect)
      throws IOException {
    SqlSettings settings = SqlSettings.DEFAULT.inDialect(dialect);
    QueryText text =
        QueryText.of("WITH t (n) AS (VALUES (%s), (NULL)) ".formatted(n) + query.replace("#", n));
    Plan rows =
        Roundings.beingMarked()
            .call(
                () ->
                    new ParsedQuery(text, Set.of(), settings)
                        .plans(Map.of(), Map.of())
                        .findFirst()
                        .orElseThrow());
    Expr value =
        Assignments.of(Exprs.column(rows.schema(), 0), new Schema.Column("c", Type.parse(type)));
    Plan checked = StoredRoundings.refuse(new Plan.Project(rows, List.of(value), List.of("c")));
    return new JobTester().run(new Output(checked, "csv")).sortedLines();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE WHEN n > 0 THEN n ELSE 0e0 END FROM t",
        "SELECT coalesce(#, 0e0)",
        "SELECT try(if(n > 0, n, 0e0)) FROM t",
        "SELECT greatest(n, 0e0) FROM t",
        "SELECT nullif(least(n, 1e18), 1e0) FROM t",
        "SELECT coalesce(coalesce(n, CAST(0 AS FLOAT32)), 0e0) FROM t",
        "SELECT ARRAY[#, 0e0][1]",
        "SELECT (ARRAY[n] || ARRAY[0e0])[1] FROM t",
        "SELECT (ARRAY[0e0] || n)[2] FROM t",
        "SELECT (ARRAY[n] || 0e0)[1] FROM t",
        "SELECT array_max(transform(ARRAY[n], x -> coalesce(x, 0e0))) FROM t",
        "SELECT element_at(map(ARRAY[1, 2], ARRAY[n, 0e0]), 1) FROM t",
        "SELECT x FROM t, UNNEST(ARRAY[n, 0e0]) AS u (x)",
        "VALUES (#), (0e0)",
        "SELECT n FROM t UNION SELECT 0e0 ORDER BY 1 LIMIT 5",
        "SELECT n FROM t EXCEPT SELECT 0e0",
        "SELECT n FROM t FULL JOIN (VALUES 0e0) AS u (n) USING (n)",
        "SELECT DISTINCT coalesce(n, 0e0) FROM t",
        "SELECT max(coalesce(n, 0e0)) FROM t",
        "SELECT max_by(coalesce(n, 0e0), n) FROM t",
        "SELECT array_max(array_agg(coalesce(n, 0e0))) FROM t",
        "SELECT lag(n, 1, 0e0) OVER (ORDER BY n) FROM t",
        "SELECT max(coalesce(n, 0e0)) OVER () FROM t",
        "SELECT (SELECT coalesce(u.n, 0e0) FROM t u WHERE u.n = t.n) FROM t"
      })
  void aNumberThatMeetsADoubleIsStoredExactlyOrNotAtAll(String query) throws IOException {
    for (Dialect dialect : Dialect.values()) {
      assertThat(stored(query, "CAST(7 AS BIGINT)", "BIGINT", dialect)).contains("7");
      for (String type : List.of("BIGINT", "DOUBLE")) {
        assertThatThrownBy(() -> stored(query, "9007199254740993", type, dialect), "%s", dialect)
            .hasMessageContaining("the column c would be rounded to 9.007199254740992E15");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          coalesce(n, 0e0) | 1.00000000000000000001 | INTEGER
          coalesce(n, 0e0) | 0.10000000000000001 | DECIMAL(20,17)
          coalesce(n, 0e0) | 1152921504606846976 | DECIMAL(38,0)
          coalesce(#, 0e0) | '9007199254740993' | BIGINT
          coalesce(#, TIME '01:00:00') | '23:59:59.9999999' | TIME
          n | TIMESTAMP '2026-12-31 23:59:59.9999999' | TIMESTAMP
          """)
  void norIsAnyOtherValueRoundedOnItsWay(String value, String n, String type) {
    assertThatThrownBy(() -> stored("SELECT " + value + " FROM t", n, type, Dialect.MAYFLY))
        .hasMessageContaining("would be rounded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT coalesce(CAST(n AS DOUBLE), 0e0) FROM t",
        "SELECT CAST(coalesce(n, 0e0) AS BIGINT) FROM t",
        "SELECT sum(coalesce(n, 0e0)) FROM t",
        "SELECT CAST(coalesce(n, 0e0) AS DOUBLE) FROM t",
        "SELECT least(n + 100, 9007199254740992e0) FROM t",
        "SELECT greatest(-n, 9007199254740992e0) FROM t",
        "SELECT coalesce(n, 0e0) * 2 / 2 FROM t",
        "SELECT n - 1 FROM t WHERE coalesce(n, 0e0) > 0 ORDER BY coalesce(n, 0e0) LIMIT 1",
        "SELECT max_by(n - 1, coalesce(n, 0e0)) FROM t",
        "SELECT n - 1 FROM t JOIN (SELECT n AS x FROM t UNION ALL SELECT 0e0) u ON x > 1"
      })
  void aRoundingThatIsAskedForOrNotStoredStays(String query) throws IOException {
    for (Dialect dialect : Dialect.values()) {
      assertThat(stored(query, "9007199254740993", "BIGINT", dialect)).contains("9007199254740992");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT min(x) FROM u",
        "SELECT -max(-x) FROM u",
        "SELECT min_by(x, k) FROM u",
        "SELECT min(x, 2)[1] FROM u",
        "SELECT ARRAY[min(k), max(k), 0e0][1] FROM u",
        "SELECT array_agg(x ORDER BY k)[1] FROM u",
        "SELECT map_agg(k, x)[min(k)] FROM u",
        "SELECT array_min(array_agg(x)) FROM u",
        "SELECT filter(array_agg(x), v -> v < 1e17)[1] FROM u",
        "SELECT x FROM (SELECT x FROM u ORDER BY 1 LIMIT 2) WHERE x < 1e17",
        "SELECT DISTINCT x FROM u ORDER BY 1 LIMIT 1",
        "SELECT a[1] FROM (SELECT DISTINCT ARRAY[x] AS a FROM u) ORDER BY 1 LIMIT 1",
        "SELECT x FROM u GROUP BY x HAVING max(k) < 1e17",
        "SELECT x FROM u EXCEPT SELECT x FROM u WHERE x > 1e17",
        "SELECT a.x FROM u a JOIN u b ON a.x < b.x",
        "SELECT b.x FROM u a JOIN u b ON a.x > b.x",
        "SELECT x FROM u a WHERE EXISTS (SELECT 1 FROM u b WHERE b.x > a.x)",
        "SELECT DISTINCT first_value(x) OVER (ORDER BY k) FROM u",
        "SELECT x FROM (SELECT x, row_number() OVER (ORDER BY k) AS r FROM u) WHERE r = 1",
        "SELECT v FROM u, UNNEST(ARRAY[k, 1e18]) AS e (v) WHERE v < 1e17"
      })
  void onlyANumberThatIsStoredFailsAWrite(String select) throws IOException {
    String query =
        ", u AS (SELECT k, coalesce(k, 0e0) AS x FROM (VALUES (#), (900719925474099301)) AS v (k)) "
            + select;
    for (Dialect dialect : Dialect.values()) {
      assertThat(stored(query, "7", "BIGINT", dialect)).containsExactly("7");
      assertThat(stored(query, "7", "DOUBLE", dialect)).containsExactly("7.0");
      for (String sign : List.of("", "-")) {
        assertThatThrownBy(() -> stored(query, sign + "9007199254740993", "BIGINT", dialect))
            .hasMessageContaining("would be rounded to " + sign + "9.007199254740992E15");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-"})
  void aRoundedKeyDoesNotHideBehindAnExactOne(String sign) {
    String query = "SELECT n FROM t UNION SELECT " + sign + "9007199254740992e0";
    assertThatThrownBy(() -> stored(query, sign + "9007199254740993", "BIGINT", Dialect.MAYFLY))
        .hasMessageContaining("would be rounded");
  }

  /** A function that compares elements can leave a witness with more or fewer of them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "filter(ARRAY[n, 1e0], e -> e <> n)",
        "array_remove(ARRAY[1e0, n], 9007199254740992e0)",
        "array_except(ARRAY[1e0, n], ARRAY[9007199254740992e0])"
      })
  void theCheckAddsNoRowToAnUnnest(String array) throws IOException {
    String query = "SELECT v FROM t, UNNEST(" + array + ") AS u (v) WHERE n > 0";
    assertThat(stored(query, "9007199254740993", "BIGINT", Dialect.MAYFLY)).containsExactly("1");
  }

  @Test
  void norDoesItDropOne() {
    String array =
        "element_at(map(ARRAY[coalesce(n, 0e0)], ARRAY[ARRAY[n, 1e0]]), 9007199254740992e0)";
    String query = "SELECT v FROM t, UNNEST(" + array + ") AS u (v)";
    assertThatThrownBy(() -> stored(query, "9007199254740993", "BIGINT", Dialect.MAYFLY))
        .hasMessageContaining("would be rounded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "array_remove(ARRAY[n, 1e0], 9007199254740992e0)",
        "array_except(ARRAY[n, 1e0], ARRAY[9007199254740992e0])"
      })
  void aRoundedElementThatIsRemovedFailsNoWrite(String array) throws IOException {
    String query = "SELECT v FROM t, UNNEST(" + array + ") AS u (v) WHERE n > 0";
    for (String n : List.of("9007199254740992", "9007199254740993")) {
      assertThat(stored(query, n, "BIGINT", Dialect.MAYFLY)).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "array_remove(ARRAY[n, 1e0], 1e0)[1]",
        "array_except(ARRAY[1e0, n], ARRAY[1e0])[1]",
        "element_at(array_intersect(ARRAY[n, 1e0], ARRAY[9007199254740992e0]), 1)",
        "element_at(array_intersect(ARRAY[9007199254740992e0], ARRAY[n, 1e0]), 1)",
        "array_distinct(ARRAY[9007199254740992e0, n])[1]",
        "array_remove(ARRAY[ARRAY[n, 0e0], ARRAY[1e0]], ARRAY[1e0])[1][1]"
      })
  void oneThatStaysStillDoes(String value) {
    String query = "SELECT " + value + " FROM t";
    assertThatThrownBy(() -> stored(query, "9007199254740993", "BIGINT", Dialect.MAYFLY))
        .hasMessageContaining("would be rounded");
  }

  /** The integer is one nearer to zero than the DOUBLE beside it, and rounds to that. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT least(n, 9007199254740996e0) FROM t",
        "SELECT greatest(-9007199254740996e0, -n) FROM t",
        "SELECT array_min(ARRAY[9007199254740996e0, n]) FROM t",
        "SELECT array_sort(ARRAY[9007199254740996e0, n])[1] FROM t",
        "SELECT min(coalesce(n, 9007199254740996e0)) FROM t",
        "SELECT min(coalesce(n, 9007199254740996e0), 1)[1] FROM t",
        "SELECT min(coalesce(n, 9007199254740996e0)) OVER () FROM t",
        "SELECT max(x) FROM (SELECT -n AS x FROM t UNION ALL SELECT -9007199254740996e0)"
      })
  void aRoundedExtremeDoesNotHideBehindADoubleThatItTiesWith(String query) throws IOException {
    for (Dialect dialect : Dialect.values()) {
      for (String type : List.of("BIGINT", "DECIMAL(38,0)", "DOUBLE")) {
        assertThatThrownBy(() -> stored(query, "9007199254740995", type, dialect))
            .hasMessageContaining("would be rounded");
      }
      // This one rounds to the same DOUBLE, but lies beyond it.
      assertThat(stored(query, "9007199254740997", "BIGINT", dialect))
          .anyMatch(row -> row.endsWith("9007199254740996"));
    }
  }

  @Test
  void norShouldAKeyThatIsRoundedButNotStored() {
    String query =
        "SELECT element_at(map(ARRAY[n, 0e0], ARRAY[1e0, 2e0]), 9007199254740992e0) FROM t WHERE n"
            + " > 0";
    KnownBug.shows(
        "insert-of-an-unnest-gains-rows",
        "would be rounded",
        () ->
            assertThat(stored(query, "9007199254740993", "BIGINT", Dialect.MAYFLY))
                .containsExactly("1"));
  }

  /** The integer rounds to the DOUBLE, which is the true result and is exact. */
  @ParameterizedTest
  @ValueSource(strings = {"greatest(n, 9007199254740996e0)", "least(-n, -9007199254740996e0)"})
  void norShouldOneThatLosesATie(String value) {
    String query = "SELECT " + value + " FROM t WHERE n > 0";
    KnownBug.shows(
        "least-stores-a-rounded-number-that-ties",
        "would be rounded",
        () ->
            assertThat(stored(query, "9007199254740995", "BIGINT", Dialect.MAYFLY))
                .singleElement()
                .asString()
                .endsWith("9007199254740996"));
  }
}
