package dev.mayfly.benchmarks.night;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.night.BurstPlan.Job;
import dev.mayfly.benchmarks.recovery.StopwatchJob;
import dev.mayfly.benchmarks.scheduler.NoOpJob;
import dev.mayfly.benchmarks.scheduler.SimulatedCluster;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.NodeStatus;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Ten times the night at once: what small jobs wait, and what the burst and its faults waste. */
@Command(
    name = "burst",
    sortOptions = false,
    description = "4,000 jobs from 2,000 analysts, on real schedulers and simulated workers.")
public final class BurstBench implements Callable<Integer> {
  private static final int CHECKS_AT_ONCE = 12;
  private static final Duration PROGRESS = Duration.ofSeconds(2);

  @Option(names = "--jobs", description = "Two for each analyst. Default: ${DEFAULT-VALUE}.")
  private int jobs = 4000;

  @Option(names = "--slots", description = "Default: ${DEFAULT-VALUE}.")
  private int slots = 3000;

  @Option(names = "--window", description = "The time in which all jobs arrive. Default: 10s.")
  private Duration window = Duration.ofSeconds(10);

  @Option(names = "--schedulers", description = "Three or five. Default: ${DEFAULT-VALUE}.")
  private int schedulers = 3;

  @Option(
      names = "--lose",
      description = "How many leaders are killed for good, one after another.")
  private int lose;

  @Option(
      names = "--upgrade-to",
      paramLabel = "DIR",
      description =
          "Before any loss, upgrade the cluster to this installation, such as scripts/next-release"
              + " makes. That needs a window of some minutes.")
  private @Nullable Path nextRelease;

  @Option(names = "--storage-outage", description = "For how long the store then stands still.")
  private Duration outage = Duration.ZERO;

  @Option(
      names = "--warm-ups",
      description = "Jobs that run first, if workers are simulated. Default: ${DEFAULT-VALUE}.")
  private int warmUps = 1000;

  @Option(
      names = "--real",
      description =
          "Use real workers. Every job then has its own code, whose tasks sleep. Try --jobs 60"
              + " --slots 32.")
  private boolean real;

  @Mixin private Options options;

  /**
   * A job that succeeded. It was due at {@code dueAtMs}, and is timed from then until its client
   * knew.
   */
  private record Done(Job job, JobStatus status, long dueAtMs, double seconds) {
    double endSeconds() {
      return job.atSeconds() + seconds;
    }

    JobStatus.Stage stage() {
      return status.stages().getFirst();
    }

    boolean runsAt(double time) {
      return job.atSeconds() < time && time < endSeconds();
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    options.requireTemporaryCluster();
    if (jobs < 20 || lose < 0 || lose > schedulers / 2) {
      throw new IllegalArgumentException(
          "it needs at least 20 jobs, and most of the schedulers must live");
    }
    BurstPlan plan = BurstPlan.of(options.seed(), jobs, window);
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .schedulers(schedulers)
            .gateways(0)
            .schedulerOption("max-jobs", "10000")
            .workers(slots)
            .roomForLostWorkers();
    Report report = options.newReport("burst");
    report.figure("workers", real ? "real" : "simulated");
    if (real) {
      try (Testbed bed = Testbed.open(options, spec)) {
        List<Done> all = run(bed, plan, Installation.find().jar("benchmarks"), report);
        var _ =
            Parallel.map(
                all,
                CHECKS_AT_ONCE,
                each -> StopwatchJob.check(each.job().tasks(), bed.lines(each.status().output())));
      }
    } else {
      try (SimulatedCluster cluster = SimulatedCluster.likeLambda(options, spec)) {
        cluster.pace(StopwatchJob.STEP);
        for (Done each : run(cluster.bed(), plan, null, report)) {
          cluster.check(each.status().id(), each.job().tasks().size());
        }
        cluster.reportStrain("in the burst", report);
      }
    }
    report.print();
    return 0;
  }

