package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In Trino's dialect a null operand gives null, whatever is wrong with the others. */
final class NullOperandsTest {
  private static List<String> run(String call, String text) throws IOException {
    String query =
        "SELECT %s IS NULL FROM (VALUES CAST(%s AS VARCHAR)) AS t (s)".formatted(call, text);
    var parsed =
        new ParsedQuery(
            QueryText.of(query), Set.of(), SqlSettings.DEFAULT.inDialect(Dialect.TRINO));
    Plan plan = parsed.plans(Map.of(), Map.of()).findFirst().orElseThrow();
    return new JobTester().run(new Output(plan, "csv")).sortedLines();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "date_trunc('eon', CAST(s AS DATE)) | unit 'eon' is not supported",
        "date_trunc('hour', CAST(s AS DATE)) | A DATE has no hour",
        "date_add('eon', length(s), DATE '2027-01-01') | unit 'eon' is not supported",
        "date_diff('eon', DATE '2027-01-01', CAST(s AS DATE)) | unit 'eon' is not supported",
        "regexp_extract(s, '2', 2) | has no group 2",
        "regexp_extract_all(s, '2', 2) | has no group 2",
        "regexp_replace(s, '2*', '$2') | has no group 2",
        "regexp_position(s, '2', 0) | A start"
      })
  void aNullOperandExcusesABadConstant(String call, String failure) throws IOException {
    assertThat(run(call, "NULL")).containsExactly("true");
    assertThatThrownBy(() -> run(call, "'2027-01-04'")).hasMessageContaining(failure);
  }
}
