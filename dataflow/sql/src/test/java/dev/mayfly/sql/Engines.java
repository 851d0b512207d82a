package dev.mayfly.sql;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.Costs;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.sql.reference.Answers;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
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
    return run(compile(query), Tuning.AUTOMATIC, 1).lines();
  }

  JobOutput assertAgree(String query, boolean ordered, Tuning tuning, long seed)
      throws IOException, SQLException {
    return assertAnswer(query, duck.query(query), ordered, tuning, seed);
  }

  JobOutput assertAnswer(
      String query, List<List<Object>> expected, boolean ordered, Tuning tuning, long seed)
      throws IOException {
    return assertAnswer(
        query, expected, ordered, tuning, Costs.of(tester.catalog().speeds()), seed);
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
    JobOutput output =
        tester.withFaults(seed).run(Planner.plan(asCsv(plan, tuning), tester.catalog(), costs));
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
