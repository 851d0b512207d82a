package dev.mayfly.replication;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;

/** Reads a member's folder without opening the log, and so without changing a byte of it. */
public final class StoredLog {
  /** Takes a part of the log. */
  public interface Reader<T> {
    void accept(T part) throws IOException;
  }

  private StoredLog() {}

  /**
   * Passes on the snapshot, if there is one, and then every later entry. The last entries may never
   * have been committed.
   */
  public static void read(
      LogSettings settings, Reader<InputStream> snapshot, Reader<byte[]> entries)
      throws IOException {
    Path folder = LogFolder.ratisDir(settings);
    List<Path> files = Files.exists(folder) ? SyncedFiles.tree(folder) : List.of();
    SingleFileSnapshotInfo latest = SnapshotStore.latestOf(files).orElse(null);
    if (latest != null) {
      try (InputStream state = SnapshotStore.open(latest, _ -> {})) {
        snapshot.accept(state);
      }
    }
    Position covered = Position.of(latest == null ? null : latest.getTermIndex());
    for (LogSegmentPath segment : Segments.among(files)) {
      List<byte[]> later = new ArrayList<>();
      read(
          segment,
          // A torn write can only be at the end of the open segment.
          Segments.isOpen(segment) ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
          entry -> {
            // The snapshot has overruled any later entry of an earlier term.
            if (entry.getIndex() > covered.index()
                && entry.getTerm() >= covered.term()
                && entry.hasStateMachineLogEntry()) {
              LogMachine.unwrap(entry).ifPresent(later::add);
            }
          });
      for (byte[] entry : later) {
        entries.accept(entry);
      }
    }
  }

  static void read(
      LogSegmentPath segment, CorruptionPolicy onDamage, Consumer<LogEntryProto> entries)
      throws IOException {
    try {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RatisOptions.MAX_RECORD,
          onDamage,
          null,
          entries);
    } catch (IOException e) {
      throw new IOException(segment.getPath() + " is damaged: " + e.getMessage(), e);
    }
  }
}
