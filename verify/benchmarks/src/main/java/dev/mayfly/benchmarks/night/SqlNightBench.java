package dev.mayfly.benchmarks.night;

import dev.mayfly.benchmarks.front.FrontedBed;
import dev.mayfly.benchmarks.front.Fronts;
import dev.mayfly.benchmarks.front.Throttle;
import dev.mayfly.benchmarks.front.Traffic;
import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.harness.Machine;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Sizes;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.night.SqlNight.Job;
import dev.mayfly.benchmarks.night.SqlNight.Size;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a busy night costs in waiting, bytes and dollars, against the same jobs one at a time. */
@Command(
    name = "sql-night",
    sortOptions = false,
    description =
        "400 queries on real bytes from 200 analysts, with a burst and the leader's death during"
            + " the nightly job.")
public final class SqlNightBench implements Callable<Integer> {
  /** A small job is left out of the stricter goal if it came this near to the leader's death. */
  private static final Duration NEAR_THE_CRASH = Duration.ofSeconds(5);

  private static final int CHECKS_AT_ONCE = 12;

  private static final String ATTEMPT_COLUMNS =
      "round,job,size,burst,work_s,due_ms,took_s,reserved,submitted,ended,"
          + "stage,task,worker,granted,left,ending";

  @Option(names = "--slots", description = "Default: one a core, and at most 32.")
  private int slots = Machine.holds(32, 1, 2L << 30);

  @Option(
      names = "--analysts",
      description = "There are twice as many jobs. Default: ${DEFAULT-VALUE}.")
  private int analysts = 200;

  @Option(
      names = "--share",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description = "Of the nightly job, for each slot. All jobs scale with it. Default: 13.3GB.")
  private long share = 13_333_000_000L;

  @Option(names = "--faults", description = "Default: 5%%.")
  private String faults = "5%";

  @Option(names = "--no-crash", description = "Let the leader live.")
  private boolean noCrash;

  @Option(names = "--own-code", description = "Every job has a step in Java, and so a JAR.")
  private boolean ownCode;

  @Option(
      names = "--burst-only",
      description = "Run no job alone, and cancel the night once its burst has ended.")
  private boolean burstOnly;

  @Option(
      names = "--cold-start",
      paramLabel = "RANGE",
      description = "Of the platform, such as 100ms-4s. Default: the profile's.")
  private @Nullable String coldStart;

  @Option(
      names = "--attempts",
      paramLabel = "FILE",
      description = "Write every attempt of both rounds to this CSV file.")
  private @Nullable Path attemptsFile;

  @Mixin private Options options;

  private record Done(Job job, JobStatus status, double seconds) {
    double endSeconds() {
      return (double) job.at().toMillis() / 1000 + seconds;
    }
  }

  /** The jobs in their order, and what they used by the fronts' and the platform's counts. */
  private record Round(List<Done> jobs, Traffic traffic, double dollars) {
    double bytesRead() {
      return (double) (traffic.get(Count.INPUT_BYTES) + traffic.get(Count.BYTES_READ));
    }

    double p95(Predicate<Job> chosen) {
      return Report.percentile(
          jobs.stream().filter(each -> chosen.test(each.job())).map(Done::seconds).toList(), 0.95);
    }
  }

