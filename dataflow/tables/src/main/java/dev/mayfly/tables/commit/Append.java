package dev.mayfly.tables.commit;

import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.write.Tally;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The files of a statement that only adds rows, as one commit stage offers them to another.
 *
 * @param used as {@link Loads#listOf} gives it
 */
record Append(Commit.Planned planned, String used, List<File> files) {
  /** A worker of another release leaves the offer to its own job. */
  private static final int FORMAT = 3;

  /** A data file, and what its writer noted of it. */
  record File(StoredObject object, ByteBuffer note) {}

  static TableCommit.Offer offer(Commit.Planned planned, String used, TaskContext context)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeByte(FORMAT);
    out.writeUTF(planned.uuid());
    out.writeInt(planned.schema());
    out.writeInt(planned.partitioning());
    out.writeUTF(used);
    List<StoredObject> objects = new ArrayList<>();
    for (Segment segment : context.input(0)) {
      StoredObject object = segment.object();
      objects.add(object);
      byte[] note = bytesOf(context.note(segment));
      out.writeUTF(object.key());
      out.writeLong(object.size());
      out.writeInt(object.crc32c());
      out.writeLong(object.rows());
      out.writeInt(note.length);
      out.write(note);
      if (bytes.size() > TableCommit.Offer.MOST_BYTES
          || object.key().endsWith("." + Tally.EXTENSION)) {
        return TableCommit.Offer.NONE;
      }
    }
    return new TableCommit.Offer(
        ByteBuffer.wrap(bytes.toByteArray()),
        objects.stream().map(StoredObject::key).toList(),
        objects.stream().mapToLong(StoredObject::rows).sum());
  }

  static Optional<Append> read(ByteBuffer offer) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytesOf(offer)));
    if (in.readByte() != FORMAT) {
      return Optional.empty();
    }
    var planned = new Commit.Planned(in.readUTF(), in.readInt(), in.readInt(), null);
    String used = in.readUTF();
    List<File> files = new ArrayList<>();
    while (in.available() > 0) {
      var object = new StoredObject(in.readUTF(), in.readLong(), in.readInt(), in.readLong());
      files.add(new File(object, ByteBuffer.wrap(in.readNBytes(in.readInt()))));
    }
    return Optional.of(new Append(planned, used, files));
  }

  private static byte[] bytesOf(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.duplicate().get(bytes);
    return bytes;
  }
}
