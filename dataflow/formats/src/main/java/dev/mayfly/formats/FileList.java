package dev.mayfly.formats;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.file.Share;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A task's payload: its files and its share of them. A key is stored as what differs from the one
 * before.
 *
 * @param readers how many workers may read the table at once
 */
record FileList(List<InputFile> files, Share share, int readers) {
  private static final int VERSION = 2;

  byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream out = new DataOutputStream(bytes)) {
      out.writeByte(VERSION);
      out.writeLong(share.from());
      out.writeLong(share.to());
      out.writeLong(share.reach());
      out.writeInt(readers);
      out.writeInt(files.size());
      char[] previous = {};
      for (InputFile file : files) {
        char[] key = file.key().toCharArray();
        int shared = Math.max(0, Arrays.mismatch(previous, key));
        out.writeShort(shared);
        out.writeUTF(file.key().substring(shared));
        out.writeLong(file.size());
        out.writeUTF(file.etag());
        out.writeInt(file.checksums().size());
        for (int checksum : file.checksums()) {
          out.writeInt(checksum);
        }
        if (file.isPublished()) {
          out.writeUTF(file.folder());
        }
        previous = key;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Bytes after the list are ignored, so a payload may be padded. */
  static FileList decode(byte[] payload) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(payload));
    if (in.readByte() != VERSION) {
      throw new BadInputException("This job was planned by another version of Mayfly.");
    }
    Share share = new Share(in.readLong(), in.readLong(), in.readLong());
    int readers = in.readInt();
    List<InputFile> files = new ArrayList<>();
    String key = "";
    for (int left = in.readInt(); left > 0; left--) {
      key = key.substring(0, in.readUnsignedShort()).concat(in.readUTF());
      InputFile file = new InputFile(key, in.readLong(), in.readUTF(), checksums(in));
      files.add(
          file.isPublished()
              ? new InputFile(key, file.size(), file.etag(), file.checksums(), in.readUTF())
              : file);
    }
    return new FileList(files, share, readers);
  }

  private static List<Integer> checksums(DataInputStream in) throws IOException {
    List<Integer> checksums = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      checksums.add(in.readInt());
    }
    return checksums;
  }
}
