package dev.mayfly.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit with no order takes a table's first rows, and reads little more than it must. */
final class FirstRowsTest {
  private static final int FILES = 12;
  private static final int ROWS = 10_000;
  private static final String TABLES =
      """
      CREATE EXTERNAL TABLE t (n INT, down INT, pad VARCHAR) LOCATION 't';
      CREATE EXTERNAL TABLE j (n INT, rare INT) LOCATION 'j';
      CREATE EXTERNAL TABLE late (n INT, rare INT) LOCATION 'late';
      """;
  private static final JobTester TESTER = new JobTester().withSlots(32);

  @BeforeAll
  static void putFiles() throws IOException {
    for (int file = 0; file < FILES; file++) {
      TESTER.put(
          "t/%02d.csv".formatted(file),
          IntStream.range(file * ROWS, (file + 1) * ROWS)
              .mapToObj(n -> n + "," + -n + "," + "x".repeat(80) + "\n")
              .collect(joining("", "n,down,pad\n", "")));
    }
    TESTER.put("j/a.jsonl", "{\"n\":1}\n".repeat(5000));
    TESTER.put("late/a.jsonl", "{\"n\":1}\n".repeat(200_000) + "{\"rare\":2}");
  }

  private static JobOutput run(String query, Costs costs, long seed) throws IOException {
    Output output =
        new Output(Sql.compile(TABLES + query), "csv", Map.of("header", "false"), Tuning.AUTOMATIC);
    return TESTER.withFaults(seed).run(Planner.plan(output, TESTER.catalog(), costs));
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 0, 1", "1, 4, 5000, 2", "1000, 5, 1, 2", "1000, 60, 0, 3", "50000, 9, 0, 3"})
  void theFirstRowsComeFromAsFewWavesAsHoldThem(int every, int limit, int offset, int waves)
      throws IOException {
    String query =
        "SELECT down FROM t WHERE n %% %d = 0 LIMIT %d OFFSET %d".formatted(every, limit, offset);
    List<String> expected =
        IntStream.range(0, FILES * ROWS)
            .filter(n -> n % every == 0)
            .skip(offset)
            .limit(limit)
            .mapToObj(n -> "" + -n)
            .toList();
    JobOutput inWaves = run(query, Costs.AS_IF_LARGE, every + limit);
    assertThat(inWaves.lines()).isEqualTo(expected);
    assertThat(inWaves.stages().stream().filter(stage -> stage.contains("scan t")).count())
        .isEqualTo(waves);
    assertThat(run(query, Costs.CLOUD, every + limit).lines()).isEqualTo(expected);
  }

  @Test
  void everyUseOfALimitHasTheSameRows() throws IOException {
    String query =
        "WITH w AS (SELECT * FROM t LIMIT 4) SELECT (SELECT sum(n) FROM w), (SELECT sum(down) FROM"
            + " w)";
    assertThat(run(query, Costs.AS_IF_LARGE, 1).lines()).containsExactly("6,-6");
  }

  @Test
  void aTaskStopsOnceItHasEnough() throws IOException {
    JobTester tester =
        new JobTester().put("t/a.csv", "n,down,pad\n" + "1,1,x\n".repeat(9000) + "unreadable\n");
    assertThat(
            tester
                .run(new Output(Sql.compile(TABLES + "SELECT n FROM t LIMIT 2"), "csv"))
                .sortedLines())
        .containsExactly("1", "1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM j LIMIT 1",
        "SELECT n FROM j WHERE rare = 1 LIMIT 1",
        "SELECT count(rare) FROM j UNION ALL (SELECT n FROM j LIMIT 1)"
      })
  void aLimitDoesNotExcuseAColumnThatNoObjectHas(String query) {
    for (Costs costs : List.of(Costs.CLOUD, Costs.AS_IF_LARGE)) {
      assertThatThrownBy(() -> run(query, costs, 1)).hasMessageContaining("has the column rare");
    }
  }

  @Test
  void aColumnThatOnlyLateObjectsHaveIsLookedFor() throws IOException {
    for (Costs costs : List.of(Costs.CLOUD, Costs.AS_IF_LARGE)) {
      assertThat(run("SELECT * FROM late LIMIT 2", costs, 1).lines()).containsExactly("1,", "1,");
    }
    assertThat(run("SELECT n FROM late LIMIT 1", Costs.AS_IF_LARGE, 1).stages())
        .filteredOn(stage -> stage.contains("scan late"))
        .hasSize(1);
  }
}
