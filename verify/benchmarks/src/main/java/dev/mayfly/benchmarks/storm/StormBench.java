package dev.mayfly.benchmarks.storm;

import dev.mayfly.benchmarks.harness.Machine;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Scrape;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.Role;
import dev.mayfly.platform.profile.Profile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Whether a whole fleet that starts at once stays tied to the scheduler, and how soon it works. */
@Command(
    name = "storm",
    description =
        "Every worker starts at once and needs a payload, against a floor with no scheduler.")
public final class StormBench implements Callable<Integer> {
  private static final long BYTES_PER_WORKER = 100L << 20;
  private static final int WORKERS_PER_CORE = 32;
  private static final double SLOW_PERCENT = 2;

  /** At this rate, 4 MB takes longer than the default lease. */
  private static final double SLOW_MBIT = 2.5;

  @Mixin private Options options;

  @Option(
      names = "--workers",
      description = "Default: 1,000 or what the machine holds; with --cluster, its slots.")
  private int workers;

  @Option(
      names = "--starts-at-once",
      description =
          "Processes that the local host starts up at once, for the floor too; 0 is no limit."
              + " Default: the host's own, one a core.")
  private @Nullable Integer startsAtOnce;

  @Option(names = "--payload-bytes", description = "Default: ${DEFAULT-VALUE}.")
  private int payloadBytes = 4 << 20;

  @Option(
      names = "--scenarios",
      split = ",",
      paramLabel = "NAME",
      description =
          "Any of ${COMPLETION-CANDIDATES}. Default: all but losses, which takes two of five"
              + " schedulers and a tenth of the hosts. On other machines, kill too runs only if it"
              + " is named, and both wait for you to cause the fault.")
  private @Nullable List<Scenario> scenarios;

  @Option(
      names = "--task-seconds",
      description = "A task's length under losses. Default: ${DEFAULT-VALUE}.")
  private int taskSeconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report = options.newReport("storm");
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .workers(
                workers > 0 ? workers : Machine.holds(1000, WORKERS_PER_CORE, BYTES_PER_WORKER))
            .javaOptions(Role.SCHEDULER, "-Xmx1g");
    if (scenarios != null && scenarios.contains(Scenario.LOSSES)) {
      spec.schedulers(5).hosts(Losses.HOSTS).roomForLostWorkers();
    }
    if (startsAtOnce != null) {
      spec.hostOption("starts-at-once", startsAtOnce.toString());
      report.figure("processes starting up at once", startsAtOnce);
    }
    try (HostProgram program = options.namesCluster() ? null : new HostProgram();
        Testbed bed =
            Testbed.open(options, program == null ? spec : spec.worker(program.command()))) {
      int tasks = workers > 0 ? workers : bed.client().api().cluster().slots();
      report.figure("real workers", tasks);
      report.figure("payload bytes", payloadBytes);
      report.figure(
          "scheduler heap, MiB",
          (long) Scrape.of(bed.profile()).most("jvm_memory_max_bytes{area=\"heap\"") >> 20);
      Profile original = bed.platform().profile();
      try {
        run(bed, program, tasks, report);
      } finally {
        bed.platform().setProfile(original);
      }
    }
    report.print();
    return 0;
  }

  private void run(Testbed bed, @Nullable HostProgram program, int tasks, Report report)
      throws IOException, InterruptedException {
    List<Scenario> usual =
        Stream.of(Scenario.values())
            .filter(one -> one != Scenario.LOSSES)
            .filter(one -> one != Scenario.KILL || bed.isLocal())
            .toList();
    boolean warmedUp = false;
    for (Scenario scenario : Objects.requireNonNullElse(scenarios, usual)) {
      bed.platform()
          .changeProfile(
              Map.of(
                  "seed",
                  options.seed(),
                  "faults",
                  "0%",
                  "startRate",
                  0,
                  "relay",
                  scenario == Scenario.CUT || (scenario == Scenario.LOSSES && bed.isLocal()),
                  "slowDownloaders",
                  scenario == Scenario.SLOW ? SLOW_PERCENT : 0,
                  "slowDownloaderMbit",
                  SLOW_MBIT));
      Report.progress("%s: storing the payloads of %d tasks", scenario, tasks);
      StormJob job =
          new StormJob(
              bed.client(), tasks, scenario == Scenario.DISTINCT, payloadBytes, options.seed());
      if (scenario == Scenario.LOSSES) {
        new Losses(bed, job, report).run(Duration.ofSeconds(taskSeconds));
        continue;
      }
      if (!warmedUp) {
        // A platform and a store that have not yet compiled their code would raise the first floor.
        Report.progress("Warming up the platform: %s", Floor.measure(bed, job).arrivals());
        warmedUp = true;
      }
      new Storm(bed, scenario, job, report).run(program);
    }
  }
}
