package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.operators.planner.rewrites.StoredRoundings;
import dev.mayfly.sql.reference.RandomTables;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check of roundings that each write adds to its query leaves the query's rows as they are. */
final class StoredQueriesTest {
  private static final int QUERIES = Integer.getInteger("mayfly.queries", 30);

  private static void assertSameRows(
      JobTester tester, String query, ScopedValue.CallableOp<Plan, IOException> plan)
      throws IOException {
    Plan written = StoredRoundings.refuse(Roundings.beingMarked().call(plan));
    assertThat(tester.run(new Output(written, "csv")).sortedLines())
        .as(query)
        .isEqualTo(tester.run(new Output(plan.call(), "csv")).sortedLines());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNNEST(ARRAY[1, 2]) u (v)",
        "UNNEST(sequence(1, 3)) u (v)",
        "t, UNNEST(split('a,b', ',')) u (v)",
        "t, UNNEST(ARRAY[n, x]) WITH ORDINALITY u (v, i)",
        "t, UNNEST(ARRAY[n], ARRAY[x, x]) WITH ORDINALITY u (v, w, i)",
        "t, UNNEST(map(ARRAY['a'], ARRAY[n])) WITH ORDINALITY u (k, v, i)",
        "t, UNNEST(map(ARRAY['a'], ARRAY[x])) WITH ORDINALITY u (k, v, i)",
        "t, UNNEST(ARRAY[ROW(n, 'a')]) WITH ORDINALITY u (v, w, i)",
        "t, UNNEST(ARRAY[ROW(x, 'a')]) WITH ORDINALITY u (v, w, i)",
        "t, UNNEST(ARRAY[ARRAY[n], ARRAY[2, 3]]) u (a), UNNEST(a) w (v)",
        "t LEFT JOIN UNNEST(filter(ARRAY[n], e -> e > 1)) WITH ORDINALITY u (v, i) ON true"
      })
  void anUnnestKeepsItsRows(String from) throws IOException {
    String query =
        "WITH t AS (SELECT n, coalesce(n, 0e0) AS x FROM (VALUES (1), (5000000000), (NULL)) s (n))"
            + " SELECT * FROM "
            + from;
    assertSameRows(new JobTester(), query, () -> Sql.compile(query));
  }

  @Test
  void soDoRandomQueries() throws Exception {
    try (Engines engines = new Engines(RandomTables.of(0))) {
      for (int seed = 0; seed < QUERIES; seed++) {
        for (String query :
            List.of(
                new RandomQueries(seed, false).query(), new RandomAnalytics(seed, false).query())) {
          assertSameRows(engines.tester, query, () -> engines.compile(query));
        }
      }
    }
  }
}
