package dev.mayfly.simulation.replay;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The program of {@code scripts/recorded-logs}, which routes the simulator's entries here. */
public final class LogRecorder {
  /** A log is kept if it has a record and outcome that fewer of the kept logs have. */
  private static final int EXAMPLES = 8;

  @SuppressWarnings("ArrayRecordComponent")
  private record Stretch(byte[] start, List<LogEntry> entries) {}

  /** A core that restores a snapshot gets a new state, and so begins another stretch. */
  private static final Map<State, Stretch> STRETCHES = new LinkedHashMap<>();

  private LogRecorder() {}

  public static void apply(SchedulerCore core, LogEntry entry, Instant now) {
    STRETCHES
        .computeIfAbsent(core.state(), _ -> new Stretch(core.snapshot(), new ArrayList<>()))
        .entries()
        .add(entry);
    core.apply(entry, now);
  }

  /** Takes {@code record FILE LEVEL SEEDS} or {@code replay FILE}. */
  public static void main(String[] arguments) throws IOException {
    Path file = Path.of(arguments[1]);
    if (arguments[0].equals("record")) {
      RecordedLog.write(
          record(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3])),
          Files.newOutputStream(file));
    }
    List<RecordedLog> logs = RecordedLog.read(Files.newInputStream(file));
    List<String> differences =
        logs.stream().flatMap(log -> log.firstDifference().stream()).toList();
    differences.forEach(System.out::println);
    System.out.printf(
        "%d logs of %d entries, of which %d replay differently%n",
        logs.size(), logs.stream().mapToInt(log -> log.entries().size()).sum(), differences.size());
    System.exit(logs.isEmpty() || !differences.isEmpty() ? 1 : 0);
  }

  private static List<RecordedLog> record(int level, int seeds) {
    List<RecordedLog> kept = new ArrayList<>();
    Map<String, Integer> examples = new TreeMap<>();
    for (int run = 0; run < seeds; run++) {
      long seed = run % 2 * Simulation.FIRST_SEED_WITH_TABLES + run / 2;
      // The members of one run all apply the same records.
      Set<String> seen = new HashSet<>();
      for (RecordedLog log : logsOf(seed, level)) {
        List<String> news =
            log.results().stream()
                .flatMap(result -> Stream.of(result.split(" ")))
                .filter(word -> word.contains("=") && seen.add(word))
                .filter(outcome -> examples.getOrDefault(outcome, 0) < EXAMPLES)
                .toList();
        if (!news.isEmpty()) {
          kept.add(log.withStates());
          news.forEach(each -> examples.merge(each, 1, Integer::sum));
        }
      }
    }
    System.out.println("they have " + examples.keySet());
    return kept;
  }

  /** Longest first. */
  private static List<RecordedLog> logsOf(long seed, int level) {
    STRETCHES.clear();
    var _ = Simulation.run(seed, null);
    return STRETCHES.values().stream()
        .map(stretch -> RecordedLog.of(seed, stretch.start(), stretch.entries(), level))
        .sorted(Comparator.comparingInt(log -> -log.entries().size()))
        .toList();
  }
}
