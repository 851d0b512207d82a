package dev.mayfly.tables.load;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.listing.KeyRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Some entries of the record, all of one bucket and in the order of their names. Its objects never
 * change.
 *
 * @param taken how many of its files had their rows loaded
 * @param names its lines of JSON, as one gzip member for each block
 * @param index its {@link PartIndex}
 * @param loadedMs the time of its commit, or zero if it has none yet or each line has its own
 */
public record Part(
    String first, String last, int files, int taken, Stored names, Stored index, long loadedMs) {
  /** An object, with the CRC-32C of each MiB. */
  public record Stored(String key, long size, List<Integer> checksums) {
    InputFile inFolder(String folder) {
      return new InputFile(key, size, "", checksums, folder);
    }

    private void write(DataOutputStream out) throws IOException {
      out.writeUTF(key);
      out.writeLong(size);
      for (int checksum : checksums) {
        out.writeInt(checksum);
      }
    }

    private static Stored read(DataInputStream in) throws IOException {
      String key = in.readUTF();
      long size = in.readLong();
      List<Integer> checksums = new ArrayList<>();
      for (long left = size; left > 0; left -= InputFile.BLOCK_BYTES) {
        checksums.add(in.readInt());
      }
      return new Stored(key, size, checksums);
    }
  }

  /** The keys of its objects. */
  public Stream<String> keys() {
    return Stream.of(names.key, index.key);
  }

  Part loadedAt(long timeMs) {
    return new Part(first, last, files, taken, names, index, timeMs);
  }

  String bucket() {
    return LoadedFile.bucketOf(first);
  }

  /** Whether it may have a name in a range of one bucket. */
  boolean overlaps(String from, String to) {
    return bucket().equals(LoadedFile.bucketOf(from))
        && KeyRange.compare(first, to) <= 0
        && KeyRange.compare(from, last) <= 0;
  }

  /** What tells the commit stage of it. */
  byte[] noteFor(String table) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeUTF(table);
    out.writeUTF(first);
    out.writeUTF(last);
    out.writeInt(files);
    out.writeInt(taken);
    names.write(out);
    index.write(out);
    return bytes.toByteArray();
  }

  /** Gives nothing if it is another table's. */
  static Optional<Part> inNote(ByteBuffer note, String table) throws IOException {
    byte[] bytes = new byte[note.remaining()];
    note.duplicate().get(bytes);
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
    return in.readUTF().equals(table)
        ? Optional.of(
            new Part(
                in.readUTF(),
                in.readUTF(),
                in.readInt(),
                in.readInt(),
                Stored.read(in),
                Stored.read(in),
                0))
        : Optional.empty();
  }
}
