package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries that still fail on a value that their answer does not need. Each is expected to fail. */
final class NeedlessFailuresTest {
  private static List<String> run(String query, Dialect dialect) throws IOException {
    var parsed =
        new ParsedQuery(QueryText.of(query), Set.of(), SqlSettings.DEFAULT.inDialect(dialect));
    Plan plan = parsed.plans(Map.of(), Map.of()).findFirst().orElseThrow();
    return new JobTester().run(new Output(plan, "csv")).sortedLines();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "date_trunc('eon', CAST(s AS DATE)) | unit 'eon' is not supported",
        "regexp_extract(s, 'a', 2) | has no group 2"
      })
  void aNullOperandExcusesABadConstantUnitOrGroup(String call, String refusal) {
    String query = "SELECT " + call + " IS NULL FROM (VALUES CAST(NULL AS VARCHAR)) AS t (s)";

    KnownBug.shows(
        "bad-length-beside-a-null-fails",
        refusal,
        () -> assertThat(run(query, Dialect.TRINO)).containsExactly("true"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT max(s) FROM (SELECT sum(v) AS s FROM big) | does not fit in BIGINT",
        "SELECT sum(d) FROM big | does not fit in DECIMAL(38,0)"
      })
  void caseGuardsTheOverflowOfADeeperOrWiderSum(String subquery, String overflow) {
    String query =
        """
        WITH big (v, d) AS (VALUES (9223372036854775807, %1$s), (5, %1$s))
        SELECT CASE WHEN n = 0 THEN (%2$s) ELSE n END FROM UNNEST(ARRAY[1]) AS t (n)
        """
            .formatted("9".repeat(38), subquery);

    KnownBug.shows(
        "case-does-not-guard-a-subquery",
        overflow,
        () -> assertThat(run(query, Dialect.MAYFLY)).containsExactly("1"));
  }
}
