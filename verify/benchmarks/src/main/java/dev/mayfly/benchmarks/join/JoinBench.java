package dev.mayfly.benchmarks.join;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.benchmarks.data.Answer;
import dev.mayfly.benchmarks.data.Dataset;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.join.Query.Api;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
  private static final Tuning ONE_TASK = new Tuning(1L << 50, 0);

  private enum Format {
    CSV,
    PARQUET
  }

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

  @Option(
      names = "--api",
      split = ",",
      defaultValue = "java",
      description = "java (the default), sql, or both.")
  private List<Api> apis;

  @Option(
      names = "--format",
      split = ",",
      defaultValue = "csv",
      description = "Of the input: csv (the default), parquet, or both.")
  private List<Format> formats;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "Read DIR/csv (with no headers) and DIR/parquet, each with clicks/ and billing/, instead"
              + " of generating them.")
  private @Nullable Path local;

  @Option(
      names = "--launch",
      description = "Also time 'mayfly submit' or 'mayfly sql' from its launch, with no workers.")
  private boolean launch;

  @Option(names = "--passes", description = "Read each file of clicks this many times. Default: 1.")
  private int passes = 1;

  @Option(names = "--one-task", description = "Read all the clicks in one task, on one worker.")
  private boolean oneTask;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (launch && (oneTask || passes != 1)) {
      throw new IllegalArgumentException("--launch goes with neither --one-task nor --passes");
    }
    Report report = options.newReport("join");
    workers = oneTask ? 1 : workers;
    try (Testbed bed =
        Testbed.open(options, ClusterSpec.builder().workers(workers).lifetime(lifetime))) {
      Dataset data = dataset(bed);
      data.answer().multiply(passes);
      report.figure("workers", workers);
      report.figure("input bytes", data.bytes() * passes);
      for (Format format : formats) {
        Tables tables = tables(bed, data, format);
        for (Api api : apis) {
          Query query = new Query(api, tables, oneTask ? ONE_TASK : Tuning.AUTOMATIC, passes);
          String label =
              formats.size() * apis.size() == 1
                  ? ""
                  : (api + ", " + format + ": ").toLowerCase(Locale.ROOT);
          Rounds measured = Rounds.run(bed, query, data.answer(), rounds);
          if (oneTask) {
            report.atMost(label + "the worker's peak resident MiB", 2048, peakWorkerMebibytes(bed));
          }
          if (launch) {
            report.figure(label + "seconds from launch", timeLaunch(bed, query, data.answer()));
          }
          describe(measured, data, label, report);
        }
      }
    }
    report.print();
    return 0;
  }

  private Dataset dataset(Testbed bed) throws IOException {
    if (local != null) {
      return Dataset.upload(bed.client().store(), local.resolve("csv"));
    }
    int[] rows = new int[(int) Math.max(1, Math.round(FILES * scale))];
    Arrays.fill(rows, ROWS_PER_FILE);
    Report.progress("Generating %d files", rows.length);
    return Dataset.generate(bed.client().store(), options.seed(), ACCOUNTS, rows);
  }

  private Tables tables(Testbed bed, Dataset data, Format format)
      throws IOException, InterruptedException {
    return switch (format) {
      case CSV -> new Tables(data.clicks(), data.billing(), local != null);
      case PARQUET ->
          local == null
              ? Tables.convertToParquet(bed, data)
              : Tables.uploadParquet(bed, local.resolve("parquet"));
    };
  }

  private void describe(Rounds measured, Dataset data, String label, Report report) {
    Run median = measured.median();
    if (data.rows() * passes == (long) FILES * ROWS_PER_FILE && workers == 16) {
      report.atMost(label + "seconds on warm workers (half of Spark's 7)", 3.5, median.seconds());
      report.atMost(
          label + "seconds from no workers (half of Dask's 13)", 6.5, measured.cold().seconds());
    }
    report.figure(label + "counts", median.status().counts());
    report.figure(label + "seconds from no workers", measured.cold().seconds());
    report.figure(label + "seconds on warm workers, worst", measured.warm().getLast().seconds());
    median.addHeadline(report, label);
  }

  private static double timeLaunch(Testbed bed, Query query, Answer answer)
      throws IOException, InterruptedException {
    bed.platform().dropWarm();
    String output = Run.freshOutput();
    double seconds = query.launch(bed.local().folder(), output);
    Report.progress("from launch: %.2f s, %d rows exact", seconds, bed.check(output, answer));
    bed.awaitIdle();
    return seconds;
  }

  /** By the kernel's high-water mark, among the workers that are still warm. */
  private static double peakWorkerMebibytes(Testbed bed) throws IOException {
    long kibibytes = 0;
    for (NodeStatus node : bed.local().nodes()) {
      if (node.role().equals("host") && node.pid() != null) {
        for (ProcessHandle worker :
            ProcessHandle.of(node.pid()).orElseThrow().descendants().toList()) {
          for (String line : Files.readAllLines(Path.of("/proc/" + worker.pid() + "/status"))) {
            if (line.startsWith("VmHWM:")) {
              kibibytes = Math.max(kibibytes, Long.parseLong(line.replaceAll("\\D", "")));
            }
          }
        }
      }
    }
    if (kibibytes == 0) {
      throw new IOException("the worker had ended before its memory could be read");
    }
    return (double) kibibytes / 1024;
  }
}
