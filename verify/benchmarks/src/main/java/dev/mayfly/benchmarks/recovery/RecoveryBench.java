package dev.mayfly.benchmarks.recovery;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.platform.admin.FiredFault;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Times hand-offs, lost workers, stragglers and a lost leader, one at a time. */
@Command(
    name = "recovery",
    description = "What a hand-off, a lost worker, a straggler and a lost leader each cost.")
public final class RecoveryBench implements Callable<Integer> {
  private static final int SLOTS = 24;
  private static final int VICTIMS = 6;
  private static final Duration TASK_TIME = Duration.ofSeconds(12);

  @Mixin private Options options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report = options.newReport("recovery");
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .workers(SLOTS)
            .platformOption("relay", "true")
            .platformOption("cold-start", "100ms-500ms");
    try (Testbed bed = Testbed.open(options, spec)) {
      handOffs(bed, report);
      report.atMost(
          "seconds until a killed worker's task runs again, worst", 3, lose(bed, FaultKind.KILL));
      report.atMost(
          "seconds until a silent worker's task runs again, worst",
          13,
          lose(bed, FaultKind.FREEZE));
      stragglers(bed, report);
      leader(bed, report);
    }
    report.print();
    return 0;
  }

  private static void handOffs(Testbed bed, Report report)
      throws IOException, InterruptedException {
    bed.platform().changeProfile(Map.of("lifetime", "6s"));
    for (int tasks : List.of(SLOTS / 2, SLOTS)) {
      Report.progress("Handing off %d tasks on %d slots", tasks, SLOTS);
      StopwatchJob job =
          StopwatchJob.run(bed, StopwatchJob.tasks(tasks, Duration.ofSeconds(20)), false, () -> {});
      List<Double> stops =
          job.starts().stream()
              .filter(start -> start.stoppedAt() > 0)
              .map(start -> (double) (start.at() - start.stoppedAt()) / 1000)
              .toList();
      String slots = tasks == SLOTS ? "every slot busy" : "slots to spare";
      report.atMost(
          "seconds that a hand-off stops a task, p95, " + slots,
          0.5,
          Report.percentile(stops, 0.95));
      report.figure("hand-offs timed, " + slots, stops.size());
      bed.awaitIdle();
    }
    bed.platform().changeProfile(Map.of("lifetime", "10m"));
  }

  /** Hits a few workers a second apart, and returns the longest time until a task ran again. */
  private static double lose(Testbed bed, FaultKind kind) throws IOException, InterruptedException {
    Report.progress("Losing workers: %s", kind.label());
    List<FiredFault> faults = new ArrayList<>();
    StopwatchJob job =
        StopwatchJob.run(
            bed,
            StopwatchJob.tasks(SLOTS / 2, TASK_TIME),
            false,
            () -> {
              Thread.sleep(3000);
              for (String sandbox : workingSandboxes(bed, VICTIMS)) {
                faults.addAll(
                    bed.platform()
                        .inject(Injection.into(sandbox, kind).lasting(Duration.ofSeconds(15))));
                Thread.sleep(1000);
              }
            });
    bed.awaitIdle();
    return faults.stream()
        .mapToDouble(
            fault ->
                job.secondsToRestart(
                    Integer.parseInt(Objects.requireNonNull(fault.victim().attempt()).task()),
                    fault.at()))
        .max()
        .orElseThrow();
  }

  private static List<String> workingSandboxes(Testbed bed, int count) throws IOException {
    return bed.platform().invocations().stream()
        .filter(run -> run.working())
        .limit(count)
        .map(run -> run.sandbox())
        .toList();
  }

  /**
   * Two waves, with two crawling workers, a stuck one, and a last task ten times its planned size.
   */
  private static void stragglers(Testbed bed, Report report)
      throws IOException, InterruptedException {
    for (boolean splits : List.of(true, false)) {
      Report.progress("Stragglers, %s", splits ? "with splits" : "with plain reassignment");
      List<TaskGraph.Task> tasks = StopwatchJob.tasks(2 * SLOTS - 1, TASK_TIME);
      long end = tasks.getFirst().end();
      byte[] hangs =
          ByteBuffer.allocate(1 + Long.BYTES)
              .put(StopwatchTask.HANGS)
              .putLong(System.currentTimeMillis() + 8000)
              .array();
      tasks.set(0, new TaskGraph.Task(0, end, 0, hangs));
      tasks.add(new TaskGraph.Task(0, end / 2, 0, new byte[] {StopwatchTask.HEAVY}));
      double ideal = (double) ((tasks.size() + 4) * TASK_TIME.toSeconds()) / SLOTS;
      StopwatchJob job =
          StopwatchJob.run(
              bed,
              tasks,
              splits,
              () -> {
                Thread.sleep(4000);
                for (String sandbox : workingSandboxes(bed, 2)) {
                  bed.platform()
                      .inject(
                          Injection.into(sandbox, FaultKind.SLOW).lasting(Duration.ofMinutes(2)));
                }
              });
      String policy = splits ? "splits" : "plain reassignment";
      report.figure(
          "with stragglers and " + policy + ", time against the ideal", job.seconds() / ideal);
      report.figure("with stragglers and " + policy + ", counts", job.status().counts());
      bed.awaitIdle();
    }
  }

  private static void leader(Testbed bed, Report report) throws IOException, InterruptedException {
    Report.progress("Killing the leader as a wave ends");
    List<TaskGraph.Task> tasks = StopwatchJob.tasks(3 * SLOTS, Duration.ofSeconds(4));
    StopwatchJob calm = StopwatchJob.run(bed, tasks, false, () -> {});
    bed.awaitIdle();
    StopwatchJob hit =
        StopwatchJob.run(
            bed,
            tasks,
            false,
            () -> {
              String leader = bed.local().leader();
              Thread.sleep(4000);
              bed.local().kill(leader);
            });
    report.atMost("seconds that killing the leader adds", 3, hit.seconds() - calm.seconds());
    report.atMost(
        "tasks restarted by killing the leader",
        0,
        (double) (hit.status().counts().grants() - tasks.size()));
  }
}
