package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
