package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Folder;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that are equal but not identical are one key, and each row still keeps its own. */
final class EqualValuesTest {
  /** One instant, at which the three rows' clocks show 23, 8 and 18. */
  private static final String ROWS =
      """
      id,written,zero
      1,2027-01-04T23:00:00Z,0.0
      2,2027-01-05T08:00:00+09:00,-0.0
      3,2027-01-04T18:00:00-05:00,0.0
      """;

  private static Plan plan(String query) throws IOException {
    return Sql.compile(
        """
        CREATE EXTERNAL TABLE files (id BIGINT, written VARCHAR, zero DOUBLE) LOCATION 'in/';
        WITH e AS (SELECT id, from_iso8601_timestamp(written) AS t, zero FROM files)
        """
            + query);
  }

  private static List<String> lines(Plan plan, int tasks) throws IOException {
    return new JobTester()
        .put("in/a.csv", ROWS)
        .withFaults(tasks)
        .run(new Output(plan, "csv", Map.of(), new Tuning(0, tasks)))
        .sortedLines();
  }

  static Stream<String> queries() {
    return """
    SELECT hour(a.t), hour(b.t) FROM e a LEFT JOIN e b ON a.t = b.t WHERE a.id = 1 => 23,18 23,23 23,8
    SELECT sum(hour(a.t) * hour(b.t)) FROM e a FULL JOIN e b ON a.t = b.t => 2401
    SELECT sum(hour(a.t) * hour(b.t)) FROM e a JOIN e b ON a.t IS NOT DISTINCT FROM b.t => 2401
    SELECT id FROM e a WHERE EXISTS (SELECT 1 FROM e b WHERE a.t = b.t AND hour(b.t) > hour(a.t)) => 2 3
    SELECT id FROM e a WHERE NOT EXISTS (SELECT 1 FROM e b WHERE a.t = b.t AND hour(b.t) > hour(a.t)) => 1
    SELECT hour(max(ROW(t, id))[1]), hour(min(ROW(t, id % 2))[1]) FROM e => 18,8
    SELECT hour(max(DISTINCT ARRAY[t])[1]) FROM e WHERE id = 2 => 8
    SELECT hour(m[1]) FROM (SELECT max(ROW(t, id)) OVER (ORDER BY id) AS m FROM e) => 18 23 8
    SELECT map_keys(any_value(MAP(ARRAY[1, 2], ARRAY[0, 0])))[1], map_keys(any_value(MAP(ARRAY[2, 1], ARRAY[0, 0])))[1] FROM e => 1,2
    SELECT map_keys(m)[1] FROM (SELECT MAP(ARRAY[1, 2], ARRAY[0, 0]) AS m FROM e WHERE id = 1 UNION ALL SELECT MAP(ARRAY[2, 1], ARRAY[0, 0]) FROM e WHERE id = 1) => 1 2
    SELECT count(*) FROM (SELECT t, count(*) AS n FROM e GROUP BY t) WHERE hour(t) = 8 AND n < 3 => 0
    SELECT zero FROM e WHERE id = 2 GROUP BY zero => -0.0
    SELECT DISTINCT CAST(zero AS FLOAT32), ARRAY[zero] FROM e WHERE id = 2 => -0.0,[-0.0]
    SELECT zero FROM e WHERE id = 2 UNION SELECT 1e0 => -0.0 1.0
    SELECT a.zero, count(*) FROM e a JOIN e b USING (id) WHERE id = 2 GROUP BY ROLLUP (a.zero) => ,1 -0.0,1
    SELECT n FROM (SELECT zero, count(*) AS n FROM e GROUP BY zero) WHERE CAST(zero AS VARCHAR) = '0.0' => 3
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("queries")
  void eachRowKeepsItsOwnValue(String line) throws IOException {
    String[] parts = line.split(" => ", 2);
    for (int tasks : new int[] {0, 3}) {
      assertThat(String.join(" ", lines(plan(parts[0]), tasks))).isEqualTo(parts[1]);
    }
  }

  @Test
  void theExtremeOfAJavaJobTakesNoNoticeOfZones() throws IOException {
    for (int last = 1; last <= 3; last++) {
      Plan rows = plan("SELECT ROW(t, id = " + last + ") AS r FROM e");
      var max = Aggregation.of(Aggregation.Function.MAX, Exprs.column(rows.schema(), 0));
      assertThat(lines(new Plan.Aggregate(rows, List.of(), List.of(max), List.of("m")), 0))
          .singleElement()
          .asString()
          .contains("true", List.of("23:00", "08:00", "18:00").get(last - 1));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t",
        "zero",
        "CAST(zero AS FLOAT32)",
        "ARRAY[t]",
        "ROW(zero, 1)",
        "MAP(ARRAY[t], ARRAY[zero])"
      })
  void aFoldGetsEqualKeysAsOneGroupAndEachRowAsItWas(String key) throws IOException {
    Plan rows = plan("SELECT " + key + " AS k FROM e");
    Plan fold =
        new Plan.Fold(rows, List.of(0), List.of(), new Listing(), Schema.parse("seen VARCHAR"));
    assertThat(lines(fold, 3)).singleElement().asString().containsAnyOf("08:00+09:00", "-0.0");
  }

  private record Listing() implements Folder<String> {
    @Override
    public String start(Row key) {
      return "";
    }

    @Override
    public String add(String seen, Row row, Consumer<Row> output) {
      return seen + row.get(0);
    }

    @Override
    public void finish(Row key, String seen, Consumer<Row> output) {
      output.accept(Row.of(seen));
    }
  }
}
