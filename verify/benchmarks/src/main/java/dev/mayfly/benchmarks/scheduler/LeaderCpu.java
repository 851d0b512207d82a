package dev.mayfly.benchmarks.scheduler;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The CPU-seconds that a scheduler has used.
 *
 * @param byThreads by the first word of each thread's name. Threads that have ended are left out
 */
record LeaderCpu(double total, Map<String, Double> byThreads) {
  private static final double TICKS_A_SECOND = 100;

  /** The places of the user's and the kernel's time in a line of {@code stat}, after the name. */
  private static final int USER = 11;

  private static final int KERNEL = 12;

  static LeaderCpu of(long pid) throws IOException {
    Path process = Path.of("/proc", Long.toString(pid));
    Map<String, Double> byThreads = new TreeMap<>();
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      for (Path thread : threads.toList()) {
        try {
          String stat = Files.readString(thread.resolve("stat"));
          String name = stat.substring(stat.indexOf('(') + 1).split("[-#) ]", 2)[0];
          byThreads.merge(name, seconds(stat), Double::sum);
        } catch (IOException e) {
          if (Files.exists(thread)) {
            throw e;
          }
        }
      }
    }
    return new LeaderCpu(seconds(Files.readString(process.resolve("stat"))), byThreads);
  }

  private static double seconds(String stat) {
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return (Long.parseLong(fields[USER]) + Long.parseLong(fields[KERNEL])) / TICKS_A_SECOND;
  }

  /** Leaves out the threads that have used next to nothing. */
  LeaderCpu since(LeaderCpu before) {
    Map<String, Double> used = new TreeMap<>();
    byThreads.forEach(
        (name, seconds) ->
            used.put(name, round(seconds - before.byThreads.getOrDefault(name, 0.0))));
    used.values().removeIf(seconds -> seconds < 0.05);
    return new LeaderCpu(round(total - before.total), used);
  }

  private static double round(double seconds) {
    return Math.rint(seconds * TICKS_A_SECOND) / TICKS_A_SECOND;
  }
}
