package dev.mayfly.benchmarks.small;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.scheduler.NoOpJob;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Times one-task jobs from a running client, and then every command from its launch. */
@Command(name = "small", description = "One-task jobs, and the time of each command.")
public final class SmallBench implements Callable<Integer> {
  private static final int JOBS = 30;
  private static final int ROWS = 1000;

  @Mixin private Options options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report = options.newReport("small");
    try (Testbed bed = Testbed.open(options, ClusterSpec.builder().workers(4))) {
      String numbers =
          IntStream.rangeClosed(1, ROWS)
              .mapToObj(n -> n + "\n")
              .collect(Collectors.joining("", "n\n", ""));
      bed.client().store().put("small/numbers.csv", numbers.getBytes(US_ASCII));
      report.figure("seconds for the cluster's first job, with a cold worker", oneTaskJob(bed));
      List<Double> seconds = new ArrayList<>();
      for (int i = 0; i < JOBS; i++) {
        // The worker is let go between jobs, as it would be between analysts. Its sandbox is warm.
        bed.awaitIdle();
        seconds.add(oneTaskJob(bed));
      }
      report.atMost(
          "seconds from submit to manifest on a warm sandbox, median",
          0.3,
          Report.percentile(seconds, 0.5));
      report.atMost(
          "seconds from submit to manifest on a warm sandbox, worst",
          0.3,
          Report.percentile(seconds, 1));
      seconds.clear();
      for (int i = 0; i < JOBS; i++) {
        bed.awaitIdle();
        seconds.add(ownCodeJob(bed));
      }
      report.figure("seconds for a job with its own code, median", Report.percentile(seconds, 0.5));
      report.atMost("seconds for a job with its own code, worst", 1, Report.percentile(seconds, 1));
    }
    try (CommandTimes commands = new CommandTimes(options.seed())) {
      commands
          .measure()
          .forEach((command, seconds) -> report.figure("seconds for mayfly " + command, seconds));
    }
    report.print();
    return 0;
  }

  /** Each ends its worker's process, so the next waits for a cold start. */
  private static double ownCodeJob(Testbed bed) throws IOException {
    long start = System.nanoTime();
    NoOpJob.requireDone(bed.client().await(bed.client().submit(NoOpJob.of(1)).id()), 1);
    return (double) (System.nanoTime() - start) / 1e9;
  }

  /** Planning and the reservation are in the time too. */
  private static double oneTaskJob(Testbed bed) throws IOException {
    Output totals =
        Dataflow.read("small/", Schema.parse("n BIGINT"))
            .aggregate(count().as("n"), sum(column("n")).as("total"))
            .write("csv");
    String output = "bench-out/" + System.nanoTime();
    long start = System.nanoTime();
    Submission job =
        Submission.compiled("small", List.of(), catalog -> Planner.plan(totals, catalog), output);
    JobStatus status = bed.client().await(bed.client().submit(job).id());
    double seconds = (double) (System.nanoTime() - start) / 1e9;
    List<String> lines = bed.lines(output);
    if (status.counts().grants() != 1
        || !lines.equals(List.of("n,total", ROWS + "," + ROWS * (ROWS + 1) / 2))) {
      throw new IllegalStateException("WRONG ANSWER: " + lines + " from " + status);
    }
    return seconds;
  }
}
