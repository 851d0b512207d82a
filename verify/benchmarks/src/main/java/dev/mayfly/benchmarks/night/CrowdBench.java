package dev.mayfly.benchmarks.night;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.benchmarks.data.Clickstream;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What it costs in bytes when analysts take slots from each other. */
@Command(
    name = "crowd",
    description = "Twenty analysts' queries at once over the same gzip logs, against one alone.")
public final class CrowdBench implements Callable<Integer> {
  private static final int QUERIES = 20;
  private static final Schema CLICKS =
      Schema.parse(
          "ts BIGINT, account_id BIGINT, user_id BIGINT, url VARCHAR, bytes BIGINT, duration_ms"
              + " BIGINT");

  @Mixin private Options options;

  @Option(names = "--slots", description = "Default: ${DEFAULT-VALUE}.")
  private int slots = 12;

  @Option(names = "--files", description = "Default: ${DEFAULT-VALUE}.")
  private int files = 24;

  @Option(
      names = "--rows",
      description = "In each file. The default, ${DEFAULT-VALUE}, makes 5 MB.")
  private int rows = 200_000;

  @Option(
      names = "--link-mbit",
      description = "Default: ${DEFAULT-VALUE}, so that few cores keep up.")
  private int linkMbit = 100;

  @Option(names = "--apart-ms", description = "Between two submits. Default: ${DEFAULT-VALUE}.")
  private int apartMs = 200;

  private record Query(JobStatus status, double seconds) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.requireTemporaryCluster();
    Report report = options.newReport("crowd");
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .schedulers(1)
            .workers(slots)
            .platformOption("bandwidth-mbit", "" + linkMbit);
    try (Testbed bed = Testbed.open(options, spec);
        Analysts analysts = new Analysts(bed.local(), QUERIES)) {
      storeLogs(bed);
      long before = bytesServed(bed);
      Query alone = query(bed.client(), 0);
      long one = bytesServed(bed) - before;
      List<Query> crowd =
          Parallel.map(
              IntStream.range(0, QUERIES).boxed().toList(),
              QUERIES,
              analyst -> query(analysts.client(analyst), analyst));
      long all = bytesServed(bed) - before - one;
      List<String> answer = bed.lines(alone.status().output());
      for (Query query : crowd) {
        if (!bed.lines(query.status().output()).equals(answer)
            || !answer.getLast().startsWith((long) files * rows + ",")) {
          throw new IOException("wrong answer from job " + query.status().id());
        }
      }
      List<Double> seconds = crowd.stream().map(Query::seconds).toList();
      report.atMost("bytes read against one by one", 1.05, (double) all / QUERIES / (double) one);
      report.figure("bytes that one query reads alone", one);
      report.figure("seconds alone", alone.seconds());
      report.figure(
          "yields", crowd.stream().mapToLong(each -> each.status().counts().yields()).sum());
      report.figure(
          "splits", crowd.stream().mapToLong(each -> each.status().counts().splits()).sum());
      report.figure(
          "grants", crowd.stream().mapToLong(each -> each.status().counts().grants()).sum());
      report.figure("seconds in the crowd, median", Report.percentile(seconds, 0.5));
      report.figure("seconds in the crowd, worst", Report.percentile(seconds, 1));
    }
    report.print();
    return 0;
  }

  private void storeLogs(Testbed bed) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(new Clickstream(options.seed(), 100_000).clicks(0, rows));
    }
    for (int file = 0; file < files; file++) {
      bed.client().store().put("logs/" + file + ".csv.gz", packed.toByteArray());
    }
  }

  private Query query(MayflyClient client, int place) throws IOException, InterruptedException {
    Thread.sleep((long) place * apartMs);
    Output totals =
        Dataflow.read("logs/", CLICKS)
            .aggregate(count().as("n"), sum(column("bytes")).as("bytes"))
            .write("csv");
    Submission job =
        Submission.compiled(
            "crowd", List.of(), catalog -> Planner.plan(totals, catalog), Run.freshOutput());
    long start = System.nanoTime();
    JobStatus status = client.await(client.submit(job).id());
    return new Query(status, (double) (System.nanoTime() - start) / 1e9);
  }

  private static long bytesServed(Testbed bed) throws IOException, InterruptedException {
    bed.awaitIdle();
    return bed.local().storageStatistics("storage-1").required("bytesOut").asLong();
  }
}
