package dev.mayfly.sql;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.Answers;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Mayfly in one process, with seeded restores and splits, and DuckDB, over the same tables. */
final class Engines implements AutoCloseable {
  final JobTester tester;
  final DuckDb duck;
  private final String declarations;

  Engines(List<TestTable> tables) throws IOException, SQLException {
    this(tables, new JobTester());
  }

  Engines(List<TestTable> tables, JobTester tester) throws IOException, SQLException {
    this.tester = tester;
    duck = new DuckDb(tables);
    declarations = TestTable.declare(tables);
    for (TestTable table : tables) {
      tester.put(table.key(), table.csv());
    }
  }

  Plan compile(String query) throws IOException {
    return Sql.compile(declarations + query);
  }

  JobOutput run(Plan plan, Tuning tuning, long seed) throws IOException {
    return tester.withFaults(seed).run(asCsv(plan, tuning));
  }

  private static Output asCsv(Plan plan, Tuning tuning) {
    return new Output(plan, "csv", Map.of("header", "false"), tuning);
  }

  /** Mayfly's lines. */
  List<String> lines(String query) throws IOException {
    return tester.withFaults(1).run(plan(query, Tuning.AUTOMATIC, costs())).lines();
  }

  private Costs costs() {
    return Costs.of(tester.catalog().speeds());
  }

  /** Plans as the command does. */
  TaskGraph plan(String query, Tuning tuning, Costs costs) throws IOException {
    return Planner.planFirstThatFits(
        Sql.plans(declarations + query, Map.of(), (_, _) -> Optional.empty())
            .map(plan -> asCsv(plan, tuning)),
        tester.catalog(),
        costs);
  }

  JobOutput assertAgree(String query, boolean ordered, Tuning tuning, long seed)
      throws IOException, SQLException {
    return assertAnswer(query, duck.query(query), ordered, tuning, seed);
  }

  JobOutput assertAnswer(
      String query, List<List<Object>> expected, boolean ordered, Tuning tuning, long seed)
      throws IOException {
    return assertAnswer(query, expected, ordered, tuning, costs(), seed);
  }

  JobOutput assertAnswer(
      String query,
      List<List<Object>> expected,
      boolean ordered,
      Tuning tuning,
      Costs costs,
      long seed)
      throws IOException {
    Plan plan = compile(query);
    JobOutput output = tester.withFaults(seed).run(plan(query, tuning, costs));
    String csv =
        output.files().stream().map(JobOutput.DataFile::text).collect(Collectors.joining());
    Answers.assertSame(query, plan.schema(), csv, expected, ordered);
    return output;
  }

  @Override
  public void close() throws SQLException {
    duck.close();
  }
}
