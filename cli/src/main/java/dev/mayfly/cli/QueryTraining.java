package dev.mayfly.cli;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.sql.Sql;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Compiles and plans a typical query, so that the ahead-of-time cache holds those classes. */
final class QueryTraining implements Catalog {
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

  private QueryTraining() {}

  static void run() throws IOException {
    Planner.plan(new Output(Sql.compile(QUERY), "csv"), new QueryTraining());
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
