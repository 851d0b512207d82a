package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is left of bugs that are fixed in part. Each test first runs a like query that works. */
final class OpenQueryBugsTest {
  private final JobTester tester = new JobTester();

  private static Plan plan(String script) throws IOException {
    SqlSettings settings = SqlSettings.DEFAULT.inDialect(Dialect.TRINO);
    return Sql.plans(script, settings, (_, _) -> Optional.empty()).findFirst().orElseThrow();
  }

  private List<String> lines(Plan plan) throws IOException {
    return tester.run(new Output(plan, "csv")).sortedLines();
  }

  private List<String> run(String script) throws IOException {
    return lines(plan(script));
  }

  @Test
  void aSimpleCaseWithASubqueryComparesInOneType() throws IOException {
    String query =
        "WITH t (x) AS (VALUES REAL '0.1') SELECT CASE x WHEN 0.1 THEN 'as real' WHEN 0.7e0 THEN #"
            + " ELSE 'as double' END FROM t";
    assertThat(run(query.replace("#", "'other'"))).containsExactly("as double");

    List<String> rows = run(query.replace("#", "(SELECT 'other' FROM t)"));
    KnownBug.shows(
        "simple-case-compares-in-several-types",
        "as real",
        () -> assertThat(rows).containsExactly("as double"));
  }

  /** No user is known here, so the word is refused where it is not taken for a column. */
  @Test
  void aColumnNamedCurrentUserDoesNotHideTheWord() {
    String query = "SELECT current_user FROM (VALUES 'ana') AS t ";
    assertThatThrownBy(() -> plan(query + "(owner)")).hasMessageContaining("CURRENT_USER");

    KnownBug.shows(
        "current-user-is-unknown-in-a-query",
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(() -> plan(query + "(\"current_user\")"))
                .hasMessageContaining("CURRENT_USER"));
  }

  @Test
  void aColumnNamedCurrentCatalogDoesNotHideTheWord() throws IOException {
    String query = "SELECT current_catalog FROM (VALUES 'spring') AS t ";
    assertThat(run(query + "(season)")).containsExactly("mayfly");

    List<String> rows = run(query + "(\"current_catalog\")");
    KnownBug.shows(
        "current-user-is-unknown-in-a-query",
        "spring",
        () -> assertThat(rows).containsExactly("mayfly"));
  }

  @Test
  void aFieldThatNoJsonObjectHasIsRefused() throws IOException {
    tester.put(
        "t/a.jsonl", "{\"place\": {\"country\": \"PT\"}}\n".getBytes(StandardCharsets.UTF_8));
    String script =
        "CREATE EXTERNAL TABLE t (place ROW(# VARCHAR)) LOCATION 't'; SELECT place.# FROM t";
    assertThat(run(script.replace("#", "country"))).containsExactly("PT");

    KnownBug.shows(
        "misspelled-json-field-is-null",
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(() -> run(script.replace("#", "contry")))
                .hasMessageContaining("contry"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"first_value(NULL) OVER ()", "(SELECT NULL FROM t)"})
  void aBareNullTakesTheTypeThatItMeets(String value) throws IOException {
    String query = "WITH t (n) AS (VALUES 7) SELECT coalesce(x, n) FROM (SELECT n, # AS x FROM t)";
    assertThat(run(query.replace("#", "NULL"))).containsExactly("7");

    KnownBug.shows(
        "a-null-column-becomes-text",
        "Cannot mix VARCHAR with INTEGER",
        () -> assertThat(run(query.replace("#", value))).containsExactly("7"));
  }

  @Test
  void aNullSafeKeyThatIsTooLargeForTheOtherSidesTypeHasNoMatch() throws IOException {
    String query =
        """
        WITH t (n) AS (VALUES 1, 2),
          a AS (SELECT n, CAST(if(n = 1, rpad('9', 38, '9'), '2') AS DECIMAL(38,0)) AS x FROM t),
          b AS (SELECT CAST(n AS DECIMAL(38,10)) AS y FROM t)
        SELECT n FROM a JOIN b ON x # y
        """;
    assertThat(run(query.replace("#", "="))).containsExactly("2");

    KnownBug.shows(
        "large-decimal-key-fails-a-join",
        "DECIMAL(38,10)",
        () -> assertThat(run(query.replace("#", "IS NOT DISTINCT FROM"))).containsExactly("2"));
  }
}
