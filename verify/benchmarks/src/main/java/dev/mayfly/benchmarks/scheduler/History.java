package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The log's size and the time to restart, as past jobs pile up. The history is cut to 100 jobs and
 * the wait for zombies to seconds, so that a minute shows what takes weeks with the defaults.
 */
final class History {
  private static final int TASKS = 500;
  private static final int BATCH = 25;
  private static final List<String> MEMBERS = List.of("scheduler-1", "scheduler-2", "scheduler-3");

  /** The log is a sawtooth, and a restart replays whichever part of a tooth it finds. */
  private static final double FLAT = 1.5;

  private History() {}

  static void measure(Options options, int mostJobs, Report report)
      throws IOException, InterruptedException {
    SequencedMap<Integer, Double> mebibytes = new LinkedHashMap<>();
    SequencedMap<Integer, Double> seconds = new LinkedHashMap<>();
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .workers(1000)
            .schedulerOption("max-history", "100")
            .schedulerOption("lifetime", "2s");
    try (var cluster = new SimulatedCluster(options, spec)) {
      int past = 0;
      for (int jobs : List.of(mostJobs / 8, mostJobs / 4, mostJobs / 2, mostJobs)) {
        long largest = 0;
        for (; past < jobs; past += BATCH) {
          Parallel.map(Collections.nCopies(BATCH, TASKS), BATCH, cluster::run);
          largest = Math.max(largest, size(cluster.bed.local().folder(MEMBERS.getFirst())));
        }
        mebibytes.put(past, (double) (largest >> 20));
        seconds.put(past, restart(cluster));
        Report.progress("%d past jobs: %d MiB of log at most", past, largest >> 20);
      }
    }
    report.atMost("log size, after the last doubling of past jobs", FLAT, lastStep(mebibytes));
    report.atMost("restart time, after the last doubling of past jobs", FLAT, lastStep(seconds));
    report.figure("most MiB in a member's folder, by past jobs of " + TASKS + " tasks", mebibytes);
    report.figure("seconds to restart all three members, by past jobs", seconds);
  }

  /** Kills every member, and times their start until they can report the last job again. */
  private static double restart(SimulatedCluster cluster) throws IOException, InterruptedException {
    String last = cluster.run(TASKS).status().id();
    LocalCluster nodes = cluster.bed.local();
    for (String member : MEMBERS) {
      nodes.kill(member);
    }
    Instant start = Instant.now();
    Parallel.map(
        MEMBERS,
        MEMBERS.size(),
        member -> {
          nodes.start(member);
          return member;
        });
    nodes.leader();
    NoOpJob.requireDone(cluster.bed.client().api().status(last), TASKS);
    return (double) Duration.between(start, Instant.now()).toMillis() / 1000;
  }

  /** A file that is purged meanwhile counts as empty. */
  private static long size(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? path.toFile().length()
        : Stream.of(children).mapToLong(child -> size(child.toPath())).sum();
  }

  /** The last figure against the largest before it. */
  private static double lastStep(SequencedMap<Integer, Double> figures) {
    List<Double> values = List.copyOf(figures.values());
    return values.getLast() / Math.max(1, Collections.max(values.subList(0, values.size() - 1)));
  }
}
