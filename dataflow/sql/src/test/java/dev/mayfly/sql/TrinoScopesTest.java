package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testkit.TaskFailedException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a word or a bare NULL means in Trino's dialect, and in which type values meet. */
final class TrinoScopesTest {
  private static Plan plan(String query, Map<String, Plan> views) {
    SqlSettings settings = SqlSettings.DEFAULT.inDialect(Dialect.TRINO);
    var parsed = new ParsedQuery(QueryText.of(query), views.keySet(), settings);
    parsed.askedBy("ana");
    return parsed.plans(views, Map.of()).findFirst().orElseThrow();
  }

  private static List<String> run(String query) throws IOException {
    return lines(plan(query, Map.of()));
  }

  private static List<String> lines(Plan plan) throws IOException {
    return new JobTester().run(new Output(plan, "csv")).sortedLines();
  }

  /** As a REAL, x equals 0.1. Each subquery that divides fails if a row reaches it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "x WHEN 0.1 THEN 1 WHEN 0.7e0 THEN (SELECT sum(1 / z) FROM t) ELSE 7",
        "(SELECT x FROM t) WHEN 0.1 THEN 1 WHEN 0.7e0 THEN 2 ELSE 7",
        "x WHEN 0.1 THEN (SELECT sum(1 / z) FROM t) WHEN 0.7e0 THEN 2 ELSE (SELECT sum(7 / (z + 1))"
            + " FROM t)",
        "x WHEN 0.1 THEN 1 WHEN (SELECT max(CAST(x AS DOUBLE) + 0 / (z + 1)) FROM t) THEN 7",
        "x WHEN x THEN 7 WHEN (SELECT sum(1 / z) + 0e0 FROM t) THEN 2",
        "z WHEN 0 THEN 7 WHEN (SELECT sum(1 / z) FROM t) THEN 2"
      })
  void aSimpleCaseWithASubqueryComparesInOneType(String choice) throws IOException {
    assertThat(
            run("WITH t (x, z) AS (VALUES (REAL '0.1', 0)) SELECT CASE " + choice + " END FROM t"))
        .containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"current_user", "current_catalog", "current_schema", "current_date"})
  void aColumnDoesNotHideAReservedWord(String word) throws IOException {
    String query =
        """
        SELECT "#", t.# AS b, CAST(# AS VARCHAR) IS DISTINCT FROM 'own'
        FROM (VALUES 'own') AS t ("#") WHERE CAST((#) AS VARCHAR) IS DISTINCT FROM "#"
        """;
    assertThat(run(query.replace("#", word))).containsExactly("own,own,true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "first_value(NULL) OVER ()",
        "lag(NULL) OVER (ORDER BY n)",
        "max(NULL) OVER ()",
        "(SELECT NULL FROM t)",
        "(SELECT max(NULL) FROM t)",
        "(SELECT NULL FROM t u WHERE u.n = t.n)",
        "CASE WHEN n = 0 THEN (SELECT NULL FROM (VALUES 1, 2)) END"
      })
  void aBareNullTakesTheTypeThatItMeets(String value) throws IOException {
    String query = "WITH t (n) AS (VALUES 7) SELECT coalesce(x, n) FROM (SELECT n, # AS x FROM t)";
    assertThat(run(query.replace("#", value))).containsExactly("7");
  }

  @Test
  void soDoesThatOfAView() throws IOException {
    Plan view = plan("SELECT n, NULL AS x FROM (VALUES 7) AS t (n)", Map.of());
    assertThat(lines(plan("SELECT coalesce(x, n) FROM v", Map.of("v", view)))).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"max_by(x, k, 2)", "min_by(x, k, 2)", "max(x, 2)", "min(x, 2)"})
  void aWindowThatPicksSeveralNullsGivesAnArray(String call) throws IOException {
    String query =
        "SELECT " + call + " OVER () FROM (SELECT k, # AS x FROM (VALUES 'a', 'b') t (k))";
    Plan bare = plan(query.replace("#", "NULL"), Map.of());
    Plan computed = plan(query.replace("#", "nullif(k, k)"), Map.of());

    assertThat(lines(bare)).isEqualTo(lines(computed));
    assertThat(bare.schema().types()).isEqualTo(computed.schema().types());
  }

  @Test
  void aSubqueryOfSeveralNullsStillFails() {
    assertThatThrownBy(() -> run("SELECT coalesce((SELECT NULL FROM (VALUES 1, 2)), 7)"))
        .hasMessageContaining("subquery");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lpad(s, n, 'x')",
        "rpad(s, -1, 'x')",
        "lpad(s, 3, '')",
        "split_part(s, ',', n)",
        "regexp_extract(s, 'a', -n)"
      })
  void aNullOperandExcusesABadOne(String call) throws IOException {
    String query =
        "SELECT " + call + " IS NULL FROM (VALUES (NULL, -1), ('a', -2)) AS t (s, n) WHERE n = ";
    assertThat(run(query + "-1")).containsExactly("true");
    assertThatThrownBy(() -> run(query + "-2")).isInstanceOf(TaskFailedException.class);
  }
}
