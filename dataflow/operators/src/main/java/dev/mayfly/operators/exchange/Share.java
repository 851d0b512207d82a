package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.StoredObject;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The payload of a task that reads an exchange. It is compressed, since the task that plans a stage
 * holds the payloads of all its tasks, and their keys are much alike.
 *
 * @param reads where its buckets lie, if that was known when it was planned. Otherwise there are
 *     none, and the task finds them in the segment lists of its stage's inputs.
 */
public record Share(Buckets buckets, List<Read> reads) {
  public byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        DataOutputStream out =
            new DataOutputStream(
                new BufferedOutputStream(new DeflaterOutputStream(bytes, deflater)))) {
      out.writeInt(buckets.from());
      out.writeInt(buckets.to());
      out.writeInt(buckets.count());
      out.writeInt(reads.size());
      for (Read read : reads) {
        out.writeUTF(read.object().key());
        out.writeLong(read.object().size());
        out.writeInt(read.object().crc32c());
        out.writeLong(read.offset());
        out.writeLong(read.length());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static Share decode(byte[] payload) throws IOException {
    try (DataInputStream in =
        new DataInputStream(
            new BufferedInputStream(new InflaterInputStream(new ByteArrayInputStream(payload))))) {
      Buckets buckets = new Buckets(in.readInt(), in.readInt(), in.readInt());
      List<Read> reads = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        StoredObject object = new StoredObject(in.readUTF(), in.readLong(), in.readInt(), 0);
        reads.add(new Read(object, in.readLong(), in.readLong()));
      }
      return new Share(buckets, reads);
    }
  }
}
