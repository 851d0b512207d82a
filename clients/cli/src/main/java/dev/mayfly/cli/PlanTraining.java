package dev.mayfly.cli;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.StageCode;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.sql.Sql;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/** Plans a typical query or Java job, so that an ahead-of-time cache holds those classes. */
final class PlanTraining implements Catalog {
  static final String QUERY =
      """
      CREATE EXTERNAL TABLE a (k BIGINT, t TIMESTAMP, s VARCHAR) LOCATION 'a' OPTIONS (header true);
      CREATE EXTERNAL TABLE b (k BIGINT, d DECIMAL(8,4)) LOCATION 'b';
      WITH totals AS (
        SELECT k, k / 2 AS half, count(*) AS n, sum(k * d) AS total
        FROM a JOIN b USING (k) GROUP BY k, half)
      SELECT date_trunc('day', t), CASE WHEN s LIKE 'a%' THEN 1.5 END, count(DISTINCT n)
      FROM a, totals x LEFT JOIN b ON b.k = x.k
      WHERE a.k = x.k AND t >= DATE '2027-01-01' - INTERVAL '1' DAY AND CAST(s AS INT) IN (1, 2)
        AND EXISTS (SELECT * FROM b WHERE b.k = a.k) AND d > (SELECT avg(d) FROM b)
      GROUP BY 1, 2 HAVING max(total) IS NOT NULL
      UNION ALL SELECT NULL, NULL, 0
      ORDER BY 3 DESC LIMIT 10
      """;

  private PlanTraining() {}

  static void run(boolean sql) throws IOException {
    Output output = sql ? new Output(Sql.compile(QUERY), "csv") : dataflow();
    for (TaskGraph.Stage stage : Planner.plan(output, new PlanTraining()).stages()) {
      StageCode.serialize(stage, _ -> {});
    }
  }

  private static Output dataflow() {
    return Dataflow.read("a", Schema.parse("k BIGINT, s VARCHAR"), Map.of())
        .join(
            Dataflow.read("b", Schema.parse("k BIGINT, d DECIMAL(8,4)"), Map.of()), On.columns("k"))
        .groupBy(column("s"), column("k").dividedBy(2).as("half"))
        .aggregate(count().as("n"), sum(column("k").times(column("d"))).as("total"))
        .write("csv", Map.of());
  }

  @Override
  public List<InputFile> resolve(String location) {
    return List.of(new InputFile(location + ".csv", location.equals("a") ? 1 << 30 : 1 << 25, ""));
  }

  @Override
  public InputStream read(InputFile file, long offset, long length) {
    return InputStream.nullInputStream();
  }

  @Override
  public int slots() {
    return 16;
  }
}
