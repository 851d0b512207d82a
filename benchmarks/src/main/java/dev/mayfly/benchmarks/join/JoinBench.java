package dev.mayfly.benchmarks.join;

import dev.mayfly.benchmarks.data.Dataset;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.cluster.ClusterSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Joins 40 million clicks with a million accounts, first with no workers and then with warm ones.
 */
@Command(
    name = "join",
    description = "The main job on 3 GB, unpaced, from no workers and on warm ones.")
public final class JoinBench implements Callable<Integer> {
  private static final int ACCOUNTS = 1_000_000;
  private static final int FILES = 200;
  private static final int ROWS_PER_FILE = 200_000;

  @Mixin private Options options;

  @Option(names = "--scale", description = "Of 200 files, 3 GB in all. Default: 1.")
  private double scale = 1;

  @Option(names = "--workers", description = "Default: one a core, and at most 16.")
  private int workers = Math.min(16, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--rounds",
      description = "Warm runs after the cold one. Default: ${DEFAULT-VALUE}.")
  private int rounds = 3;

  @Option(names = "--lifetime", description = "Default: 10m.")
  private Duration lifetime = Duration.ofMinutes(10);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report = options.newReport("join");
    try (Testbed bed =
        Testbed.open(options, ClusterSpec.builder().workers(workers).lifetime(lifetime).build())) {
      int[] rows = new int[(int) Math.max(1, Math.round(FILES * scale))];
      Arrays.fill(rows, ROWS_PER_FILE);
      Report.progress("Generating %d files", rows.length);
      Dataset data = Dataset.generate(bed.client().store(), options.seed(), ACCOUNTS, rows);
      bed.platform().dropWarm();
      List<Run> runs = new ArrayList<>();
      for (int round = 0; round <= rounds; round++) {
        Run run =
            Run.time(
                bed, Run.example("NightlyJob", List.of(data.clicks(), data.billing())), _ -> {});
        int checked = bed.check(run.status().output(), data.answer());
        Report.progress(
            "%s: %.2f s, %d rows exact",
            round == 0 ? "from no workers" : "warm", run.seconds(), checked);
        runs.add(run);
      }
      Run cold = runs.getFirst();
      List<Run> warm =
          runs.stream()
              .skip(rounds == 0 ? 0 : 1)
              .sorted(Comparator.comparingDouble(Run::seconds))
              .toList();
      Run median = warm.get(warm.size() / 2);
      if (scale == 1 && workers == 16) {
        report.atMost("seconds on warm workers (half of Spark's 7)", 3.5, median.seconds());
        report.atMost("seconds from no workers (half of Dask's 13)", 6.5, cold.seconds());
      }
      report.figure("workers", workers);
      report.figure("input bytes", data.bytes());
      report.figure("seconds from no workers", cold.seconds());
      report.figure("seconds on warm workers, worst", warm.getLast().seconds());
      median.addHeadline(report);
    }
    report.print();
    return 0;
  }
}
