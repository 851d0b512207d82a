package dev.mayfly.scheduler.server.upgrade;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.replication.ReplicatedLog;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The entry that ends the log of an earlier release, with the state that it led to. It is a
 * format's number, as in any entry, and then a snapshot in gzip. An earlier release stops when it
 * meets it.
 */
final class StateEntry {
  private static final int FORMAT = EarlierLog.FORMAT + 1;

  /** No release's entries have this field. */
  private static final int STATE_FIELD = 150;

  private StateEntry() {}

  static byte[] of(byte[] snapshot) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(snapshot);
    }
    ByteArrayOutputStream entry = new ByteArrayOutputStream();
    CodedOutputStream fields = CodedOutputStream.newInstance(entry);
    fields.writeInt32(LogEntry.FORMAT_VERSION_FIELD_NUMBER, FORMAT);
    fields.writeByteArray(STATE_FIELD, packed.toByteArray());
    fields.flush();
    if (entry.size() > ReplicatedLog.MAX_ENTRY_BYTES) {
      throw new IOException(
          "the history is too large to upgrade, at %d MiB packed; run Mayfly 0.4.0 for 15 minutes with no jobs and a lower --max-history"
              .formatted(entry.size() >> 20));
    }
    return entry.toByteArray();
  }

  /** Empty for any other entry. */
  static Optional<InputStream> snapshotIn(byte[] entry) throws IOException {
    CodedInputStream fields = CodedInputStream.newInstance(entry);
    if (EarlierLog.formatOf(fields) != FORMAT) {
      return Optional.empty();
    }
    var _ = fields.readTag();
    return Optional.of(new GZIPInputStream(fields.readBytes().newInput()));
  }
}
