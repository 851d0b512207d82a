package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A step hands on the value that it got, and not one that is equal, respelled or null. */
class KeptValuesTest {
  private static List<String> run(String query) throws IOException {
    Plan plan =
        Sql.plans(query, SqlSettings.DEFAULT.inDialect(Dialect.TRINO), (_, _) -> Optional.empty())
            .findFirst()
            .orElseThrow();
    return new JobTester().run(new Output(plan, "jsonl")).lines();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          count_if(x = 'promo')             | 'promo', 'sale' | 1
          count_if(x = ' 1')                | '1', '2'        | 0
          sum(length(coalesce(x, 'none')))  | 'a', NULL       | 5
          hour(map_keys(histogram(x))[1])   | TIMESTAMP '2024-01-01 07:00 +02:00' | 7
          sum((SELECT count(*) FROM (VALUES 1, 2) u(n) WHERE n < 1 / x))    | 0e0, -0e0 | 2
          sum((SELECT count(*) FROM (VALUES 1, 2) u(n) WHERE n < 1 / x[1])) | ARRAY[-0e0], NULL | 0
          sum((SELECT count(*) FROM (VALUES 1, 2) u(n) WHERE n < map_keys(x)[1])) | MAP(ARRAY[1, 2], ARRAY[0, 0]), MAP(ARRAY[2, 1], ARRAY[0, 0]) | 1
          """)
  void anElementIsSeenAsItWasWritten(String measure, String elements, int expected)
      throws IOException {
    assertThat(run("SELECT %s AS n FROM UNNEST(ARRAY[%s]) t(x)".formatted(measure, elements)))
        .containsExactly("{\"n\":" + expected + "}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          try(date_add('day', 200000000, DATE '2024-01-01')) | outside the years
          try(date_add('year', 300000, DATE '2024-01-01'))   | outside the years
          try(from_iso8601_date('+400000-01-01'))            | outside the years
          TRY_CAST('0x1p3' AS DOUBLE)                        | is not supported
          try(CAST('0x1p3' AS REAL))                         | is not supported
          """)
  void aValueThatOnlyTrinoHasIsNotTakenForBadInput(String expression, String message) {
    assertThatThrownBy(() -> run("SELECT " + expression)).hasMessageContaining(message);
  }
}