  private List<Done> run(Testbed bed, BurstPlan plan, @Nullable Path jar, Report report)
      throws IOException, InterruptedException, ExecutionException {
    List<Done> all = new ArrayList<>();
    try (Analysts users = new Analysts(bed.local(), plan.analysts())) {
      if (!real) {
        warmUp(users, plan);
      }
      Map<String, Double> before = processorSeconds(bed);
      long startMs = System.currentTimeMillis();
      Future<Boolean> faults = begin(() -> strike(bed, plan.idealSeconds(slots)));
      List<Future<Done>> running =
          plan.jobs().stream()
              .map(job -> begin(() -> run(users.client(job.analyst()), job, jar, startMs)))
              .toList();
      while (!running.stream().allMatch(Future::isDone)) {
        Thread.sleep(PROGRESS);
        ClusterStatus now = bed.client().api().cluster();
        Report.progress(
            "%4d s  %d jobs unfinished, %d slots busy, %d tasks waiting",
            (System.currentTimeMillis() - startMs) / 1000,
            now.activeJobs(),
            now.busy(),
            now.queuedTasks());
      }
      if (!faults.isDone() || !faults.get()) {
        throw new IOException("the burst ended before all its faults had struck");
      }
      for (Future<Done> each : running) {
        all.add(each.get());
      }
      Map<String, Double> used = processorSeconds(bed);
      used.replaceAll((name, seconds) -> Math.rint(seconds - before.getOrDefault(name, 0.0)));
      report.figure("processor seconds", used);
      report.figure("refusals for load", users.refusals());
    }
    requirePublishedOnce(bed, all);
    addFigures(report, plan, all);
    return all;
  }

  /** A cluster has been up for long before a night, so its compilers have done their work. */
  private void warmUp(Analysts users, BurstPlan plan) throws IOException {
    Job job = new Job(0, Duration.ZERO, StopwatchJob.tasks(8, StopwatchJob.STEP));
    var _ =
        Parallel.map(
            IntStream.range(0, warmUps).boxed().toList(),
            CHECKS_AT_ONCE * 4,
            each ->
                run(users.client(each % plan.analysts()), job, null, System.currentTimeMillis()));
  }

  private static Map<String, Double> processorSeconds(Testbed bed) throws IOException {
    Map<String, Double> seconds =
        new TreeMap<>(Map.of("this benchmark", secondsOf(ProcessHandle.current())));
    for (NodeStatus node : bed.local().nodes()) {
      Optional.ofNullable(node.pid())
          .flatMap(ProcessHandle::of)
          .ifPresent(process -> seconds.put(node.name(), secondsOf(process)));
    }
    return seconds;
  }

  private static double secondsOf(ProcessHandle process) {
    return (double) process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000;
  }

  private static Done run(MayflyClient client, Job job, @Nullable Path jar, long startMs)
      throws IOException, InterruptedException {
    long dueAtMs = startMs + job.at().toMillis();
    Thread.sleep(Math.max(0, dueAtMs - System.currentTimeMillis()));
    Submission submission =
        Submission.of("burst", jar, StopwatchJob.graph(job.tasks(), false), Run.freshOutput());
    JobStatus status =
        NoOpJob.requireDone(client.await(client.submit(submission).id()), job.tasks().size());
    return new Done(job, status, dueAtMs, (double) (System.currentTimeMillis() - dueAtMs) / 1000);
  }

  private static <T> Future<T> begin(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }

  /** Spreads the faults evenly over the ideal time. */
  private boolean strike(Testbed bed, double idealSeconds)
      throws IOException, InterruptedException {
    long gapMs = (long) (1000 * idealSeconds / (lose + 2));
    if (nextRelease != null) {
      upgrade(bed, nextRelease);
    }
    for (int lost = 0; lost < lose; lost++) {
      Thread.sleep(gapMs);
      String leader = bed.local().leader();
      bed.local().kill(leader);
      Report.progress("Killed the leader, %s", leader);
    }
    if (outage.isPositive()) {
      Thread.sleep(gapMs);
      bed.local().pause("storage-1");
      Report.progress("The store stands still");
      Thread.sleep(outage);
      bed.local().resume("storage-1");
    }
    return true;
  }

