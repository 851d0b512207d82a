package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sorts that several tasks share, against DuckDB and under seeded faults. */
final class RangeSortTest {
  private static final int QUERIES = Integer.getInteger("mayfly.sortQueries", 16);
  private static final int ROWS = 20_000;
  private static final Tuning TUNING = new Tuning(100_000, 0);

  /** Each yields k, s, f and n. */
  private static final List<String> INPUTS =
      List.of(
          "SELECT * FROM t",
          "SELECT * FROM t WHERE n % 3 = 0",
          "SELECT k, s, max(f) AS f, count(*) AS n FROM t GROUP BY k, s",
          "SELECT t.k, u.s, t.f, u.n FROM t JOIN t u ON t.n = u.n + 1",
          "SELECT * FROM t UNION ALL SELECT * FROM t",
          "SELECT k, s, f, rank() OVER (PARTITION BY k ORDER BY n) AS n FROM t",
          "SELECT k, s, f, CAST(n AS DECIMAL(38, 20)) - 9000 AS n FROM t");

  private final Random random = new Random(1);

  @Test
  void theFilesInTheirOrderHoldTheRowsInTheirs() throws Exception {
    int resumes = 0;
    int splits = 0;
    try (Engines engines = engines()) {
      for (int seed = 0; seed < QUERIES; seed++) {
        String query = "SELECT * FROM (" + INPUTS.get(seed % INPUTS.size()) + ") " + anyOrder();

        JobOutput output = check(engines, query, seed);

        assertThat(sorters(output)).as(query).isGreaterThan(1);
        resumes += output.faults().resumes();
        splits += output.faults().splits();
      }
    }
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  /** In the table's own order, the first rows of each task would be a poor sample. */
  @ParameterizedTest
  @ValueSource(strings = {"n % 2500", "n < 0"})
  void neitherTheInputsOrderNorAHotKeyLeavesOneTaskWithMostRows(String key) throws Exception {
    try (Engines engines = engines()) {
      String query = "SELECT * FROM t ORDER BY " + key;
      JobOutput shared = engines.tester.run(engines.plan(query, TUNING, Costs.AS_IF_LARGE));

      assertThat(shared.files()).allMatch(file -> file.text().lines().count() < ROWS / 3);
      assertThat(shared.lines()).as("ties as one task has them").isEqualTo(engines.lines(query));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void rowsThatTurnOutFewGoToOneTask(int rows) throws Exception {
    try (Engines engines = engines()) {
      JobOutput output = check(engines, "SELECT * FROM t WHERE n < " + rows + anyOrder(), 1);

      assertThat(output.stages()).anyMatch(stage -> stage.contains("measured sizes"));
      assertThat(output.stages()).noneMatch(stage -> stage.contains("sample"));
      assertThat(sorters(output)).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t ORDER BY n DESC OFFSET 7000",
        "SELECT * FROM (SELECT * FROM t ORDER BY n DESC) WHERE k = 0 LIMIT 6000"
      })
  void ranksCountOverAllRows(String query) throws Exception {
    try (Engines engines = engines()) {
      assertThat(sorters(check(engines, query, 1))).isOne();
    }
  }

  private static JobOutput check(Engines engines, String query, int seed) throws Exception {
    return engines.assertAnswer(
        query, engines.duck.query(query), true, TUNING, Costs.AS_IF_LARGE, seed);
  }

  private static int sorters(JobOutput output) {
    return Integer.parseInt(output.stages().getLast().replaceFirst(" .*", ""));
  }

  private String anyOrder() {
    List<String> columns = new ArrayList<>(List.of("k", "s", "f", "n"));
    Collections.shuffle(columns, random);
    return columns.stream()
        .map(column -> column + (random.nextBoolean() ? " ASC" : " DESC"))
        .map(key -> key + (random.nextBoolean() ? " NULLS FIRST" : " NULLS LAST"))
        .collect(Collectors.joining(", ", " ORDER BY ", ""));
  }

  private Engines engines() throws Exception {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < ROWS; row++) {
      csv.append(
          TestTable.line(
              Stream.of(
                  orNull(random.nextBoolean() ? 0 : random.nextInt(500) - 250),
                  orNull("https://example.com/é/" + random.nextInt(3000)),
                  orNull(random.nextInt(-400, 400) / 8.0),
                  row)));
    }
    return new Engines(
        List.of(new TestTable("t", "k BIGINT, s VARCHAR, f DOUBLE, n BIGINT", csv.toString())),
        new JobTester().withSlots(4));
  }

  private @Nullable Object orNull(Object value) {
    return random.nextInt(10) == 0 ? null : value;
  }
}
