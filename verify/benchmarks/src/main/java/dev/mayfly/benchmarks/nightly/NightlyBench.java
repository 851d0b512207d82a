package dev.mayfly.benchmarks.nightly;

import com.sun.management.OperatingSystemMXBean;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.ProgressLines;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.platform.admin.FaultReport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Seconds from submit to manifest under faults, against the ideal. */
@Command(
    name = "nightly",
    description = "The main job in five waves of paced 36 s tasks, under faults.")
public final class NightlyBench implements Callable<Integer> {
  private static final long BYTES_PER_SLOT = 200L << 20;

  @Mixin private Options options;

  @Option(
      names = "--slots",
      description = "Workers at once. Default: 500, or what the machine holds.")
  private int slots = slotsForMachine();

  @Option(names = "--waves", description = "Tasks for each slot. Default: ${DEFAULT-VALUE}.")
  private int waves = 5;

  @Option(names = "--task-time", description = "The mean task. Default: 36s.")
  private Duration taskTime = Duration.ofSeconds(36);

  @Option(names = "--faults", description = "Default: 5%%.")
  private String faults = "5%";

  @Option(names = "--faults-per", description = "invocation (the default) or attempt.")
  private String faultsPer = "invocation";

  @Option(
      names = "--platform-limit",
      description = "Invocations at once, zombies included. Default: as many as the slots.")
  private @Nullable Integer platformLimit;

  @Option(names = "--start-rate", description = "instant (the default) or lambda.")
  private String startRate = "instant";

  @Option(
      names = "--input-seed",
      description = "Reuse the input that an earlier run stored with this seed, or store it.")
  private @Nullable Long inputSeed;

  @Option(names = "--store-only", description = "Stop once the input is stored.")
  private boolean storeOnly;

  private static int slotsForMachine() {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return (int)
        Math.min(
            Math.min(500, 32L * Runtime.getRuntime().availableProcessors()),
            memory / BYTES_PER_SLOT);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report = options.newReport("nightly");
    try (Testbed bed = Testbed.open(options, ClusterSpec.builder().workers(slots))) {
      slots = bed.client().api().cluster().slots();
      Report.progress("Generating %d tasks for %d slots", slots * waves, slots);
      PacedWorkload workload =
          inputSeed == null
              ? PacedWorkload.generate(
                  bed.client().store(), options.seed(), slots * waves, taskTime)
              : PacedWorkload.kept(bed.client().store(), inputSeed, slots * waves, taskTime);
      if (storeOnly) {
        return 0;
      }
      double ideal = workload.workSeconds() / slots;
      Report.progress(
          "%.1f GB, paced at %.0f rows a second; the ideal is %.1f s",
          (double) workload.data().bytes() / 1e9, workload.rowsPerSecond(), ideal);
      bed.platform().changeProfile(profile(ideal));
      if (platformLimit != null) {
        bed.platform().changeProfile(Map.of("workers", platformLimit));
      }
      bed.platform().dropWarm();
      FaultReport before = bed.platform().faults();
      Run run = Run.time(bed, workload.submission(), new ProgressLines(Duration.ofSeconds(10)));
      report.figure("rows checked", bed.check(run.status().output(), workload.data().answer()));
      FaultReport fired = bed.platform().faults();
      Phases phases = new Phases(run.status(), bed.client().api().attempts(run.status().id()));

      report.atMost("time against the ideal", 1.10, run.seconds() / ideal);
      report.atMost(
          "billed time against useful work", 1.10, run.billedSeconds() / workload.workSeconds());
      report.figure("slots", slots);
      report.figure("tasks", workload.tasks());
      report.figure("input bytes (reads are paced, with no catching up)", workload.data().bytes());
      report.figure("faults fired mid-task", fired.midTask() - before.midTask());
      report.figure("faults by kind", fired.byKindSince(before));
      report.figure("leases by ending", phases.endings());
      report.figure("time in leases against useful work", phases.leased() / workload.workSeconds());
      report.figure("seconds to plan and submit", run.secondsToSubmit());
      report.figure(
          "seconds until the last planned task started", phases.queueEmpty(workload.tasks()));
      run.addTimes(bed, report, ideal, "its tasks' paced work over all slots");
      report.figure("counts", run.status().counts());
      report.figure("storage reads", run.status().cost().storageReads());
      report.figure("storage writes", run.status().cost().storageWrites());
      report.figure("dollars", run.dollars());
      report.figure("ideal seconds", ideal);
      run.addHeadline(report);
    }
    report.print();
    return 0;
  }

  private Map<String, Object> profile(double idealSeconds) {
    long windowMs =
        faultsPer.equals("attempt") ? taskTime.toMillis() : (long) (idealSeconds * 1000);
    return Map.of(
        "seed",
        options.seed(),
        "faults",
        faults,
        "faultsPer",
        faultsPer,
        "faultWindow",
        windowMs + "ms",
        "coldStart",
        "100ms-500ms",
        "startRate",
        startRate.equals("lambda") ? dev.mayfly.platform.profile.Profile.LAMBDA_START_RATE : 0);
  }
}
