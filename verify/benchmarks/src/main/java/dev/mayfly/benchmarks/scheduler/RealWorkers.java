package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Scrape;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.cluster.ClusterSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Tasks that do nothing on a few warm worker processes, which is how other engines are compared.
 */
final class RealWorkers {
  private static final int WORKERS = 16;
  private static final int TASKS = 15_000;
  private static final int WARM_UPS = 3;
  private static final int RUNS = 5;

  /** The best that Ray 2.54 did on 16 cores, with nothing durable. */
  private static final double RAY = 9200;

  private RealWorkers() {}

  static void measure(Options options, Report report) throws IOException, InterruptedException {
    List<Double> rates = new ArrayList<>();
    try (Testbed bed = Testbed.open(options, ClusterSpec.builder().workers(WORKERS))) {
      for (int run = 0; run < WARM_UPS + RUNS; run++) {
        Scrape before = Scrape.of(bed.profile());
        Run job = Run.time(bed, NoOpJob.of(TASKS), _ -> {});
        NoOpJob.requireDone(job.status(), TASKS);
        rates.add(Math.rint(TASKS / job.seconds()));
        Scrape load = Scrape.of(bed.profile()).since(before);
        double entries = load.sum("mayfly_log_append_seconds_count");
        Report.progress(
            "%d tasks on %d real workers: %.2f s, in %.0f log entries of %.2f ms",
            TASKS,
            WORKERS,
            job.seconds(),
            entries,
            1000 * load.sum("mayfly_log_append_seconds_sum") / entries);
      }
    }
    List<Double> warm = rates.subList(WARM_UPS, rates.size());
    report.atLeast(
        "durable no-op tasks a second on 16 real workers, median",
        RAY,
        Report.percentile(warm, 0.5));
    report.figure("no-op tasks a second while warming up", rates.subList(0, WARM_UPS));
    report.figure("no-op tasks a second", warm);
  }
}
