package dev.mayfly.simulation.replay;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A stretch of a log, and what the release that recorded it made of each entry. {@code
 * scripts/recorded-logs} compiles this against the last release too.
 *
 * @param start the snapshot that the first entry follows
 * @param results for each entry, its records' outcomes and a checksum of the state after it
 */
@SuppressWarnings("ArrayRecordComponent")
record RecordedLog(long seed, byte[] start, List<LogEntry> entries, List<String> results) {
  /** Applies the entries on this build, and leaves out those from the first above a level on. */
  static RecordedLog of(long seed, byte[] start, List<LogEntry> entries, int highestLevel) {
    return of(seed, start, entries, highestLevel, _ -> "");
  }

  /** Applies the entries again, and adds the checksums, which take most of the time. */
  RecordedLog withStates() {
    return of(seed, start, entries, Integer.MAX_VALUE, RecordedLog::checksum);
  }

  private static String checksum(SchedulerCore core) {
    CRC32C state = new CRC32C();
    state.update(core.snapshot());
    return Long.toHexString(state.getValue());
  }

  private static RecordedLog of(
      long seed,
      byte[] start,
      List<LogEntry> entries,
      int highestLevel,
      Function<SchedulerCore, String> state) {
    List<String> outcomes = new ArrayList<>();
    SchedulerCore core =
        new SchedulerCore(
            Settings.DEFAULTS,
            null, // It never leads, and the last release has another type of policy.
            new Release("replay", 1, Release.CURRENT.level()),
            "replay",
            new Random(1),
            effect -> outcomes.add(describe((Effect.Applied) effect)));
    core.restore(start);
    List<String> results = new ArrayList<>();
    for (LogEntry entry : entries) {
      outcomes.clear();
      String beside = core.state().resumableJobs().isEmpty() ? " " : "+KEPT_WORK ";
      core.apply(entry, Instant.EPOCH);
      if (core.state().level() > highestLevel) {
        break;
      }
      results.add(String.join(beside, outcomes) + beside + state.apply(core));
    }
    return new RecordedLog(seed, start, entries.subList(0, results.size()), results);
  }

  private static String describe(Effect.Applied applied) {
    LogRecord record = applied.record();
    Enum<?> kind =
        switch (record.getChangeCase()) {
          case CATALOG -> record.getCatalog().getStepCase();
          case VOUCH -> record.getVouch().getStepCase();
          case PUT -> record.getPut().getStepCase();
          default -> record.getChangeCase();
        };
    return record.getChangeCase() + "." + kind + "=" + applied.outcome();
  }

  /** The first entry of which this build makes something else. */
  Optional<String> firstDifference() {
    List<String> now = withStates().results;
    return IntStream.range(0, now.size())
        .filter(i -> !now.get(i).equals(results.get(i)))
        .mapToObj(
            i ->
                "seed %d, entry %d: recorded %s, replayed %s"
                    .formatted(seed, i, results.get(i), now.get(i)))
        .findFirst();
  }

  static void write(List<RecordedLog> logs, OutputStream file) throws IOException {
    try (var out = new DataOutputStream(new GZIPOutputStream(file))) {
      out.writeInt(logs.size());
      for (RecordedLog log : logs) {
        out.writeLong(log.seed);
        out.writeInt(log.start.length);
        out.write(log.start);
        out.writeInt(log.entries.size());
        for (int i = 0; i < log.entries.size(); i++) {
          log.entries.get(i).writeDelimitedTo(out);
          out.writeUTF(log.results.get(i));
        }
      }
    }
  }

  static List<RecordedLog> read(InputStream file) throws IOException {
    List<RecordedLog> logs = new ArrayList<>();
    try (var in = new DataInputStream(new GZIPInputStream(file))) {
      for (int left = in.readInt(); left > 0; left--) {
        var log =
            new RecordedLog(
                in.readLong(), in.readNBytes(in.readInt()), new ArrayList<>(), new ArrayList<>());
        for (int entries = in.readInt(); entries > 0; entries--) {
          log.entries.add(LogEntry.parseDelimitedFrom(in));
          log.results.add(in.readUTF());
        }
        logs.add(log);
      }
    }
    return logs;
  }
}