  private interface Running {
    List<Done> all() throws IOException, InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.requireTemporaryCluster();
    options.profileByDefault(ClusterSpec.AWS);
    Report report = options.newReport("sql-night");
    SqlNight plan = new SqlNight(options.seed(), analysts, slots, share * slots);
    ClusterSpec.Builder spec = ClusterSpec.builder().workers(slots).seed(options.seed());
    if (coldStart != null) {
      spec.platformOption("cold-start", coldStart);
    }
    S3Limits limits = options.inputLimits(1);
    try (FrontedBed fronted = new FrontedBed(options, spec, limits, Throttle.NONE);
        Analysts users = new Analysts(fronted.bed.local(), analysts)) {
      Testbed bed = fronted.bed;
      List<Job> singly = burstOnly ? List.of() : plan.jobs;
      Report.progress("Running %d jobs one at a time", singly.size());
      Round alone = measure(fronted, plan, () -> Parallel.map(singly, 1, job -> run(users, job)));
      String window = plan.burstAt.multipliedBy(4).toMillis() + "ms";
      bed.platform().changeProfile(Map.of("faults", faults, "faultWindow", window));
      bed.platform().dropWarm();
      Report.progress("The night begins");
      Round night = measure(fronted, plan, () -> together(plan, bed, users));
      if (attemptsFile != null) {
        List<String> lines = new ArrayList<>(List.of(ATTEMPT_COLUMNS));
        lines.addAll(attempts("alone", alone, bed));
        lines.addAll(attempts("night", night, bed));
        Files.write(attemptsFile, lines);
      }
      Report.progress("Checking every answer");
      check(bed, alone, night);
      addBurst(report, plan, night);
      if (!burstOnly) {
        addWaits(report, plan, alone, night);
        addCosts(report, alone, night);
      }
      report.figure("faults fired", bed.platform().faults().byKind());
    }
    report.print();
    return 0;
  }

  private static void check(Testbed bed, Round alone, Round night) throws IOException {
    Map<Job, List<Done>> runs =
        Stream.concat(alone.jobs().stream(), night.jobs().stream())
            .filter(each -> each.status().state() == JobState.SUCCEEDED)
            .collect(Collectors.groupingBy(Done::job));
    var _ =
        Parallel.map(
            List.copyOf(runs.entrySet()),
            CHECKS_AT_ONCE,
            job -> {
              Testbed.Check answer = job.getKey().query().answer();
              for (Done done : job.getValue()) {
                bed.check(done.status().output(), answer);
              }
              return true;
            });
  }

  private static Round measure(FrontedBed fronted, SqlNight plan, Running running)
      throws IOException, InterruptedException {
    Fronts before = fronted.count(plan.jobs.getFirst().query().tables());
    Meter idle = fronted.bed.awaitIdle();
    List<Done> jobs = running.all();
    double compute = fronted.bed.awaitIdle().dollars() - idle.dollars();
    Traffic traffic = before.growth();
    return new Round(jobs, traffic, compute + traffic.dollars());
  }

