package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Folders and nested fields that a query has no use for are not read. Here, reading them fails. */
final class UnreadInputTest {
  private static final String TABLES =
      """
      CREATE EXTERNAL TABLE t (dt DATE, hr INT, n INT) LOCATION 't';
      CREATE EXTERNAL TABLE e (id INT, p VARCHAR) LOCATION 'e';
      """;
  private static final JobTester TESTER = new JobTester();

  @BeforeAll
  static void putFiles(@TempDir Path folder) throws Exception {
    TESTER
        .put("t/dt=2027-01-04/hr=09/a.csv", "n\n1\n")
        .put("t/dt=2027-01-04/hr=10/a.jsonl", "{\"n\":2}")
        .put("t/dt=2027-01-05/hr=09/a.csv", "n\nunreadable\n")
        .put("t/dt=__HIVE_DEFAULT_PARTITION__/hr=11/a.csv", "n\n4\n")
        .put("t/loose.csv", "dt,hr,n\n2027-01-04,12,8\n2027-01-06,12,16\n");
    Path file = folder.resolve("a.parquet");
    Properties settings = new Properties();
    settings.putAll(Map.of("threads", "1", "async_threads", "0"));
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:", settings);
        Statement sql = duck.createStatement()) {
      sql.execute(
          "COPY (SELECT i AS id, {'a': {'b': 'x' || i}, 'unreadable': INTERVAL 1 DAY, 'c': [i]} AS p FROM range(1, 3) r(i)) TO '%s'"
              .formatted(file));
    }
    TESTER.put("e/a.parquet", Files.readAllBytes(file));
    TESTER.put("e/b.jsonl", "{\"id\":4,\"p\":{\"c\":[9],\"a\":{\"b\":\"x4\"}}}");
  }

  private static List<String> run(String query) throws IOException {
    return TESTER.withFaults(1).run(new Output(Sql.compile(TABLES + query), "csv")).sortedLines();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT n FROM t WHERE dt = '2027-01-04'                                            | 1 2 8
          SELECT n FROM t WHERE dt < DATE '2027-01-04' + 1 AND hr BETWEEN 10 AND 12 AND n > 0 | 2 8
          SELECT n FROM t WHERE dt IS NULL OR hr IN (10, 23)                                 | 2 4
          SELECT count(*) FROM t WHERE dt = '2020-01-01'                                     | 0
          SELECT n FROM (SELECT n, day(dt) AS d FROM t) WHERE d = 6                          | 16
          SELECT a.n + b.n FROM t a, t b WHERE a.hr = 10 AND b.hr = 11                       | 6
          SELECT json_extract_string(p, '$.a.b') FROM e                                      | x1 x2 x4
          SELECT max(json_extract(p, '$.c[0]')) FROM e WHERE json_extract(p, '$.a.b') < '"x3' | 2
          SELECT json_extract_string(p, '$.a.b') FROM t JOIN e ON n = id WHERE hr > 9        | x2 x4
          """)
  void onlyWhatIsNeededIsRead(String query, String expected) throws IOException {
    assertThat(run(query)).containsExactly(expected.split(" ", -1));
  }

  @Test
  void anyOtherUseReadsAll() {
    assertThatThrownBy(() -> run("SELECT n FROM t WHERE hr = 10 OR n = 1"))
        .hasMessageContaining("unreadable");
    assertThatThrownBy(() -> run("SELECT json_extract(p, '$.a'), length(p) FROM e"))
        .hasMessageContaining("p.unreadable");
    assertThatThrownBy(() -> run("SELECT json_extract(p, '$.*') FROM e"))
        .hasMessageContaining("not a JSON path");
  }
}
