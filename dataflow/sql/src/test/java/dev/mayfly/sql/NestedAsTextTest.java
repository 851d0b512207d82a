package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists, structs and JSON that a query has as text: each answer is right, or is refused. */
final class NestedAsTextTest {

  private static final JobTester TESTER = new JobTester();

  @BeforeAll
  static void write(@TempDir Path folder) throws Exception {
    try (DuckDb duck = new DuckDb(List.of())) {
      duck.execute(
          """
          CREATE TABLE t AS FROM (VALUES (1, ['vip'], {'at': 9, 'page': 'a'}), (2, ['vip_trial'], {'at': 10, 'page': 'b'})) v (id, tags, hit);
          COPY t TO '%1$s/a.parquet'; COPY t TO '%1$s/a.jsonl';
          COPY (SELECT 3 id, ['x'] tags, {'AT': 1} hit) TO '%1$s/b.parquet'
          """
              .formatted(folder));
    }
    TESTER
        .put("parquet/", folder.resolve("a.parquet"))
        .put("jsonl/", folder.resolve("a.jsonl"))
        .put("drifting/", folder.resolve("a.parquet"))
        .put("drifting/", folder.resolve("b.parquet"));
  }

  private static JobOutput run(String location, String query) throws IOException {
    return TESTER.run(
        new Output(
            Sql.compile(
                "CREATE EXTERNAL TABLE t (id INT, tags VARCHAR, hit VARCHAR) LOCATION '%s/'; %s"
                    .formatted(location, query)),
            "csv"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          CONTAINS;     SELECT id FROM t WHERE contains(tags, 'vip')
          CONTAINS;     SELECT any_match(ARRAY['vip'], x -> contains(tags, x)) FROM t
          LENGTH;       SELECT length(x) FROM (SELECT coalesce(tags, '') x FROM t UNION SELECT 'a')
          REVERSE;      SELECT reverse(lag(tags) OVER (ORDER BY id)) FROM t
          ||;           SELECT a.tags || b.tags FROM t a JOIN t b USING (id)
          LENGTH;       SELECT length(any_value(tags)) FROM t
          MIN;          SELECT min(tags) FROM t
          MAX;          SELECT max(tags) OVER () FROM t
          MAX_BY;       SELECT max_by(id, tags) FROM t
          GREATEST;     SELECT greatest(tags, tags) FROM t
          a comparison; SELECT id FROM t WHERE '[1]' < (SELECT tags FROM t WHERE id = 1)
          ORDER BY;     SELECT id FROM t ORDER BY tags LIMIT 1
          ORDER BY;     SELECT rank() OVER (ORDER BY tags) FROM t
          """)
  void whatMeansSomethingElseForAListIsRefused(String user, String query) {
    for (String format : List.of("parquet", "jsonl")) {
      assertThatThrownBy(() -> run(format, query))
          .hasMessageContainingAll("column tags is nested", user + " would work on its JSON text");
    }
  }

  @Test
  void aStructIsOrderedAsTextOnlyIfTheQuerySaysSo() throws IOException {
    assertThatThrownBy(() -> run("parquet", "SELECT max(hit)->>'page' FROM t"))
        .hasMessageContaining("column hit is nested");
    assertThat(run("parquet", "SELECT max(CAST(hit AS VARCHAR))->>'page' FROM t").sortedLines())
        .containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT any_value(hit)->>'page' FROM t WHERE id = 2",
        "SELECT max_by(hit, id)->>'page' FROM t",
        "SELECT (SELECT hit FROM t WHERE id = 2)->>'page'",
        "SELECT hit->>'page' FROM (SELECT * FROM t ORDER BY id DESC LIMIT 1)",
        "SELECT hit->>'page' FROM t WHERE tags LIKE '%trial%' GROUP BY hit, tags"
      })
  void whatNeedsNoOrderOfTheTextStillRuns(String query) throws IOException {
    assertThat(run("parquet", query).sortedLines()).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE WHEN id = 1 THEN %s ELSE hit->'page' END x FROM t",
        "SELECT coalesce(nullif(hit->'page', '\"a\"'), %s) x FROM t",
        "SELECT greatest(hit->'page', %s) x FROM t",
        "SELECT hit->'page' x FROM t WHERE id = 2 UNION ALL SELECT %s"
      })
  void textThatIsMixedWithJsonMustBeJson(String values) throws IOException {
    String query = "SELECT count(DISTINCT x) FROM (" + values + ")";
    assertThatThrownBy(() -> run("jsonl", query.formatted("'b'")))
        .hasMessageFindingMatch("'b' is not");
    assertThat(run("jsonl", query.formatted("' \"b\"'")).sortedLines()).containsExactly("1");
  }

  @Test
  void aQueryThatIsComputedOnceStillHasItsFieldsChecked() throws IOException {
    String query =
        """
        WITH sold AS (SELECT a.id, a.hit FROM t a JOIN t b USING (id) LEFT ANTI JOIN t c ON c.id = a.id + 5)
        SELECT sum(e.value::INT), (SELECT count(*) FROM sold) FROM sold, json_each(hit) e WHERE e.key = 'at'
        """;
    JobOutput output = run("parquet", query);
    assertThat(output.stages()).anyMatch(stage -> stage.contains("keep"));
    assertThat(output.sortedLines()).containsExactly("19,2");
    assertThatThrownBy(() -> run("drifting", query)).hasMessageContainingAll("'AT'", "'at'");
  }
}
