package dev.mayfly.formats.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.InputFile;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The keys that start with a prefix, are above {@code after}, and not above {@code last}. */
public record KeyRange(String prefix, String after, @Nullable String last) {
  /** The first files of a range, and what is left of it. */
  record Page(List<InputFile> files, @Nullable KeyRange rest) {}

  /** Orders keys as listings do. */
  public static int compare(String left, String right) {
    return Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));
  }

  public boolean contains(String key) {
    return key.startsWith(prefix) && compare(key, after) > 0 && !endsBefore(key);
  }

  boolean endsBefore(String key) {
    return last != null && compare(key, last) > 0;
  }

  KeyRange above(String key) {
    return new KeyRange(prefix, key, last);
  }

  KeyRange upTo(String key) {
    return new KeyRange(prefix, after, key);
  }

  Page firstPage(FileLister lister, int wanted) throws IOException {
    List<InputFile> files = lister.list(prefix, after, wanted);
    if (files.isEmpty() || endsBefore(files.getLast().key())) {
      return new Page(files.stream().takeWhile(file -> !endsBefore(file.key())).toList(), null);
    }
    String reached = files.getLast().key();
    return new Page(files, reached.equals(last) ? null : above(reached));
  }

  static byte[] encode(Collection<KeyRange> ranges) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeInt(ranges.size());
    for (KeyRange range : ranges) {
      out.writeUTF(range.prefix);
      out.writeUTF(range.after);
      out.writeUTF(Objects.requireNonNullElse(range.last, ""));
    }
    return bytes.toByteArray();
  }

  static List<KeyRange> decode(DataInputStream in) throws IOException {
    List<KeyRange> ranges = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      KeyRange open = new KeyRange(in.readUTF(), in.readUTF(), null);
      String last = in.readUTF();
      ranges.add(last.isEmpty() ? open : open.upTo(last));
    }
    return ranges;
  }
}
