package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How much the scheduler has in reserve. Each part starts a cluster of its own. */
@Command(
    name = "scheduler",
    description = "Three schedulers at ten times the big job, mostly with simulated workers.")
public final class SchedulerBench implements Callable<Integer> {
  enum Part {
    CAPACITY,
    LOSSES,
    LAUNCH,
    CROWD,
    DEATHS,
    SCALING,
    HISTORY,
    SHUFFLE,
    REAL
  }

  /** The goal for losses is stated for this many. */
  private static final int LOSSES_WORKERS = 10_000;

  @Mixin private Options options;

  @Option(
      names = "--workers",
      description = "Simulated workers. Default: 30,000, or what descriptors and cores allow.")
  private int workers = Capacity.workersForMachine();

  @Option(names = "--tasks", description = "The largest job. Default: ${DEFAULT-VALUE}.")
  private int tasks = 150_000;

  @Option(names = "--past-jobs", description = "The longest history. Default: ${DEFAULT-VALUE}.")
  private int pastJobs = 2000;

  @Option(names = "--shuffle-tb", description = "The largest shuffle. Default: ${DEFAULT-VALUE}.")
  private int shuffleTb = 400;

  @Option(names = "--segments", description = "In each of its bundles. Default: ${DEFAULT-VALUE}.")
  private int segmentsEach = 10;

  @Option(
      names = "--parts",
      split = ",",
      paramLabel = "NAME",
      description =
          "Default: capacity, losses, launch, crowd, deaths, scaling, history, shuffle and real.")
  private List<Part> parts = List.of(Part.values());

  @Option(
      names = "--jvm",
      paramLabel = "OPTION",
      description = "An option for the schedulers' JVMs in the part crowd. It may be repeated.")
  private List<String> jvm = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (options.namesCluster()) {
      throw new IllegalArgumentException(
          "this benchmark stands in for the platform, so it cannot use --cluster");
    }
    if (workers < 1 || tasks < 100 || pastJobs < 200 || shuffleTb < 1 || segmentsEach < 1) {
      throw new IllegalArgumentException(
          "it needs at least 1 worker, 100 tasks, 200 past jobs, 1 TB and 1 segment");
    }
    Report report = options.newReport("scheduler");
    for (Part part : parts) {
      switch (part) {
        case CAPACITY -> Capacity.measure(options, workers, tasks, report);
        case LOSSES -> PeakLosses.measure(options, Math.min(workers, LOSSES_WORKERS), report);
        case LAUNCH -> Launch.measure(options, report);
        case CROWD -> Crowd.measure(options, workers, jvm, report);
        case DEATHS -> Deaths.measure(options, Math.min(workers, LOSSES_WORKERS), report);
        case SCALING -> Scaling.measure(options, tasks, report);
        case HISTORY -> History.measure(options, pastJobs, report);
        case SHUFFLE -> LargeShuffle.measure(options, shuffleTb, segmentsEach, report);
        case REAL -> RealWorkers.measure(options, report);
      }
    }
    report.print();
    return 0;
  }
}
