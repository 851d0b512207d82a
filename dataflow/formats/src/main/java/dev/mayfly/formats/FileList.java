package dev.mayfly.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.InputFile.Contents;
import dev.mayfly.formats.file.Share;
import dev.mayfly.formats.listing.FileRuns;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task's payload: its files and its share of them. A key is stored as what differs from the one
 * before.
 *
 * @param readers how many workers may read the table at once
 */
public record FileList(List<InputFile> files, Share share, int readers) {
  private static final int VERSION = 3;

  /** The same, followed by each file's amendments. */
  private static final int AMENDED_VERSION = 4;

  /** The same as the first, followed by each file's time. */
  private static final int DATED_VERSION = 5;

  public byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream out = new DataOutputStream(bytes)) {
      boolean amended = files.stream().anyMatch(file -> file.amendments() != null);
      boolean dated = files.stream().anyMatch(file -> file.modifiedMs() != 0);
      out.writeByte(amended ? AMENDED_VERSION : dated ? DATED_VERSION : VERSION);
      out.writeLong(share.from());
      out.writeLong(share.to());
      out.writeLong(share.reach());
      out.writeInt(readers);
      out.writeInt(files.size());
      char[] previous = {};
      Map<Schema, Integer> schemas = new HashMap<>();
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
          write(file.written(), schemas, out);
        } else {
          write(file.run(), out);
        }
        previous = key;
      }
      if (amended) {
        writeAmendments(out);
      } else if (dated) {
        for (InputFile file : files) {
          out.writeLong(file.modifiedMs());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** What the files share, such as a delete file, is written once. */
  private void writeAmendments(DataOutputStream out) throws IOException {
    ObjectOutputStream objects = new ObjectOutputStream(out);
    for (InputFile file : files) {
      objects.writeObject(file.amendments());
    }
    objects.flush();
  }

  private static void readAmendments(List<InputFile> files, DataInputStream in) throws IOException {
    ObjectInputStream objects = new ObjectInputStream(in);
    try {
      for (int index = 0; index < files.size(); index++) {
        files.set(index, files.get(index).amendedBy((Amendments) objects.readObject()));
      }
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }

  private static void write(InputFile.@Nullable Run run, DataOutputStream out) throws IOException {
    out.writeInt(run == null ? 0 : run.fingerprints().length);
    if (run != null) {
      byte[] bytes = new byte[Integer.BYTES * run.fingerprints().length];
      ByteBuffer.wrap(bytes).asIntBuffer().put(run.fingerprints());
      out.write(bytes);
      out.writeUTF(run.after());
      out.writeUTF(run.last());
    }
  }

  /** Each list of columns is spelled out once, and after that is known by its number. */
  private static void write(
      @Nullable Contents written, Map<Schema, Integer> schemas, DataOutputStream out)
      throws IOException {
    out.writeBoolean(written != null);
    if (written == null) {
      return;
    }
    boolean isNew = schemas.putIfAbsent(written.columns(), schemas.size()) == null;
    out.writeInt(Objects.requireNonNull(schemas.get(written.columns())));
    if (isNew) {
      out.writeInt(written.columns().size());
      for (Schema.Column column : written.columns().columns()) {
        byte[] name = column.name().getBytes(UTF_8);
        out.writeInt(name.length);
        out.write(name);
        out.writeUTF(column.type().toString());
      }
    }
    out.writeLong(written.rows());
  }

  private static @Nullable Contents contents(List<Schema> schemas, DataInputStream in)
      throws IOException {
    if (!in.readBoolean()) {
      return null;
    }
    int number = in.readInt();
    if (number == schemas.size()) {
      List<Schema.Column> columns = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        String name = new String(in.readNBytes(in.readInt()), UTF_8);
        columns.add(new Schema.Column(name, Type.parse(in.readUTF())));
      }
      schemas.add(new Schema(columns));
    }
    return new Contents(schemas.get(number), in.readLong());
  }

  /** Bytes after the list are ignored, so a payload may be padded. */
  public static FileList decode(byte[] payload) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(payload));
    int version = in.readByte();
    if (version < VERSION || version > DATED_VERSION) {
      throw new BadInputException("This job was planned by another version of Mayfly.");
    }
    Share share = new Share(in.readLong(), in.readLong(), in.readLong());
    int readers = in.readInt();
    List<InputFile> files = new ArrayList<>();
    List<Schema> schemas = new ArrayList<>();
    String key = "";
    for (int left = in.readInt(); left > 0; left--) {
      key = key.substring(0, in.readUnsignedShort()).concat(in.readUTF());
      InputFile file = new InputFile(key, in.readLong(), in.readUTF(), checksums(in));
      files.add(
          file.isPublished()
              ? new InputFile(
                  key,
                  file.size(),
                  file.etag(),
                  file.checksums(),
                  in.readUTF(),
                  contents(schemas, in))
              : file.standingFor(run(in)));
    }
    if (version == AMENDED_VERSION) {
      readAmendments(files, in);
    } else if (version == DATED_VERSION) {
      for (int index = 0; index < files.size(); index++) {
        files.set(index, files.get(index).modifiedAt(in.readLong()));
      }
    }
    return new FileList(files, share, readers);
  }

  private static InputFile.@Nullable Run run(DataInputStream in) throws IOException {
    int[] fingerprints = new int[in.readInt()];
    if (fingerprints.length == 0) {
      return null;
    }
    ByteBuffer.wrap(in.readNBytes(Integer.BYTES * fingerprints.length))
        .asIntBuffer()
        .get(fingerprints);
    return new InputFile.Run(in.readUTF(), in.readUTF(), fingerprints);
  }

  /**
   * Names the files of the runs that a range of positions touches. A checkpoint knows a file by its
   * index, so a run that has been passed is padded to the number of its files.
   */
  FileList spelledOut(long position, long end, FileLister lister) throws IOException {
    List<InputFile> all = new ArrayList<>();
    List<InputFile> touched = new ArrayList<>();
    long start = 0;
    for (InputFile file : files) {
      if (start + file.size() < position) {
        all.addAll(Collections.nCopies(file.count() - 1, new InputFile(file.key(), 0, "")));
        all.add(file);
      } else if (start < end) {
        touched.add(file);
      }
      start += file.size();
    }
    all.addAll(FileRuns.spellOut(touched, _ -> true, lister));
    return new FileList(all, share, readers);
  }

  private static List<Integer> checksums(DataInputStream in) throws IOException {
    List<Integer> checksums = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      checksums.add(in.readInt());
    }
    return checksums;
  }
}
