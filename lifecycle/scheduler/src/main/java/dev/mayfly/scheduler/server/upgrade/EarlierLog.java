package dev.mayfly.scheduler.server.upgrade;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SavedState;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.List;

/** The part of a log that is from before levels, which is always its beginning. */
final class EarlierLog {
  /** That of 0.4.0's entries and snapshots. Earlier releases have lower ones. */
  static final int FORMAT = 3;

  /** Enough for a snapshot's length and format. */
  private static final int HEADER_BYTES = 16;

  private byte[] snapshot = {};
  private final List<byte[]> entries = new ArrayList<>();
  private int lastFormat;

  /** Returns whether the entry belongs to it, and so is kept. */
  boolean add(byte[] entry) throws IOException {
    return takes(formatOf(CodedInputStream.newInstance(entry))) && entries.add(entry);
  }

  /** Returns whether it begins with this snapshot. Another is left unread. */
  boolean beginWith(BufferedInputStream state) throws IOException {
    state.mark(HEADER_BYTES);
    CodedInputStream header = CodedInputStream.newInstance(state.readNBytes(HEADER_BYTES));
    state.reset();
    var _ = header.readRawVarint32();
    if (takes(formatOf(header))) {
      snapshot = state.readAllBytes();
    }
    return snapshot.length > 0;
  }

  private boolean takes(int format) {
    boolean earlier = format >= 1 && format <= FORMAT;
    lastFormat = earlier ? format : lastFormat;
    return earlier;
  }

  /** Every release writes the format as the first field. */
  static int formatOf(CodedInputStream message) throws IOException {
    return WireFormat.getTagFieldNumber(message.readTag()) == 1 ? message.readInt32() : 0;
  }

  boolean isEmpty() {
    return lastFormat == 0;
  }

  /** Whether a release before 0.4.0 wrote all of it. */
  boolean isAllOlder() {
    return !isEmpty() && lastFormat < FORMAT;
  }

  /** Returns the state that it led to, as a snapshot of this release. */
  byte[] translate() throws IOException {
    Sequels sequels = new Sequels();
    for (byte[] bytes : entries) {
      LogEntry entry = LogEntry.parseFrom(bytes);
      requireLastFormat(entry.getFormatVersion() == FORMAT);
      entry.getRecordsList().forEach(sequels::note);
    }
    Translation translation = new Translation(sequels);
    if (snapshot.length > 0) {
      translation.restore(relabelledSnapshot());
    }
    for (byte[] entry : entries) {
      for (LogRecord record : LogEntry.parseFrom(entry).getRecordsList()) {
        translation.apply(record);
      }
    }
    return translation.finish();
  }

  /** The snapshots of the first level only add fields to those of 0.4.0. */
  private InputStream relabelledSnapshot() throws IOException {
    InputStream rest = new ByteArrayInputStream(snapshot);
    SavedState header = SavedState.parseDelimitedFrom(rest);
    requireLastFormat(header.getFormatVersion() == FORMAT && !header.getEarlierRules());
    ByteArrayOutputStream start = new ByteArrayOutputStream();
    header.toBuilder().setFormatVersion(Translation.LEVEL).build().writeDelimitedTo(start);
    return new SequenceInputStream(new ByteArrayInputStream(start.toByteArray()), rest);
  }

  private static void requireLastFormat(boolean holds) throws DeclinedException {
    if (!holds) {
      throw DeclinedException.needsSnapshot("an earlier release wrote some of it");
    }
  }
}
