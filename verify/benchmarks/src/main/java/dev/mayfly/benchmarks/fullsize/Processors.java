package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The CPU-seconds that each part of a local cluster has used. */
record Processors(Map<String, Long> seconds) {
  // The places of fields in /proc/PID/stat, counted from after the program's name.
  private static final int ENDED_CHILDREN_USER = 13;
  private static final int ENDED_CHILDREN_SYSTEM = 14;
  private static final int TICKS_PER_SECOND = 100;

  static Processors of(LocalCluster cluster) throws IOException {
    Map<String, Duration> used = new TreeMap<>(Map.of("front", cpu(ProcessHandle.current())));
    for (NodeStatus node : cluster.nodes()) {
      ProcessHandle process = node.pid() == null ? null : ProcessHandle.of(node.pid()).orElse(null);
      if (process != null) {
        used.merge(node.role(), cpu(process), Duration::plus);
        if (node.role().equals("host")) {
          Duration workers =
              process
                  .descendants()
                  .map(Processors::cpu)
                  .reduce(endedChildren(process), Duration::plus);
          used.merge("workers", workers, Duration::plus);
        }
      }
    }
    Map<String, Long> seconds = new TreeMap<>();
    used.forEach((part, time) -> seconds.put(part, time.toSeconds()));
    return new Processors(seconds);
  }

  Map<String, Long> since(Processors earlier) {
    Map<String, Long> used = new TreeMap<>(seconds);
    used.replaceAll((part, now) -> now - earlier.seconds.getOrDefault(part, 0L));
    return used;
  }

  private static Duration cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private static Duration endedChildren(ProcessHandle process) throws IOException {
    String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    long ticks =
        Long.parseLong(fields[ENDED_CHILDREN_USER]) + Long.parseLong(fields[ENDED_CHILDREN_SYSTEM]);
    return Duration.ofSeconds(ticks).dividedBy(TICKS_PER_SECOND);
  }
}
