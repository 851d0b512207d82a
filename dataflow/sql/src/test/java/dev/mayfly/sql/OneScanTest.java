package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.sql.reference.RandomTables;
import dev.mayfly.sql.reference.TestTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregates that need groupings of their own still read their input once. */
final class OneScanTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT t.s, count(*), count(DISTINCT t.n), sum(t.n * u.d) FROM t JOIN u USING (k) GROUP BY"
            + " 1",
        "SELECT count(DISTINCT t.n), count(DISTINCT u.s), avg(t.f), median(t.d) FROM t JOIN u USING"
            + " (k)",
        "SELECT k, string_agg(t.s), count(DISTINCT u.n) FROM t JOIN u USING (k) GROUP BY ROLLUP (k)"
      })
  void eachTableIsScannedOnce(String query) throws IOException {
    List<String> scans = new ArrayList<>();
    addScans(Sql.compile(TestTable.declare(RandomTables.of(1)) + query), scans);
    assertThat(scans).containsExactlyInAnyOrder("t/", "u/");
  }

  private static Plan addScans(Plan plan, List<String> scans) {
    if (plan instanceof Plan.Scan scan) {
      scans.add(scan.location());
    }
    return Plans.mapInputs(plan, input -> addScans(input, scans));
  }
}
