package dev.mayfly.system.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.platform.admin.FaultReport;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.sql.Sql;
import dev.mayfly.sql.reference.Answers;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.sql.reference.Tpch;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TPC-H and analytic queries under faults, and the {@code sql} command as an analyst uses it. */
class SqlTest {
  /** Small tasks, so that there are enough attempts for 5% of them to be several. */
  private static final Tuning TUNING = new Tuning(1 << 20, 3);

  @TempDir Path folder;

  private static final List<String> ANALYTICS =
      """
      SELECT l_orderkey, l_linenumber, row_number() OVER w, lag(l_comment) OVER w, max(l_extendedprice) OVER (w ROWS 5000 PRECEDING) FROM lineitem WINDOW w AS (PARTITION BY l_returnflag ORDER BY l_orderkey, l_linenumber) ORDER BY 1, 2
      SELECT o_orderkey, sum(o_totalprice) OVER (PARTITION BY o_custkey ORDER BY o_orderdate RANGE INTERVAL '90' DAY PRECEDING) FROM orders ORDER BY 1
      SELECT l_returnflag, l_linestatus, count(DISTINCT l_partkey), median(l_partkey), stddev(l_quantity), max_by(l_comment, 8 * l_orderkey + l_linenumber) FROM lineitem GROUP BY ROLLUP (l_returnflag, l_linestatus) ORDER BY 1, 2
      """
          .lines()
          .toList();

  @Test
  void tpchAndAnalyticsAgreeWithDuckDbUnderFaults() throws Exception {
    List<String> queries = new ArrayList<>();
    for (int number = 1; number <= Tpch.QUERIES; number++) {
      queries.add(Tpch.query(number));
    }
    queries.addAll(ANALYTICS);
    List<TestTable> tables = Tpch.tables(0.01);
    try (DuckDb duck = new DuckDb(tables);
        TestCluster cluster =
            TestCluster.start(
                folder,
                spec ->
                    spec.faults("5%")
                        .platformOption("faults-per", "attempt")
                        .platformOption("fault-window", "20ms")
                        .platformOption("fault-duration", "5s-8s")
                        .seed(1))) {
      for (TestTable table : tables) {
        cluster.store().put(table.key(), table.csv().getBytes(UTF_8));
      }
      List<Plan> plans = new ArrayList<>();
      List<RunningJob> jobs = new ArrayList<>();
      for (int number = 1; number <= queries.size(); number++) {
        plans.add(Sql.compile(TestTable.declare(tables) + queries.get(number - 1)));
        Output output = new Output(plans.getLast(), "csv", Map.of("header", "false"), TUNING);
        jobs.add(
            cluster.submit(
                Submission.compiled(
                    "q" + number,
                    List.of(),
                    catalog -> Planner.plan(output, catalog),
                    "q" + number)));
      }
      for (int number = 1; number <= queries.size(); number++) {
        jobs.get(number - 1).await("the query succeeds", job -> job.state() == JobState.SUCCEEDED);
        String csv =
            cluster.lines("q" + number).stream()
                .map(line -> line + "\n")
                .collect(Collectors.joining());
        Answers.assertSame(
            "Query " + number,
            plans.get(number - 1).schema(),
            csv,
            duck.query(queries.get(number - 1)),
            true);
      }
      FaultReport faults = cluster.platform().faults();
      System.out.println("Faults during TPC-H: " + faults.byKind());
      assertThat(faults.total()).isPositive();
    }
  }

  @Test
  void oneQueryReadsWhatAnotherPublished() throws Exception {
    Path nightly = Path.of(System.getProperty("mayfly.home"), "examples/sql/nightly.sql");
    Path second =
        Files.writeString(
            folder.resolve("second.sql"),
            """
            CREATE EXTERNAL TABLE usage LOCATION 'usage/';
            SELECT day, sum(cost) AS cost FROM usage WHERE day < $before GROUP BY day ORDER BY day DESC
            """);
    Path wrong = Files.writeString(folder.resolve("wrong.sql"), "SELECT 1,\n  rank()");
    try (TestCluster cluster = TestCluster.start(folder)) {
      cluster
          .store()
          .put(
              "clicks/a.csv",
              """
              ts,account_id,user_id,url,bytes,duration_ms
              86400001,1,7,/a,10,3
              86400002,1,7,/b,5,3
              5,2,8,/c,7,3
              """
                  .getBytes(UTF_8));
      cluster
          .store()
          .put(
              "billing/a.csv",
              "account_id,plan,region,rate\n1,a,b,0.5\n2,a,b,1.25\n".getBytes(UTF_8));

      assertThat(Command.run(cluster.folder(), "sql", nightly, "--explain").assertSucceeded())
          .contains("scan clicks/", "join", "cost DECIMAL(38,4)");
      Command.run(cluster.folder(), "sql", wrong, "--output", "wrong")
          .assertFailedWith("wrong.sql, line 2, column 3", "RANK without OVER");
      assertThat(cluster.client().api().jobs()).isEmpty();
      assertThat(Command.run(cluster.folder(), "sql", nightly).assertSucceeded().lines())
          .containsExactlyInAnyOrder(
              "account_id,day,clicks,bytes,cost", "1,1,2,15,7.5000", "2,0,1,7,8.7500");

      Command.run(cluster.folder(), "sql", nightly, "--output", "usage", "--format", "parquet")
          .assertSucceeded();
      Command.run(cluster.folder(), "sql", second, "--output", "days", "--param", "before=2")
          .assertSucceeded();
      assertThat(cluster.lines("days")).containsExactly("day,cost", "1,7.5000", "0,8.7500");
    }
  }
}
