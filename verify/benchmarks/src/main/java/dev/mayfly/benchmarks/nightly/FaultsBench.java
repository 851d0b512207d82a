package dev.mayfly.benchmarks.nightly;

import dev.mayfly.benchmarks.data.PacedTotals;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.storm.PayloadStorm;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.examples.LongAggregation;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.Attempt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a bad night costs: many faults of workers, slow cold starts, and two outages. */
@Command(
    name = "faults",
    description =
        "A paced job on a slow store that stops for 3 s, with the leader's death and cold starts"
            + " of up to 4 s.")
public final class FaultsBench implements Callable<Integer> {
  private enum Shape {
    WAVES(24),
    FOLD(1),
    STORM(100);

    /** The slots that its job can keep busy. */
    final int slots;

    Shape(int slots) {
      this.slots = slots;
    }
  }

  private interface Strike {
    void run() throws IOException, InterruptedException;
  }

  private static final int WAVES = 8;
  private static final Duration TASK_TIME = Duration.ofSeconds(10);
  private static final Duration FOLD_TIME = Duration.ofSeconds(100);
  private static final int FOLD_STATE_MB = 32;
  private static final int STORM_WAVES = 3;
  private static final int STORM_PAYLOAD_BYTES = 4 << 20;

  @Mixin private Options options;

  @Option(
      names = "--shape",
      description =
          "waves (the default): the main job, with faults in 40%% of its attempts. fold: one task"
              + " that can't be split, over lives of 30 s, which is killed, frozen and cut off."
              + " storm: three waves of 100 tasks with 4 MB of payload each, whose only fault is"
              + " the leader's death.")
  private Shape shape = Shape.WAVES;

  @Option(names = "--timeline", description = "List every attempt and every worker's run.")
  private boolean timeline;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    options.requireTemporaryCluster();
    Path store = Files.createTempFile("mayfly-store-", ".json");
    Files.writeString(store, "{\"latency\": \"20ms\", \"jitter\": \"30ms\"}");
    int slots = Math.max(shape.slots, Shape.WAVES.slots);
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .workers(slots)
            .seed(options.seed())
            .storageProfile(store)
            .lifetime(shape == Shape.FOLD ? Duration.ofSeconds(30) : Duration.ofMinutes(10))
            .platformOption("cold-start", "100ms-4s")
            .platformOption("bandwidth-mbit", "625");
    try (Testbed bed = Testbed.open(options, spec)) {
      // Zombies count against the platform's limit, so it must be above the slots.
      bed.platform().changeProfile(Map.of("workers", 2 * slots, "relay", true));
      switch (shape) {
        case WAVES -> waves(bed);
        case FOLD -> fold(bed);
        case STORM -> storm(bed);
      }
    } finally {
      Files.delete(store);
    }
    return 0;
  }

  private void waves(Testbed bed) throws IOException, InterruptedException, ExecutionException {
    PacedWorkload job =
        PacedWorkload.generate(
            bed.client().store(), options.seed(), shape.slots * WAVES, TASK_TIME);
    bed.platform()
        .changeProfile(
            Map.of(
                "faults",
                "40%",
                "faultsPer",
                "attempt",
                "faultWindow",
                TASK_TIME.toSeconds() + "s"));
    double ideal = job.workSeconds() / shape.slots;
    Run run = time(bed, job.submission(), ideal, outages(bed));
    bed.check(run.status().output(), job.data().answer());
    report(bed, run, ideal, job.workSeconds());
  }

  private void fold(Testbed bed) throws IOException, InterruptedException, ExecutionException {
    long events = 4L * FOLD_STATE_MB * LongAggregation.KEYS_PER_MB;
    PacedTotals job = new PacedTotals(options.seed(), 1, FOLD_TIME, FOLD_STATE_MB, events);
    List<Strike> strikes = new ArrayList<>(outages(bed));
    for (FaultKind kind : List.of(FaultKind.KILL, FaultKind.FREEZE, FaultKind.CUT_SILENT)) {
      strikes.add(() -> bed.platform().inject(Injection.any(kind).lasting(Duration.ofSeconds(15))));
    }
    Collections.shuffle(strikes, new Random(options.seed()));
    Submission submission = Run.example("LongAggregation", job.arguments("changes"));
    Run run = time(bed, submission, job.workSeconds(), strikes);
    job.check(bed.lines(run.status().output()));
    report(bed, run, job.workSeconds(), job.workSeconds());
  }

  private void storm(Testbed bed) throws IOException, InterruptedException, ExecutionException {
    PayloadStorm job =
        new PayloadStorm(options.seed(), shape.slots * STORM_WAVES, STORM_PAYLOAD_BYTES, TASK_TIME);
    double ideal = (double) TASK_TIME.toSeconds() * STORM_WAVES;
    Run run = time(bed, job.submission(), ideal, List.of(deathOfLeader(bed)));
    job.check(bed, run.status().output());
    report(bed, run, ideal, ideal * shape.slots);
  }

  private static Strike deathOfLeader(Testbed bed) {
    return () -> bed.local().kill(bed.local().leader());
  }

  private static List<Strike> outages(Testbed bed) {
    return List.of(
        deathOfLeader(bed),
        () -> {
          bed.local().pause("storage-1");
          Thread.sleep(Duration.ofSeconds(3));
          bed.local().resume("storage-1");
        });
  }

  /** Spreads the strikes evenly over the ideal time. The run fails unless all have fallen. */
  private static Run time(Testbed bed, Submission job, double ideal, List<Strike> strikes)
      throws IOException, InterruptedException, ExecutionException {
    try (ExecutorService striker = Executors.newSingleThreadExecutor()) {
      Future<?> struck =
          striker.submit(
              () -> {
                for (Strike strike : strikes) {
                  Thread.sleep((long) (1000 * ideal / (strikes.size() + 1)));
                  strike.run();
                }
                return null;
              });
      Run run = Run.time(bed, job, _ -> {});
      struck.get();
      return run;
    }
  }

  private void report(Testbed bed, Run run, double ideal, double work) throws IOException {
    List<Attempt> attempts = bed.client().api().attempts(run.status().id());
    Phases phases = new Phases(run.status(), attempts);
    Report report = options.newReport("faults");
    report.atMost("time against the ideal", 1.25, run.seconds() / ideal);
    report.atMost("billed time against useful work", 1.5, run.billedSeconds() / work);
    report.figure("time in leases against useful work", phases.leased() / work);
    report.figure("faults by kind", bed.platform().faults().byKind());
    report.figure("leases by ending", phases.endings());
    run.addTimes(bed, report, ideal, "its tasks' paced work over all slots");
    report.figure("counts", run.status().counts());
    report.figure("seconds until the job was submitted", run.secondsToSubmit());
    report.figure("unsaved seconds in leases that were lost", phases.unsavedByEnding());
    if (timeline) {
      attempts.forEach(each -> Report.progress("%s", phases.describe(each)));
      bed.platform().invocations().forEach(each -> Report.progress("%s", phases.describe(each)));
    }
    run.addHeadline(report);
    report.print();
  }
}
