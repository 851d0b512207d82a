package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The input is large enough for an exchange to be planned with several readers. */
final class SmallExchangeTest {
  private static final int ROWS = 100_000;
  private static final String PADDING = "x".repeat(200);
  private static final String CSV =
      IntStream.range(0, ROWS)
          .mapToObj(row -> row + "," + PADDING + "\n")
          .collect(Collectors.joining("", "id,s\n", ""));

  private static JobOutput run(String query) throws IOException {
    String table = "CREATE EXTERNAL TABLE t (id BIGINT, s VARCHAR) LOCATION 't/';";
    return new JobTester()
        .withSlots(4)
        .withFaults(1)
        .put("t/a.csv", CSV)
        .run(
            new Output(
                Sql.compile(table + query), "csv", Map.of("header", "false"), Tuning.AUTOMATIC));
  }

  @Test
  void oneTaskTakesAFewGroupsAndSeveralTakeMany() throws IOException {
    JobOutput few = run("SELECT id % 50, count(s) FROM t GROUP BY 1");
    assertThat(few.lines())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 50).mapToObj(key -> key + "," + ROWS / 50).toList());
    assertThat(few.files()).hasSize(1);

    JobOutput many = run("SELECT id, s, count(*) FROM t GROUP BY 1, 2 HAVING id % 1000 = count(*)");
    assertThat(many.rows()).isEqualTo(ROWS / 1000);
    assertThat(many.files()).hasSizeGreaterThan(1);
  }

  @Test
  void aFewGroupsStillMeetEveryPartitionOfAJoin() throws IOException {
    JobOutput joined =
        run(
            """
            SELECT k, n, length(t.s) FROM (SELECT id % 50 AS k, count(s) AS n FROM t GROUP BY 1) g
            LEFT JOIN t ON t.id = k\
            """);
    assertThat(joined.stages()).anyMatch(stage -> stage.contains("aggregate, partitioned join"));
    assertThat(joined.lines())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 50).mapToObj(key -> key + "," + ROWS / 50 + ",200").toList());
  }
}
