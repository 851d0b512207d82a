package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.RandomTables;
import dev.mayfly.testkit.JobOutput;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Seeded random queries against DuckDB. {@code -Dmayfly.queries=N} runs more of them. */
final class RandomQueryTest {
  private static final int FIRST = Integer.getInteger("mayfly.firstQuery", 0);
  private static final int QUERIES = Integer.getInteger("mayfly.queries", 300);
  private static final int QUERIES_PER_DATA_SET = 100;

  /** Links so slow that a few rows are worth keeping for another use. */
  private static final Costs EAGER_TO_SHARE = new Costs(1, 0, 0, 0, 0, 0, Long.MAX_VALUE);

  @Test
  void joinsAndSubqueriesAgreeWithDuckDb() throws Exception {
    int shared =
        compare(
            seed -> new RandomQueries(seed, false).query(),
            seed -> new RandomQueries(seed, true).query());
    assertThat(shared).isPositive();
  }

  @Test
  void windowsAndAggregatesAgreeWithDuckDb() throws Exception {
    IntFunction<String> query = seed -> new RandomAnalytics(seed, false).query();
    compare(query, seed -> RandomAnalytics.forDuckDb(query.apply(seed)));
  }

  /** Returns how many of the queries used some rows twice. */
  private static int compare(IntFunction<String> ours, IntFunction<String> theirs)
      throws Exception {
    List<String> failures = new ArrayList<>();
    int withRows = 0;
    int resumes = 0;
    int unanswered = 0;
    int shared = 0;
    for (int start = FIRST; start < FIRST + QUERIES; start += QUERIES_PER_DATA_SET) {
      try (Engines engines = new Engines(RandomTables.of(start))) {
        for (int seed = start; seed < start + QUERIES_PER_DATA_SET; seed++) {
          String query = ours.apply(seed);
          try {
            JobOutput output =
                engines.assertAnswer(
                    query,
                    engines.duck.query(theirs.apply(seed)),
                    false,
                    seed % 2 == 0 ? new Tuning(1000, 3) : Tuning.AUTOMATIC,
                    seed % 3 == 0 ? EAGER_TO_SHARE : Costs.of(engines.tester.catalog().speeds()),
                    seed);
            withRows += output.rows() > 0 ? 1 : 0;
            resumes += output.faults().resumes();
            shared += output.stages().stream().anyMatch(stage -> stage.contains("reuse")) ? 1 : 0;
          } catch (SQLException e) {
            unanswered++;
            System.out.println(
                "DuckDB cannot run seed "
                    + seed
                    + ": "
                    + e.getMessage().lines().findFirst().orElseThrow());
          } catch (AssertionError e) {
            failures.add("Seed " + seed + ": " + e.getMessage());
          } catch (RuntimeException | IOException e) {
            failures.add("Seed " + seed + ": " + query + "\n" + e);
          }
        }
      }
    }
    assertThat(failures).withFailMessage(() -> String.join("\n", failures)).isEmpty();
    assertThat(unanswered).isLessThan(QUERIES / 20);
    assertThat(withRows).isGreaterThan(QUERIES / 2);
    assertThat(resumes).isPositive();
    return shared;
  }
}