  private static void upgrade(Testbed bed, Path release) throws IOException, InterruptedException {
    Process command =
        new ProcessBuilder("" + release.resolve("mayfly"), "upgrade", "--cluster=" + bed.folder())
            .redirectErrorStream(true)
            .start();
    command.inputReader().lines().forEach(line -> Report.progress("Upgrade: %s", line));
    if (command.waitFor() != 0) {
      throw new IOException("the upgrade failed");
    }
  }

  private static void requirePublishedOnce(Testbed bed, List<Done> all) throws IOException {
    long fromMs = all.getFirst().dueAtMs();
    long started =
        bed.client().api().jobs().stream().filter(job -> job.submittedAt() >= fromMs).count();
    if (started != all.size()) {
      throw new IOException(all.size() + " submits started " + started + " jobs");
    }
    var _ =
        Parallel.map(
            all,
            CHECKS_AT_ONCE,
            each -> {
              var manifest = bed.client().newest(each.status().output());
              if (manifest.version() != 1 || !manifest.job().equals(each.status().id())) {
                throw new IOException("job " + each.status().id() + " is not what its path holds");
              }
              return true;
            });
  }

  private void addFigures(Report report, BurstPlan plan, List<Done> all) {
    Map<Integer, List<Done>> byAnalyst =
        all.stream().collect(Collectors.groupingBy(each -> each.job().analyst()));
    List<Done> lone =
        byAnalyst.values().stream()
            .flatMap(
                own ->
                    own.stream()
                        .filter(
                            each ->
                                each.job().small()
                                    && own.stream()
                                        .noneMatch(other -> other.runsAt(each.job().atSeconds()))))
            .toList();
    double seconds = all.stream().mapToDouble(Done::endSeconds).max().orElseThrow();
    report.atMost(
        "seconds for a job of 0.2 s whose analyst has no other, p95", 2, p95(lone, Done::seconds));
    report.atMost(
        "the burst against its ideal",
        real || lose > 0 || nextRelease != null || outage.isPositive() ? 1.3 : 1.15,
        seconds / plan.idealSeconds(slots));
    report.figure("such jobs", lone.size());
    report.figure(
        "their median, s", Report.percentile(lone.stream().map(Done::seconds).toList(), 0.5));
    report.figure(
        "their ms until the submit, p95",
        p95(lone, each -> (double) (each.status().submittedAt() - each.dueAtMs())));
    report.figure(
        "their ms in the queue, p95",
        p95(lone, each -> (double) (each.stage().startedAt() - each.status().submittedAt())));
    report.figure(
        "their ms to publish, p95",
        p95(lone, each -> (double) (each.status().endedAt() - each.stage().endedAt())));
    report.figure("tasks", plan.tasks());
    report.figure("grants", sum(all, JobStatus.Counts::grants));
    report.figure("yields", sum(all, JobStatus.Counts::yields));
    report.figure("lost leases", sum(all, JobStatus.Counts::lost));
    report.figure(
        "invocations", all.stream().mapToLong(each -> each.status().cost().invocations()).sum());
    report.figure(
        "time in leases against useful work",
        all.stream().mapToDouble(each -> each.stage().cost().workerSeconds()).sum()
            / plan.workSeconds());
    report.figure("ideal seconds", plan.idealSeconds(slots));
    report.figure("seconds to the last manifest", seconds);
  }

  private static long sum(List<Done> all, ToLongFunction<JobStatus.Counts> count) {
    return all.stream().map(each -> each.status().counts()).mapToLong(count).sum();
  }

  private static double p95(List<Done> jobs, ToDoubleFunction<Done> figure) {
    return Report.percentile(jobs.stream().map(figure::applyAsDouble).toList(), 0.95);
  }
}
