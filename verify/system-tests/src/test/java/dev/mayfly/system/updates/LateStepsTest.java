package dev.mayfly.system.updates;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.updates.Shape.Mark;
import dev.mayfly.system.updates.Shape.Task;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One job changes the table {@code t} between the staging of {@code s} and the step that applies
 * it.
 */
class LateStepsTest {
  private static final String NEW = " UNION ALL SELECT 101, 2, 'eu', 500, 0";

  private static final Map<String, String> STAGED =
      Map.of(
          "copy", "SELECT * FROM [total] WHERE id > 0",
          "counts", "SELECT id, count(*) AS n FROM [total] GROUP BY id",
          "count", "SELECT 1 AS id, 0 AS day, 'eu' AS region, count(*) AS a, 0 AS b FROM [total]",
          "values", "SELECT id, a + 1 AS a FROM [total]",
          "summary",
              "SELECT 1 AS id, 0 AS day, 'eu' AS region, max(a) + 1 AS a, 0 AS b FROM [total]");

  private static final Map<String, String> BETWEEN =
      Map.of(
          "append",
          "SELECT * FROM [total]" + NEW,
          "retention",
          "SELECT * FROM [total] WHERE day > -30" + NEW,
          "rolling",
          "SELECT * FROM [total] WHERE (SELECT max(day) FROM [total]) - 30 <= day" + NEW,
          "overwrite",
          "SELECT * FROM [total] WHERE day < 2" + NEW,
          "purge",
          "SELECT * FROM [total] WHERE id <> 2",
          "correct",
          "SELECT * FROM [total] WHERE day > 5 UNION ALL SELECT id, day, region, a + 20, b FROM"
              + " [total] WHERE day <= 5",
          "add to a",
          "SELECT id, day, region, a + 20 AS a, b FROM [total]",
          "add to b",
          "SELECT id, day, region, a, b + 20 AS b FROM [total]");

  @TempDir static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          refused | copy    | append    | SELECT * FROM s UNION ALL SELECT 0, 0, region, count(*), 0 FROM t GROUP BY region
          refused | copy    | append    | SELECT id, day, region, a, b FROM (SELECT DISTINCT region FROM t) LEFT JOIN s USING (region)
          refused | counts  | append    | SELECT id, day, region, a + n AS a, b FROM t JOIN s USING (id) WHERE region = 'eu' UNION ALL SELECT * FROM t WHERE region <> 'eu'
          refused | counts  | append    | SELECT id, day, region, a + n AS a, b FROM t JOIN s USING (id) UNION ALL SELECT 0, 0, region, count(*), 0 FROM t GROUP BY region
          sound   | counts  | append    | SELECT id, day, region, a + coalesce(n, 0) AS a, b FROM t LEFT JOIN s USING (id)
          refused | summary | add to a  | SELECT * FROM s UNION ALL SELECT * FROM t WHERE id <> 1
          refused | summary | add to a  | SELECT * FROM s UNION ALL SELECT * FROM t WHERE id > 1
          refused | count   | append    | SELECT * FROM s UNION ALL SELECT * FROM t WHERE id <> 1
          refused | values  | purge     | SELECT id, day, region, coalesce(s.a, t.a) AS a, b FROM t FULL JOIN s USING (id)
          sound   | values  | purge     | SELECT id, day, region, coalesce(s.a, t.a) AS a, b FROM t LEFT JOIN s USING (id)
          refused | summary | append    | SELECT * FROM s UNION ALL SELECT * FROM t WHERE day > 5
          refused | copy    | add to a  | SELECT id, max(day) AS day, max(region) AS region, max(a) AS a, max(b) AS b FROM (SELECT * FROM t UNION ALL SELECT * FROM s) GROUP BY id
          refused | values  | correct   | SELECT id, day, region, coalesce(s.a, t.a) AS a, b FROM t LEFT JOIN s USING (id)
          refused | counts  | append    | SELECT t.*, n > 0 AS ok FROM t LEFT JOIN s USING (id); SELECT id, day, region, a, b FROM [next] WHERE ok
          sound   | counts  | append    | SELECT id, day, region, a, b, s.n FROM t LEFT JOIN s USING (id); SELECT * FROM [next] QUALIFY row_number() OVER (PARTITION BY id ORDER BY day) = 1
          refused | values  | append    | SELECT id, day, region, s.a, b FROM t LEFT JOIN s USING (id)
          sound   | values  | add to b  | SELECT id, day, region, s.a, b FROM t LEFT JOIN s USING (id)
          sound   | values  | retention | SELECT id, day, region, coalesce(s.a, t.a) AS a, b FROM t LEFT JOIN s USING (id)
          sound   | values  | rolling   | SELECT id, day, region, coalesce(s.a, t.a) AS a, b FROM t LEFT JOIN s USING (id)
          refused | values  | overwrite | SELECT id, day, region, coalesce(s.a, t.a) AS a, b FROM t LEFT JOIN s USING (id)
          refused | copy    | add to a  | SELECT * FROM t UNION SELECT * FROM s
          """)
  void aStepIsRefusedIfItCouldUndoTheChange(
      String outcome, String staged, String between, String last) throws IOException {
    String query =
        last.replaceAll("(FROM|JOIN) t\\b", "$1 [total] t")
            .replaceAll("(FROM|JOIN) s\\b", "$1 [staged] s");
    List<String> parts = List.of(query.split(";", -1));
    List<Task> steps = new ArrayList<>(List.of(new Task("staged", STAGED.get(staged))));
    parts.forEach(
        part -> steps.add(new Task(steps.size() < parts.size() ? "next" : "total", part)));
    List<Task> other = List.of(new Task("total", BETWEEN.get(between)));
    Run run =
        new Run(
            cluster,
            new Shape(last, List.of(Mark.NONE, Mark.NONE), List.of(steps, other)),
            between);
    run.mustPass(0, 1, 0);
    run.mustPass(1, 1);

    if (parts.size() > 1) {
      run.mustPass(0, 1, 1);
    }
    if (outcome.equals("sound")) {
      run.mustPassOnlyIfAllowed(0, 1, parts.size());
    } else {
      assertThat(run.step(0, 1, parts.size())).as("%s", run).contains(Run.LOOP);
    }
    run.mustPass(0, 1);
  }
}
