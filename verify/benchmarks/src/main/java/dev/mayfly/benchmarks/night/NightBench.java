package dev.mayfly.benchmarks.night;

import dev.mayfly.benchmarks.harness.Machine;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.night.Analysts.Finished;
import dev.mayfly.benchmarks.night.NightPlan.Arrival;
import dev.mayfly.benchmarks.night.NightPlan.Size;
import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.http.Durations;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.platform.admin.FaultReport;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.protocol.ManifestKey;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Fair shares, small jobs' times and slot use over a night, with every answer checked. */
@Command(
    name = "night",
    description = "400 paced jobs from 200 analysts, with a burst, faults and a leader crash.")
public final class NightBench implements Callable<Integer> {
  private static final int LEAST_SLOTS = 20;
  private static final Duration LEADER_DOWN = Duration.ofSeconds(5);
  private static final Duration IDLE_WATCH = Duration.ofSeconds(5);

  /** Small jobs have up to five tasks, so at most half of the slots are used on the idle run. */
  private static final int SLOTS_PER_IDLE_JOB = 10;

  private static final int CHECKS_AT_ONCE = 8;

  @Mixin private Options options;

  @Option(
      names = "--slots",
      description =
          "Workers at once, and analysts; there are twice as many jobs. Default: 200, or what the"
              + " machine holds.")
  private int slots = Math.max(LEAST_SLOTS, Machine.holds(200, 32, 200L << 20));

  @Option(names = "--minutes", description = "The night's length. Default: ${DEFAULT-VALUE}.")
  private int minutes = 10;

  @Option(names = "--faults", description = "Default: 5%%.")
  private String faults = "5%";

  @Option(
      names = "--crash-at",
      description = "When the leader is killed. Default: halfway. The burst is from 15s to 20s.")
  private @Nullable Duration crashAt;

  @Option(
      names = "--long-calls",
      description = "Each task of a medium or big job is one call, in which it can't save.")
  private boolean longCalls;

