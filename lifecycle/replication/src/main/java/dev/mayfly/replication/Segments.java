package dev.mayfly.replication;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass over a member's segments before Ratis opens them. Ratis would take a segment of zeros
 * for an empty one, and would not notice that the log does not go on from the snapshot.
 */
final class Segments {
  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);

  private final LogSettings settings;
  private final long covered;
  private Position lastRead = Position.EMPTY;

  /** The openings of terms after the snapshot. */
  final List<Opening> openings = new ArrayList<>();

  /** Segments that end before the snapshot does, or all if it overruled them. Oldest first. */
  final List<Path> outdated = new ArrayList<>();

  /** Segments that still list the members from before the cluster grew. */
  final List<LogSegmentPath> ofOtherMembers = new ArrayList<>();

  /** The last entry of the snapshot or the log. */
  long last;

  /** As far as one segment can be read. */
  private final class Reading {
    long next;
    long bytes;
    boolean listsOthers;

    Reading(LogSegmentPath segment) {
      next = number(segment, 1);
      try {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            RatisOptions.MAX_RECORD,
            CorruptionPolicy.EXCEPTION,
            null,
            this::add);
      } catch (IOException | IllegalStateException e) {
        LOG.warn("Cannot read {} from entry {} on: {}", segment.getPath(), next, e.getMessage());
      }
    }

    /** An entry is stored as a length, its bytes and a checksum. */
    private void add(LogEntryProto entry) {
      if (entry.getIndex() != next) {
        throw new IllegalStateException("entry " + entry.getIndex() + " is in its place");
      }
      int size = entry.getSerializedSize();
      bytes += bytes == 0 ? SegmentedRaftLogFormat.getHeaderLength() : 0;
      bytes += (long) CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
      listsOthers |= StoredMembers.haveOutgrown(entry, settings);
      lastRead = new Position(entry.getTerm(), next);
      if (next++ > covered) {
        Opening.of(entry).ifPresent(openings::add);
      }
    }
  }

  /**
   * Cuts off a torn end, and throws if anything else is wrong.
   *
   * @param snapshot the snapshot's last entry, or {@link Position#EMPTY}
   */
  Segments(LogSettings settings, List<Path> files, Position snapshot) throws IOException {
    this.settings = settings;
    covered = snapshot.index();
    last = covered;
    long acknowledged = settings.members().size() == 1 ? Acknowledged.read(settings) : -1;
    List<LogSegmentPath> all = among(files);
    for (LogSegmentPath segment : all) {
      if (!isOpen(segment) && number(segment, 2) < covered) {
        outdated.add(segment.getPath());
      } else {
        check(segment, acknowledged);
      }
    }
    if (lastRead.isBefore(snapshot)) {
      // Ratis would vote and stand by the last of these entries, and not by the snapshot.
      outdated.clear();
      all.forEach(segment -> outdated.add(segment.getPath()));
      ofOtherMembers.clear();
      openings.clear();
      last = covered;
    }
    if (last < acknowledged) {
      throw lost("the newest segment is missing", acknowledged);
    }
  }

  /** Ratis deletes an open segment that is empty as it looks at it, and leaves it out. */
  static List<LogSegmentPath> among(List<Path> files) {
    return files.stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  static boolean isOpen(LogSegmentPath segment) {
    return segment.getPath().toFile().getName().startsWith("log_inprogress_");
  }

  /** The first or the second in its name: its first entry, or the last of one that is closed. */
  private static long number(LogSegmentPath segment, int place) {
    String[] numbers = segment.getPath().toFile().getName().split("\\D+", -1);
    return Long.parseLong(numbers[place]);
  }

  private void check(LogSegmentPath segment, long acknowledged) throws IOException {
    Path file = segment.getPath();
    long first = number(segment, 1);
    if (first > last + 1) {
      throw new IOException(
          "entries %d to %d are in no snapshot or segment before %s"
              .formatted(last + 1, first - 1, file));
    }
    Reading reading = new Reading(segment);
    last = Math.max(last, reading.next - 1);
    boolean clean = endsAt(file, reading.bytes);
    if (!isOpen(segment) && (!clean || reading.next - 1 != number(segment, 2))) {
      throw new IOException(file + " is damaged from entry " + reading.next + " on");
    }
    if (isOpen(segment) && last < acknowledged) {
      throw lost(file + " is damaged", acknowledged);
    }
    if (!clean) {
      cutTornEnd(file, reading.bytes);
    }
    if (reading.next - 1 < covered) {
      outdated.add(file);
    } else if (reading.listsOthers) {
      ofOtherMembers.add(segment);
    }
  }

  private IOException lost(String cause, long acknowledged) {
    return new IOException(
        "%s, and entries %d to %d were acknowledged. Restore a backup, or delete %s to start without them"
            .formatted(cause, last + 1, acknowledged, Acknowledged.file(settings)));
  }

  /**
   * Ratis fills a segment with zeros ahead of its entries. One with no entry may have its header.
   */
  private static boolean endsAt(Path segment, long length) throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    int header = Math.min(bytes.length, SegmentedRaftLogFormat.getHeaderLength());
    int from = Math.max((int) length, SegmentedRaftLogFormat.matchHeader(bytes, 0, header));
    return from >= bytes.length
        || SegmentedRaftLogFormat.isTerminator(bytes, from, bytes.length - from);
  }

  /**
   * A power cut can leave any part of the last write, which was never acknowledged. Of several
   * members, the others supply again whatever else is cut off.
   */
  private void cutTornEnd(Path segment, long length) throws IOException {
    Path copy = settings.dir().resolve("torn-segment");
    Files.copy(segment, copy, StandardCopyOption.REPLACE_EXISTING);
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.truncate(length);
    }
    LOG.warn("Cut {} at byte {} and kept a copy in {}", segment, length, copy);
  }
}
