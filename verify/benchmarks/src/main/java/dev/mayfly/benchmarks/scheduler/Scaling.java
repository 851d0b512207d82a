package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.cluster.ClusterSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Memory and time for each task, as jobs grow a hundredfold. */
final class Scaling {
  private static final int WORKERS = 1000;
  private static final int RUNS = 3;

  /** What still counts as flat, given the noise of a shared machine. */
  private static final double FLAT = 1.25;

  private Scaling() {}

  static void measure(Options options, int mostTasks, Report report)
      throws IOException, InterruptedException {
    List<Integer> sizes = List.of(mostTasks / 100, mostTasks / 10, mostTasks);
    SequencedMap<Integer, Long> bytes = new LinkedHashMap<>();
    SequencedMap<Integer, Long> nanos = new LinkedHashMap<>();
    try (var cluster = new SimulatedCluster(options, ClusterSpec.builder().workers(WORKERS))) {
      cluster.gather(WORKERS);
      for (int tasks : sizes) {
        bytes.put(tasks, bytesAtTheEnd(cluster, tasks) / tasks);
      }
      for (int tasks : sizes) {
        List<Double> seconds = new ArrayList<>();
        for (int run = 0; run < RUNS; run++) {
          seconds.add(cluster.run(tasks).seconds());
        }
        nanos.put(tasks, (long) (Report.percentile(seconds, 0.5) * 1e9 / tasks));
      }
    }
    report.atMost("memory a task, largest job against smallest", FLAT, growth(bytes));
    report.atMost("time a task, largest job against smallest", FLAT, growth(nanos));
    report.figure("leader's live bytes a task, by tasks in the job", bytes);
    report.figure(
        "nanoseconds a task on " + WORKERS + " simulated workers, by tasks in the job", nanos);
  }

  /** How much the heap has grown when all tasks but one are done, with the log's cache. */
  private static long bytesAtTheEnd(SimulatedCluster cluster, int tasks)
      throws IOException, InterruptedException {
    long before = cluster.liveBytes();
    cluster.tally.hold(task -> task == 0);
    String job = cluster.submit(tasks);
    cluster.tally.awaitAcknowledged(job, tasks - 1);
    long grown = cluster.liveBytes() - before;
    cluster.tally.release();
    cluster.finish(job, tasks);
    return grown;
  }

  private static double growth(SequencedMap<Integer, Long> bySize) {
    return (double) bySize.lastEntry().getValue() / bySize.firstEntry().getValue();
  }
}
