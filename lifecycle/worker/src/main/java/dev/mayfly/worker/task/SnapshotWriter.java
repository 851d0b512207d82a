package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Slice;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Limits;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** Takes one snapshot. Small state stays inside the checkpoint, and the rest streams to storage. */
final class SnapshotWriter implements Snapshot {
  private final Writes writes;
  private final String jobFolder;
  private final Checkpoint.Builder checkpoint;
  private final boolean last;
  private final MessageDigest digest = Hashes.sha256();
  private final byte[] buffer = new byte[Limits.INLINE_STATE];
  private final DataOutputStream state = new DataOutputStream(new Sink());
  private int count;
  private @Nullable ObjectWriter object;

  SnapshotWriter(Writes writes, String jobFolder, Checkpoint.Builder checkpoint, boolean last) {
    this.last = last;
    this.writes = writes;
    this.jobFolder = jobFolder;
    this.checkpoint = checkpoint;
  }

  @Override
  public DataOutputStream state() {
    return state;
  }

  @Override
  public void keep(StoredObject kept) {
    checkpoint.addKept(ObjectRefs.toRef(kept));
  }

  @Override
  public boolean isLast() {
    return last;
  }

  /** Puts the state into the checkpoint. */
  void finish() throws IOException {
    if (object == null) {
      checkpoint.setState(Blob.newBuilder().setInline(ByteString.copyFrom(buffer, 0, count)));
      return;
    }
    StoredObject stored = spill().finish(0);
    Slice.Builder slice =
        Slice.newBuilder()
            .setName(stored.key().substring(jobFolder.length()))
            .setLength(stored.size())
            .setSha256(ByteString.copyFrom(digest.digest()));
    checkpoint.setState(Blob.newBuilder().setStored(slice));
  }

  private ObjectWriter spill() throws IOException {
    if (object == null) {
      object = writes.createState();
    }
    digest.update(buffer, 0, count);
    object.write(buffer, 0, count);
    count = 0;
    return object;
  }

  private final class Sink extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      if (count == buffer.length) {
        spill();
      }
      buffer[count++] = (byte) value;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (length <= buffer.length - count) {
        System.arraycopy(bytes, offset, buffer, count, length);
        count += length;
      } else {
        spill().write(bytes, offset, length);
        digest.update(bytes, offset, length);
      }
    }
  }
}
