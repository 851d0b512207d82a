package dev.mayfly.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A step hands on the value that it got, and not one that is equal, respelled or null. */
class KeptValuesTest {
  private final JobTester tester = new JobTester();

  private List<String> run(String query) throws IOException {
    Plan plan =
        Sql.plans(query, SqlSettings.DEFAULT.inDialect(Dialect.TRINO), (_, _) -> Optional.empty())
            .findFirst()
            .orElseThrow();
    return tester
        .run(new Output(plan, "jsonl", Map.of(), new Tuning(Tuning.TASK_PER_FILE, 5)))
        .lines();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "from_unixtime(id, side, 0)",
        "ROW(from_unixtime(id, side, 0), 1)",
        "MAP(ARRAY[side, -side], ARRAY[id, id])",
        "ARRAY[id, side * 0e0]",
        "CAST(IF(id = 0, side * 0e0, id) AS REAL)"
      })
  void equalKeysOfOtherFormsMeetAcrossTasks(String key) throws IOException {
    for (int side : List.of(-1, 1)) {
      tester.put(
          "t/side" + side + ".csv",
          IntStream.range(0, 20)
              .mapToObj(id -> id + "," + side)
              .collect(joining("\n", "id,side\n", "\n")));
    }
    String query =
        """
        CREATE EXTERNAL TABLE t (id INTEGER, side INTEGER) LOCATION 't';
        WITH keyed AS (SELECT side, %s AS k FROM t)
        SELECT count(DISTINCT k) AS n FROM keyed
        UNION ALL SELECT count(*) FROM keyed a JOIN keyed b ON a.k IS NOT DISTINCT FROM b.k AND a.side < b.side
        UNION ALL SELECT count_if(r = 1) FROM (SELECT rank() OVER (PARTITION BY k ORDER BY side) r FROM keyed)
        UNION ALL SELECT count(*) FROM (SELECT k FROM keyed WHERE side < 0 INTERSECT SELECT k FROM keyed WHERE side > 0)
        """
            .formatted(key);
    assertThat(run(query)).hasSize(4).containsOnly("{\"n\":20}");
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
          hour(array_sort(array_agg(x))[1][1]) | ARRAY[TIMESTAMP '2024-01-01 07:00 +02:00'], ARRAY[TIMESTAMP '2024-01-01 08:00 +04:00'], NULL | 8
          hour(array_max(array_agg(x))[1])     | ARRAY[TIMESTAMP '2024-01-01 07:00 +02:00'], ARRAY[TIMESTAMP '2024-01-01 08:00 +04:00'] | 7
          sum(hour(array_distinct(ARRAY[x, x])[1][1])) | ARRAY[TIMESTAMP '2024-01-01 07:00 +02:00'], ARRAY[TIMESTAMP '2024-01-01 08:00 +04:00'] | 15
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