  @Option(
      names = "--scheduler",
      paramLabel = "NAME=VALUE",
      description = "An option for the schedulers, such as head-start=0s.")
  private Map<String, String> schedulerOptions = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.requireTemporaryCluster();
    if (slots < LEAST_SLOTS || minutes < 2) {
      throw new IllegalArgumentException("a night needs " + LEAST_SLOTS + " slots and 2 minutes");
    }
    Report report = options.newReport("night");
    NightPlan plan = new NightPlan(options.seed(), slots, Duration.ofMinutes(minutes), longCalls);
    try (Testbed bed = Testbed.open(options, spec(plan));
        Analysts analysts = new Analysts(bed.local(), plan.analysts())) {
      List<Finished> idle = timeSmallJobs(plan, analysts);
      Meter before = bed.awaitIdle();
      bed.platform()
          .changeProfile(Map.of("faults", faults, "faultWindow", minutes * 60 * 4 / 5 + "s"));
      SlotWatch watch = new SlotWatch(bed.client().api());
      long start = System.nanoTime();
      List<Finished> night = runNight(plan, bed, analysts, watch);
      double seconds = (double) (System.nanoTime() - start) / 1e9;
      Meter after = bed.awaitIdle();

      Report.progress("Checking every answer");
      check(bed, idle);
      check(bed, night);
      Thread.sleep(IDLE_WATCH);
      SmallJobs small = new SmallJobs(idle, night);
      small.explainSlowest(bed.client().api());
      small.addTo(report);
      addSharing(report, watch, night);
      report.atLeast("submits refused, then retried", 1, analysts.refusals());
      report.atMost(
          "seconds billed once idle",
          0,
          bed.platform().meter().billedSeconds() - after.billedSeconds());
      addWorkload(report, night, bed.platform().faults());
      report.figure("seconds to the last manifest", seconds);
      report.figure("billed seconds", after.billedSeconds() - before.billedSeconds());
    }
    report.print();
    return 0;
  }

  private ClusterSpec.Builder spec(NightPlan plan) {
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .workers(slots)
            .seed(options.seed())
            .platformOption("cold-start", "100ms-500ms")
            .platformOption("relay", "true")
            .schedulerOption("max-jobs-per-analyst", Integer.toString(plan.busyJobs() * 3 / 4));
    schedulerOptions.forEach(spec::schedulerOption);
    return spec;
  }

  /** Workers are warm for nearly all of them, which is the hardest time to be compared with. */
  private List<Finished> timeSmallJobs(NightPlan plan, Analysts analysts) throws IOException {
    List<Arrival> small =
        plan.arrivals().stream().filter(arrival -> arrival.size() == Size.SMALL).toList();
    int atOnce = slots / SLOTS_PER_IDLE_JOB;
    Report.progress("Timing %d small jobs on the idle cluster, after a warm-up", small.size());
    Parallel.map(small.subList(0, 2 * atOnce), 2 * atOnce, analysts::run);
    return Parallel.map(small, atOnce, analysts::run);
  }

  private List<Finished> runNight(NightPlan plan, Testbed bed, Analysts analysts, SlotWatch watch)
      throws IOException, InterruptedException {
    Report.progress("The night begins: %d jobs on %d slots", plan.arrivals().size(), slots);
    long start = System.nanoTime();
    Parallel.Work<Arrival, Finished> onTime =
        arrival -> {
          Thread.sleep(arrival.at().minusNanos(System.nanoTime() - start));
          return analysts.run(arrival);
        };
    FutureTask<List<Finished>> jobs =
        new FutureTask<>(() -> Parallel.map(plan.arrivals(), plan.arrivals().size(), onTime));
    FutureTask<String> crash = new FutureTask<>(() -> crashLeader(bed));
    Thread.startVirtualThread(jobs);
    Thread.startVirtualThread(crash);
    try {
      watch.watchUntil(jobs::isDone);
      List<Finished> finished = jobs.get();
      if (!crash.isDone()) {
        throw new IOException("the night ended before the leader's crash was over");
      }
      crash.get();
      return finished;
    } catch (ExecutionException e) {
      throw Parallel.rethrown(e);
    } finally {
      jobs.cancel(true);
      crash.cancel(true);
    }
  }

  private String crashLeader(Testbed bed) throws IOException, InterruptedException {
    Thread.sleep(crashAt == null ? Duration.ofMinutes(minutes).dividedBy(2) : crashAt);
    String leader = bed.local().leader();
    bed.local().kill(leader);
    Report.progress("Killed the leader, %s, for %s", leader, Durations.format(LEADER_DOWN));
    Thread.sleep(LEADER_DOWN);
    bed.local().start(leader);
    return leader;
  }

  private static void check(Testbed bed, List<Finished> jobs) throws IOException {
    Manifests manifests = new Manifests(bed.client().store());
    Parallel.map(
        jobs,
        CHECKS_AT_ONCE,
        job -> {
          List<ManifestKey> versions = manifests.versions(job.status().output());
          if (versions.size() != 1 || !versions.getFirst().job().equals(job.status().id())) {
            throw new IOException("job " + job.status().id() + " published " + versions);
          }
          job.arrival().job().check(bed.lines(job.status().output()));
          return job;
        });
  }

  private void addSharing(Report report, SlotWatch watch, List<Finished> night) {
    Map<String, Double> shares = watch.shares();
    report.atLeast("slots busy while work waits", 0.9, watch.busyShare());
    report.atMost("largest share against an even one", 1.25, Report.percentile(shares.values(), 1));
    report.atLeast(
        "smallest share against an even one", 0.75, Report.percentile(shares.values(), 0));
    if (!longCalls) {
      report.atLeast(
          "slots that big jobs gave back at a checkpoint",
          1,
          (double)
              night.stream()
                  .filter(job -> job.arrival().size() == Size.BIG)
                  .mapToLong(job -> job.status().counts().yields())
                  .sum());
    }
    report.figure("seconds with work waiting", watch.waitingSeconds());
    report.figure("analysts whose share was judged", shares.size());
    report.figure(
        "share of the analyst with many jobs",
        shares.getOrDefault(Analysts.name(NightPlan.BUSY_ANALYST), 0.0));
    report.figure("yields", night.stream().mapToLong(job -> job.status().counts().yields()).sum());
  }

  private void addWorkload(Report report, List<Finished> night, FaultReport fired) {
    report.figure("slots", slots);
    report.figure("jobs published once, with the right answer", night.size());
    for (Size size : Size.values()) {
      List<Finished> jobs = night.stream().filter(job -> job.arrival().size() == size).toList();
      report.figure(
          size.name().toLowerCase(Locale.ROOT) + " jobs, in all",
          String.format(
              Locale.ROOT,
              "%d jobs, %d tasks, %.0f s of paced work, median time %.1f s",
              jobs.size(),
              jobs.stream().mapToInt(job -> job.arrival().job().tasks()).sum(),
              jobs.stream().mapToDouble(job -> job.arrival().job().workSeconds()).sum(),
              Report.percentile(jobs.stream().map(Finished::seconds).toList(), 0.5)));
    }
    report.figure("faults fired mid-task", fired.midTask());
    report.figure("faults by kind", fired.byKind());
    report.figure(
        "load average", ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
  }
}
