package dev.mayfly.benchmarks.finish;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.benchmarks.harness.Machine;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.ProgressLines;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Scrape;
import dev.mayfly.benchmarks.harness.Sizes;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.Installation;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What a store makes of a wide scan's end. The workers only wait until then, so a fleet with a
 * tenth of the cores that the scan needs can hold them.
 */
@Command(
    name = "finish",
    description = "Every worker writes its partial result at once, and others read them back.")
public final class FinishBench implements Callable<Integer> {
  private static final long BYTES_PER_WORKER = 250L << 20;

  /** About as many as the mergers of a wide exchange have each. */
  private static final int WRITERS_PER_READER = 6;

  @Mixin private Options options;

  @Option(
      names = "--workers",
      description = "Default: 256 or what the machine holds; with --cluster, its slots.")
  private int workers;

  @Option(names = "--size", converter = Sizes.class, description = "Of each result. Default: 37MB.")
  private long bytes = 37_000_000;

  @Option(names = "--after", description = "From the submit until all write. Default: 20s.")
  private Duration after = Duration.ofSeconds(20);

  @Option(names = "--faults", description = "Default: 5%%.")
  private String faults = "5%";

  @Option(names = "--storage-nodes", description = "MinIO nodes. Default: the bundled store.")
  private int storageNodes = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report = options.newReport("finish");
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .workers(workers > 0 ? workers : Machine.holds(256, 8, BYTES_PER_WORKER))
            .storageNodes(storageNodes)
            .platformOption("relay", "true");
    try (Testbed bed = Testbed.open(options, spec)) {
      run(bed, workers > 0 ? workers : bed.client().api().cluster().slots(), report);
    }
    report.print();
    return 0;
  }

  private void run(Testbed bed, int tasks, Report report) throws IOException, InterruptedException {
    String window = after.toMillis() + "ms";
    bed.platform()
        .changeProfile(Map.of("seed", options.seed(), "faults", faults, "faultWindow", window));
    Scrape before = Scrape.of(bed.profile());
    long atMs = System.currentTimeMillis() + after.toMillis();
    Submission job =
        Submission.of(
            "finish", Installation.find().jar("benchmarks"), plan(tasks, atMs), Run.freshOutput());
    JobStatus status =
        bed.client().await(bed.client().submit(job).id(), new ProgressLines(Duration.ofSeconds(5)));
    if (status.state() != JobState.SUCCEEDED) {
      throw new IOException("the job ended as " + status.state() + ": " + status.failure());
    }
    List<String> expected =
        Parallel.map(
            IntStream.range(0, tasks).boxed().toList(),
            Runtime.getRuntime().availableProcessors(),
            task -> ReadingTask.line(task, out -> WritingTask.write(task, bytes, out)));
    if (!bed.lines(status.output()).stream()
        .sorted()
        .toList()
        .equals(expected.stream().sorted().toList())) {
      throw new IOException("the output of job " + status.id() + " is wrong");
    }
    Scrape metrics = Scrape.of(bed.profile()).since(before);
    double gigabytes = (double) (tasks * bytes) / 1e9;
    double writing = (double) (status.stages().getFirst().endedAt() - atMs) / 1000;
    double reading = (double) (status.stages().getLast().endedAt() - atMs) / 1000 - writing;
    report.atMost("attempts that failed", 0, (double) status.counts().failures());
    report.atMost("roll-backs", 0, (double) status.counts().rollbacks());
    report.figure("workers", tasks);
    report.figure("GB", gigabytes);
    report.figure(
        "leases by ending",
        bed.client().api().attempts(status.id()).stream()
            .collect(
                Collectors.groupingBy(
                    attempt -> String.valueOf(attempt.ending()), Collectors.counting())));
    report.figure("turns to write", (long) metrics.sum("mayfly_store_wait_seconds_count"));
    report.figure(
        "mean seconds waited for them", metrics.sum("mayfly_store_wait_seconds_sum") / tasks);
    report.figure("GB written a second", gigabytes / writing);
    report.figure("GB read a second", gigabytes / reading);
    report.figure("seconds to write", writing);
    report.figure("seconds to read", reading);
  }

  private TaskGraph plan(int tasks, long atMs) {
    List<TaskGraph.Task> readers =
        IntStream.iterate(0, first -> first < tasks, first -> first + WRITERS_PER_READER)
            .mapToObj(
                first -> new TaskGraph.Task(first, Math.min(tasks, first + WRITERS_PER_READER)))
            .toList();
    List<TaskGraph.Task> writers = Collections.nCopies(tasks, new TaskGraph.Task(0, 1));
    return new TaskGraph(
        List.of(
            new TaskGraph.Stage("write", new WritingTask(atMs, bytes), List.of(), writers, 0),
            new TaskGraph.Stage("read", new ReadingTask(), List.of(0), readers, 0)),
        "csv",
        List.of());
  }
}