  private List<Done> together(SqlNight plan, Testbed bed, Analysts users)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    FutureTask<Boolean> crash =
        new FutureTask<>(
            () -> {
              String leader = bed.local().leader();
              Thread.sleep(crashAt(plan).minusNanos(System.nanoTime() - start));
              if (!noCrash) {
                bed.local().kill(leader);
                Report.progress("Killed the leader, %s", leader);
              }
              return true;
            });
    Thread.startVirtualThread(crash);
    CountDownLatch wanted =
        new CountDownLatch(
            (int) plan.jobs.stream().filter(job -> job.inBurst() || !burstOnly).count());
    List<Optional<Done>> jobs =
        Parallel.map(
            plan.jobs,
            plan.jobs.size(),
            job -> {
              long dueNanos = job.at().toNanos() - (System.nanoTime() - start);
              if (wanted.await(dueNanos, TimeUnit.NANOSECONDS)) {
                return Optional.empty();
              }
              Done done = run(users, job);
              if (job.inBurst() || !burstOnly) {
                wanted.countDown();
                if (wanted.getCount() == 0) {
                  cancelAll(bed);
                }
              }
              return Optional.of(done);
            });
    try {
      crash.get();
    } catch (ExecutionException e) {
      throw Parallel.rethrown(e);
    }
    return jobs.stream().flatMap(Optional::stream).toList();
  }

  /**
   * Spares a reserved job, whose submit would be refused. A job that is spared, or too far on to be
   * cancelled, must succeed and has its answer checked like any other.
   */
  private static void cancelAll(Testbed bed) throws IOException {
    for (JobStatus job : bed.client().api().jobs()) {
      if (job.state().ended() || job.state() == JobState.RESERVED) {
        continue;
      }
      try {
        var _ = bed.client().api().cancel(job.id());
      } catch (RefusedException e) {
        if (e.refusal().reason() != Refusal.Reason.CONFLICT) {
          throw e;
        }
      }
    }
  }

  private static Duration crashAt(SqlNight plan) {
    return plan.burstAt.plus(SqlNight.BURST.dividedBy(2));
  }

  private Done run(Analysts users, Job job) throws IOException {
    MayflyClient client = users.client(job.analyst());
    long start = System.nanoTime();
    Submission submission = ownCode ? job.query().withOwnCode() : job.query().submission();
    JobStatus status = client.await(client.submit(submission).id());
    boolean cutShort = burstOnly && !job.inBurst() && status.state() == JobState.CANCELLED;
    if (status.state() != JobState.SUCCEEDED && !cutShort) {
      throw new IOException(
          "job " + status.id() + " ended as " + status.state() + ": " + status.failure());
    }
    return new Done(job, status, (double) (System.nanoTime() - start) / 1e9);
  }

  private static List<String> attempts(String name, Round round, Testbed bed) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Done done : round.jobs()) {
      Job job = done.job();
      JobStatus status = done.status();
      for (Attempt each : bed.client().api().attempts(status.id())) {
        lines.add(
            Stream.of(
                    name,
                    status.id(),
                    job.size(),
                    job.inBurst(),
                    job.query().workSeconds(),
                    job.at().toMillis(),
                    done.seconds(),
                    status.reservedAt(),
                    status.submittedAt(),
                    status.endedAt(),
                    each.stage(),
                    each.task(),
                    each.worker(),
                    each.startedAt(),
                    each.endedAt(),
                    each.ending())
                .map(String::valueOf)
                .collect(Collectors.joining(",")));
      }
    }
    return lines;
  }

  private void addBurst(Report report, SqlNight plan, Round night) {
    Map<Job, Double> ideals = plan.idealEnds();
    List<Done> burst = night.jobs().stream().filter(each -> each.job().inBurst()).toList();
    double start = (double) plan.burstAt.toMillis() / 1000;
    double took = burst.stream().mapToDouble(Done::endSeconds).max().orElse(0) - start;
    double ideal =
        burst.stream().mapToDouble(each -> ideals.getOrDefault(each.job(), 0.0)).max().orElse(0)
            - start;
    report.atMost("the burst against its ideal", ownCode ? 1.3 : 1.15, took / ideal);
    report.figure("seconds of the burst", took);
    report.figure("ideal seconds of the burst", ideal);
    report.figure(
        "small jobs' p95 in the burst, s",
        night.p95(job -> job.inBurst() && job.size() == Size.SMALL));
  }

  private void addWaits(Report report, SqlNight plan, Round alone, Round night) {
    Predicate<Job> small = job -> job.size() == Size.SMALL;
    Predicate<Job> spared =
        small.and(
            job -> noCrash || job.at().minus(crashAt(plan)).abs().compareTo(NEAR_THE_CRASH) > 0);
    if (!noCrash) {
      report.atMost("small jobs' p95 over idle, s", 3, night.p95(small) - alone.p95(small));
    }
    report.atMost(
        "small jobs' p95 over idle with a live leader, s",
        1,
        night.p95(spared) - alone.p95(spared));
    for (Size size : Size.values()) {
      Predicate<Job> chosen = job -> job.size() == size;
      report.figure(
          size.name().toLowerCase(Locale.ROOT) + " jobs",
          String.format(
              Locale.ROOT,
              "%d, p95 %.2f s, and %.2f s alone",
              plan.jobs.stream().filter(chosen).count(),
              night.p95(chosen),
              alone.p95(chosen)));
    }
    report.figure(
        "ideal seconds of the night", plan.idealEnds().values().stream().reduce(0.0, Double::max));
    report.figure(
        "seconds to the last manifest",
        night.jobs().stream().mapToDouble(Done::endSeconds).max().orElse(0));
  }

  private static void addCosts(Report report, Round alone, Round night) {
    report.atMost("bytes read against alone", 1.05, night.bytesRead() / alone.bytesRead());
    report.atMost("dollars against alone", 1.15, night.dollars() / alone.dollars());
    report.figure("GB read", night.bytesRead() / 1e9);
    report.figure("dollars", night.dollars());
    report.figure("dollars alone", alone.dollars());
    report.figure(
        "yields", night.jobs().stream().mapToLong(each -> each.status().counts().yields()).sum());
    report.figure("jobs with the right answer, alone and in the night", night.jobs().size());
  }
}
