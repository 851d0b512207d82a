package dev.mayfly.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that is set aside is absent from every scan of its table. */
final class BadRecordsTest {
  private static final String TABLES =
      """
      CREATE EXTERNAL TABLE s (d INT, city VARCHAR, amount INT) LOCATION 's' OPTIONS (max_bad_records 2);
      CREATE EXTERNAL TABLE texts (d INT, city VARCHAR, amount VARCHAR) LOCATION 's';
      """;

  private final JobTester tester = new JobTester();

  @BeforeEach
  void putFiles() throws IOException {
    tester
        .put("s/d=1/a.csv", "city,amount\nOslo,10\nOslo,oops\nLima,4\n")
        .put(
            "s/d=2/a.jsonl", "{\"city\":\"Rome\",\"amount\":1}\n{\"city\":\"Rome\",\"amount\":[]}");
  }

  private List<String> run(String query) throws IOException {
    return tester.withFaults(1).run(new Output(Sql.compile(TABLES + query), "csv")).sortedLines();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT (SELECT count(*) FROM s), (SELECT sum(amount) FROM s)                | 3,15
          SELECT a.city, sum(b.amount) FROM s a JOIN s b USING (city) GROUP BY a.city | Lima,4 Oslo,10 Rome,1
          SELECT d FROM s UNION ALL SELECT amount FROM s WHERE d = 2                  | 1 1 1 2
          SELECT count(*) FROM s                                                      | 5
          SELECT (SELECT count(*) FROM texts), (SELECT sum(amount) FROM s)            | 5,15
          """)
  void allScansOfATableSeeTheSameRows(String query, String expected) throws IOException {
    assertThat(run(query)).containsExactly(expected.split(" ", -1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anyNumberIsListedOnceUnderFaultsWhicheverFoldersEachScanReads(long seed) throws IOException {
    List<String> expected = new ArrayList<>();
    for (int day = 1; day <= 3; day++) {
      String key = "many/d=%d/%s.csv".formatted(day, "k".repeat(145));
      StringBuilder text = new StringBuilder("n,pad\n");
      for (int row = 0; row < 20_000; row++) {
        if (row % 4 == 0) {
          expected.add(
              "{\"file\":\"%s\",\"line\":%d,\"offset\":%d".formatted(key, row + 2, text.length()));
        }
        text.append(row % 4 == 0 ? "x" : "1").append(",padding\n");
      }
      tester.put(key, text.toString());
    }
    String query =
"""
CREATE EXTERNAL TABLE t (d INT, n INT, pad VARCHAR) LOCATION 'many' OPTIONS (max_bad_records '%s');
SELECT (SELECT sum(n) FROM t WHERE d < 3), (SELECT count(*) FROM t WHERE d > 1)
""";
    for (String enough : List.of("15000", "25%")) {
      JobOutput output =
          tester.withFaults(seed).run(new Output(Sql.compile(query.formatted(enough)), "csv"));
      assertThat(output.faults().resumes()).isPositive();
      assertThat(output.sortedLines()).containsExactly("30000,30000");
      assertThat(
              output.badRecords().stream()
                  .map(line -> line.substring(0, line.indexOf(",\"problem")))
                  .sorted()
                  .toList())
          .isEqualTo(expected.stream().sorted().toList());
    }
    for (String tooFew : List.of("14999", "24.9999999%")) {
      Output job = new Output(Sql.compile(query.formatted(tooFew)), "csv");
      assertThatThrownBy(() -> tester.withFaults(seed).run(job))
          .hasMessageContainingAll(tooFew, "column n");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH w AS (SELECT k, sum(n) AS s FROM t GROUP BY k) SELECT sum(a.s) FROM w a JOIN w b ON"
            + " a.k = b.k",
        "WITH w AS (SELECT k, sum(n) AS s FROM t GROUP BY k) SELECT sum(s) FROM w WHERE s >="
            + " (SELECT min(s) FROM w) AND k IN (SELECT k FROM t)",
        "SELECT sum(n) FROM t JOIN (SELECT DISTINCT k FROM t) USING (k)"
      })
  void sharedQueriesJoinsAndSplitsCountARecordOnce(String select) throws IOException {
    StringBuilder text = new StringBuilder("k,n,pad\n");
    for (int row = 0; row < 30_000; row++) {
      text.append("%d,%s,%s\n".formatted(row % 97, row % 5 == 0 ? "x" : "1", "p".repeat(20)));
    }
    tester.put("big/a.csv", text.toString());
    String table =
        "CREATE EXTERNAL TABLE t (k INT, n INT, pad VARCHAR) LOCATION 'big' OPTIONS"
            + " (max_bad_records '20%');";
    int splits = 0;
    for (long seed = 1; seed <= 3; seed++) {
      JobOutput output =
          tester
              .withFaults(seed)
              .run(
                  new Output(Sql.compile(table + select), "csv", Map.of(), new Tuning(500_000, 3)));
      assertThat(output.sortedLines()).containsExactly("24000");
      assertThat(Set.copyOf(output.badRecords())).hasSize(6_000).hasSameSizeAs(output.badRecords());
      splits += output.faults().splits();
    }
    assertThat(splits).isPositive();
  }

  @Test
  void aListThatFillsSeveralFilesIsWhole() throws IOException {
    Random random = new Random(1);
    tester.put(
        "noise/a.csv",
        random
            .longs(60_000)
            .mapToObj(bits -> "x%x%x\n".formatted(bits, bits * 31))
            .collect(joining("", "n\n", "")));
    String query =
        "CREATE EXTERNAL TABLE t (n INT) LOCATION 'noise' OPTIONS (max_bad_records '100%'); SELECT"
            + " sum(n) FROM t";
    assertThat(tester.run(new Output(Sql.compile(query), "csv")).badRecords()).hasSize(60_000);
  }
}
