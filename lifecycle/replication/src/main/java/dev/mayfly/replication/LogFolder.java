package dev.mayfly.replication;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's folder: who may use it, what a crash left in it, and how much room it has. */
final class LogFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
  private static final long FULL_BYTES = 1 << 20;

  /** A segment's name ends in its last index, or in its first while it is open. */
  private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_|\\d+-)(\\d+)");

  private final LogSettings settings;
  private final FileChannel lock;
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
      checkOwner();
      recover();
      measure();
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  static Path ratisDir(LogSettings settings) {
    return settings.dir().resolve("ratis");
  }

  static boolean isOpenSegment(Path file) {
    return file.getFileName().toString().startsWith("log_inprogress_");
  }

  private void checkOwner() throws IOException {
    Path file = settings.dir().resolve("owner");
    List<String> names = settings.members().stream().map(Member::name).sorted().toList();
    String owner = settings.name() + " of " + names + " in format 1";
    if (!Files.exists(file)) {
      SyncedFiles.replace(file, owner.getBytes(StandardCharsets.UTF_8));
    } else if (!Files.readString(file).equals(owner)) {
      throw new IOException("it belongs to " + Files.readString(file) + ", not " + owner);
    }
  }

  private void recover() throws IOException {
    List<Path> files = SyncedFiles.tree(ratisDir(settings));
    long covered = SnapshotStore.latestOf(files).map(SnapshotInfo::getIndex).orElse(-1L);
    List<Path> outdated = new ArrayList<>();
    for (Path path : files) {
      Matcher name = SEGMENT.matcher(path.getFileName().toString());
      if (name.matches()) {
        long last =
            isOpenSegment(path)
                ? Long.parseLong(name.group(1)) - 1 + cutTornTail(path)
                : Long.parseLong(name.group(1));
        if (last < covered) {
          outdated.add(path);
        }
      }
    }
    // After kill -9 the last entries may be only in the page cache, yet Ratis counts them synced.
    SyncedFiles.syncTree(ratisDir(settings));
    // Ratis purges in the background after it installs a snapshot. A crash or a second install
    // cancels that, and it can neither open nor extend a log with a gap before the snapshot.
    for (Path segment : outdated) {
      Files.delete(segment);
    }
  }

  /**
   * A power cut can leave any part of the last, unacknowledged write. Only the open segment is
   * repaired: damage in an older one is not a torn write, and stops the start.
   *
   * @return how many entries are left
   */
  private long cutTornTail(Path segment) throws IOException {
    AtomicLong entries = new AtomicLong();
    AtomicLong intact = new AtomicLong();
    try {
      LogSegment.readSegmentFile(
          segment.toFile(),
          LogSegmentPath.matchLogSegment(segment).getStartEnd(),
          RatisOptions.MAX_RECORD,
          CorruptionPolicy.EXCEPTION,
          null,
          entry -> {
            entries.incrementAndGet();
            intact.addAndGet(storedSize(entry));
          });
    } catch (IOException | IllegalStateException e) {
      Path copy = settings.dir().resolve("torn-segment");
      Files.copy(segment, copy, StandardCopyOption.REPLACE_EXISTING);
      long length = intact.get() == 0 ? 0 : SegmentedRaftLogFormat.getHeaderLength() + intact.get();
      try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        channel.truncate(length);
      }
      LOG.warn(
          "Cut {} at byte {} and kept a copy in {}: {}", segment, length, copy, e.getMessage());
    }
    return entries.get();
  }

  /** A length, the entry and a checksum. */
  private static long storedSize(LogEntryProto entry) {
    int size = entry.getSerializedSize();
    return (long) CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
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
    Wire.close(lock);
  }
}
