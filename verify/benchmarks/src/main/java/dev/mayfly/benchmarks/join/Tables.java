package dev.mayfly.benchmarks.join;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.benchmarks.data.Dataset;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.examples.NightlyJob;
import dev.mayfly.operators.planner.Planner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Where the job's input is stored, in one format. */
record Tables(String clicks, String billing, boolean headerless) {

  /** Stores a local folder's {@code clicks/} and {@code billing/}, which hold Parquet files. */
  static Tables uploadParquet(Testbed bed, Path local) throws IOException {
    String folder = "bench/parquet-" + System.currentTimeMillis();
    bed.client().put(local, folder);
    return new Tables(folder + "/clicks/", folder + "/billing/", false);
  }

  /** Has the engine rewrite generated CSV files as Parquet, one for one. */
  static Tables convertToParquet(Testbed bed, Dataset data)
      throws IOException, InterruptedException {
    return new Tables(
        convert(bed, data.clicks(), NightlyJob.CLICKS),
        convert(bed, data.billing(), NightlyJob.BILLING),
        false);
  }

  private static String convert(Testbed bed, String location, Schema schema)
      throws IOException, InterruptedException {
    Output copy =
        Dataflow.read(location, schema).write("parquet").tuned(new Tuning(Tuning.TASK_PER_FILE, 0));
    Submission submission =
        Submission.compiled(
            "to-parquet", List.of(), catalog -> Planner.plan(copy, catalog), Run.freshOutput());
    return Run.time(bed, submission, _ -> {}).status().output();
  }

  /** What {@link NightlyJob} takes. */
  List<String> arguments() {
    return headerless ? List.of(clicks, billing, "header=false") : List.of(clicks, billing);
  }

  /** The same job as a SQL file. */
  String sql() {
    String options = headerless ? " OPTIONS (header false)" : "";
    return """
    CREATE EXTERNAL TABLE clicks (
      ts BIGINT, account_id BIGINT, user_id BIGINT, url VARCHAR, bytes BIGINT, duration_ms BIGINT
    ) LOCATION '%s'%s;
    CREATE EXTERNAL TABLE billing (
      account_id BIGINT, plan VARCHAR, region VARCHAR, rate DECIMAL(8,4)
    ) LOCATION '%s'%s;
    SELECT account_id, ts / 86400000 AS day, count(*) AS clicks, sum(bytes) AS bytes, sum(bytes * rate) AS cost
    FROM clicks JOIN billing USING (account_id)
    GROUP BY account_id, day;
    """
        .formatted(clicks, options, billing, options);
  }
}
