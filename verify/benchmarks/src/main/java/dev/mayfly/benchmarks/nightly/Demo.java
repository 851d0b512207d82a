package dev.mayfly.benchmarks.nightly;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.ProgressLines;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A first look: the main job under faults on a temporary cluster, and then night after night. */
@Command(
    name = "demo",
    description = {
      "Starts a cluster, runs the main job under faults, checks it, and stops.",
      "It also keeps that job as a materialized view, for a first night and a next one."
    })
public final class Demo implements Callable<Integer> {
  private static final int WORKERS = 12;
  private static final int TASKS = 30;
  private static final Duration TASK_TIME = Duration.ofSeconds(12);
  private static final Duration LIFETIME = Duration.ofSeconds(8);

  @Mixin private Options options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.doWithoutTls();
    Report report = options.newReport("demo");
    Report.progress("Starting three schedulers, the platform, a host and storage.");
    ClusterSpec.Builder spec =
        ClusterSpec.builder().workers(WORKERS).lifetime(LIFETIME).faults("5%").seed(options.seed());
    try (Testbed bed = Testbed.open(options, spec)) {
      PacedWorkload workload =
          PacedWorkload.generate(bed.client().store(), options.seed(), TASKS, TASK_TIME);
      Report.progress(
          "Joining %,d clicks with billing. Reads are paced so that a task takes about %d s,%n"
              + "a worker lives for %d s, and 5%% of invocations go wrong.",
          workload.data().rows(), TASK_TIME.toSeconds(), LIFETIME.toSeconds());
      Run run = Run.time(bed, workload.submission(), new ProgressLines(Duration.ofSeconds(2)));
      int rows = bed.check(run.status().output(), workload.data().answer());
      JobStatus.Counts counts = run.status().counts();
      report.figure("output", exact(rows));
      report.figure("invocations", bed.platform().meter().invocations());
      report.figure("faults fired", bed.platform().faults().byKind());
      report.figure("hand-offs", counts.handoffs());
      report.figure("resumes from a checkpoint", counts.resumes());
      report.figure("workers lost", counts.lost());
      report.figure("dollars", run.dollars());
      run.addHeadline(report);
      new TwoNights(bed, options.seed()).show(report);
    }
    report.print();
    return 0;
  }

  static String exact(int rows) {
    return "exact: all " + rows + " rows equal a single-machine computation";
  }
}
