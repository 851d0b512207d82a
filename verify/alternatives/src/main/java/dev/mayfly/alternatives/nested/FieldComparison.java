package dev.mayfly.alternatives.nested;

import dev.mayfly.api.plan.Output;
import dev.mayfly.sql.Sql;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Times queries of two million rows of Parquet, whose values are flat, nested, or JSON text. */
public final class FieldComparison {
  private static final int ROWS = 2_000_000;
  private static final String DEVICE = "ROW(os VARCHAR, width INT, url VARCHAR)";
  private static final String TABLES =
      """
      CREATE EXTERNAL TABLE source (os VARCHAR, width INT, url VARCHAR) LOCATION 'source/';
      CREATE EXTERNAL TABLE typed (os VARCHAR, width INT, device %s, skus ARRAY(INT)) LOCATION 't/';
      CREATE EXTERNAL TABLE text (device VARCHAR, skus VARCHAR) LOCATION 't/';
      """
          .formatted(DEVICE);
  private static final List<String> QUERIES =
      List.of(
          "SELECT os, sum(width) FROM typed GROUP BY 1",
          "SELECT device.os, sum(device.width) FROM typed GROUP BY 1",
          "SELECT device->>'os', sum((device->>'width')::INT) FROM typed GROUP BY 1",
          "SELECT device->>'os', sum((device->>'width')::INT) FROM text GROUP BY 1",
          "SELECT sum(sku) FROM typed, UNNEST(skus) u (sku)",
          "SELECT sum(value::INT) FROM typed, json_each(skus)",
          "SELECT sum(value::INT) FROM text, json_each(skus)");

  private FieldComparison() {}

  public static void main(String[] arguments) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder csv = new StringBuilder("os,width,url\n");
    for (int row = 0; row < ROWS; row++) {
      csv.append("os").append(random.nextInt(20)).append(',').append(random.nextInt(4000));
      csv.append(",/page/").append(random.nextInt()).append('\n');
    }
    JobTester tester = new JobTester().withSlots(1).put("source/a.csv", csv.toString());
    String copy =
        "SELECT os, width, CAST((os, width, url) AS %s) device, ARRAY[width, width + 1, width / 2, 7] skus FROM source"
            .formatted(DEVICE);
    for (JobOutput.DataFile file :
        tester.run(new Output(Sql.compile(TABLES + copy), "parquet")).files()) {
      tester.put("t/" + random.nextInt() + ".parquet", file.bytes());
    }
    for (String query : QUERIES) {
      Output job = new Output(Sql.compile(TABLES + query), "csv");
      long[] rounds = new long[9];
      for (int round = 0; round < rounds.length; round++) {
        long start = System.nanoTime();
        var _ = tester.run(job);
        rounds[round] = System.nanoTime() - start;
      }
      Arrays.sort(rounds);
      System.out.printf("%6.1f ns a row  %s%n", (double) rounds[rounds.length / 2] / ROWS, query);
    }
  }
}
