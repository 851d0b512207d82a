package dev.mayfly.replication;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's folder: who may use it, what a crash left in it, and how much room it has. */
final class LogFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
  private static final long FULL_BYTES = 1 << 20;

  private final LogSettings settings;
  private final FileChannel lock;
  private final List<Opening> openings;
  private final Acknowledged acknowledged;
  private volatile long freeBytes = Long.MAX_VALUE;

  LogFolder(LogSettings settings) throws IOException {
    this.settings = settings;
    Files.createDirectories(ratisDir(settings));
    lock =
        FileChannel.open(
            settings.dir().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IOException("another process is using it");
      }
      StoredMembers.check(settings);
      Segments segments = recover();
      openings = segments.openings;
      measure();
      Files.write(probe(settings), new byte[1]);
      acknowledged = new Acknowledged(settings, segments.last);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  static Path ratisDir(LogSettings settings) {
    return settings.dir().resolve("ratis");
  }

  /** A file that is synced now and then, to see that the disk answers. */
  static Path probe(LogSettings settings) {
    return settings.dir().resolve("probe");
  }

  private Segments recover() throws IOException {
    List<Path> files = SyncedFiles.tree(ratisDir(settings));
    Position covered =
        Position.of(SnapshotStore.latestOf(files).map(SnapshotInfo::getTermIndex).orElse(null));
    Segments segments = new Segments(settings, files, covered);
    for (Path file : files) {
      if (file.endsWith("raft-meta.conf") && !listsTheMembers(file, segments.last)) {
        LOG.warn("Deleting {}, which does not match the members or the log", file);
        Files.delete(file);
      } else if (file.endsWith("raft-meta.bootstrap")) {
        // Ratis's copy of the members that it was last started with. It refuses to start with
        // others.
        Files.delete(file);
      }
    }
    for (LogSegmentPath segment : segments.ofOtherMembers) {
      StoredMembers.listIn(segment, settings);
    }
    // After kill -9 the last entries may be only in the page cache, yet Ratis counts them synced.
    SyncedFiles.syncTree(ratisDir(settings));
    // Ratis purges in the background after it installs a snapshot. A crash or a second install
    // cancels that, and it can neither open nor extend a log with a gap before the snapshot.
    // The newest goes first, so that a crash leaves no gap after the snapshot.
    for (Path segment : segments.outdated.reversed()) {
      Files.delete(segment);
      SyncedFiles.sync(segment.resolveSibling(""));
    }
    return segments;
  }

  /**
   * Ratis keeps this copy with no checksum. Without it, Ratis takes the members from the settings.
   */
  private boolean listsTheMembers(Path file, long last) throws IOException {
    try {
      LogEntryProto entry = LogEntryProto.parseFrom(Files.readAllBytes(file));
      return entry.getIndex() <= last && StoredMembers.areListedIn(entry, settings);
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }

  /** Empties the log of a member that has stopped, and returns where what it held is kept. */
  static Path setAside(LogSettings settings) throws IOException {
    Path kept = settings.dir().resolve("abandoned-" + System.currentTimeMillis());
    Files.move(ratisDir(settings), kept, StandardCopyOption.ATOMIC_MOVE);
    SyncedFiles.sync(settings.dir());
    return kept;
  }

  /** The openings of terms that the log held after its snapshot, at the start. */
  List<Opening> openings() {
    return openings;
  }

  /** Notes an entry that is about to be applied. */
  void committed(long index) throws IOException {
    acknowledged.raiseTo(index);
  }

  long committed() {
    return acknowledged.highest();
  }

  /** Refreshes the free space, and throws if not even a vote could be stored reliably. */
  void measure() throws IOException {
    freeBytes = settings.dir().toFile().getUsableSpace();
    if (freeBytes < FULL_BYTES) {
      throw new IOException(
          Files.exists(settings.dir()) ? "the disk is full" : "the folder is gone");
    }
  }

  Optional<String> shortage() {
    long free = freeBytes;
    long reserve = settings.tuning().reserveBytes();
    if (free >= reserve) {
      return Optional.empty();
    }
    return Optional.of(
        "the log's disk on %s has %d MiB free, under its reserve of %d MiB"
            .formatted(settings.name(), free >> 20, reserve >> 20));
  }

  @Override
  public void close() {
    acknowledged.close();
    Wire.close(lock);
  }
}
