package dev.mayfly.formats.parquet;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.file.BlockChecksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.apache.parquet.format.KeyValue;

/**
 * The checksums of small blocks that a table's file keeps in its footer. A manifest has one for
 * each MiB, and so a read of a narrow column would fetch a MiB or two of each row group. More of
 * them would swell every manifest, note and plan, whereas the footer is fetched anyway, and is
 * itself checked by the manifest's. See journal/fewer-bytes-in-tables.md.
 */
final class FineChecksums {
  static final int BLOCK_BYTES = 32 << 10;

  /**
   * Its value is Base64: the number of bytes before the footer, and then their blocks' CRC-32Cs.
   */
  private static final String KEY = "mayfly.crc32c";

  private FineChecksums() {}

  /** The footer's entries, given all that comes before it. A file of one MiB is fetched whole. */
  static List<KeyValue> entriesFor(BlockChecksums before) {
    if (before.size() <= InputFile.BLOCK_BYTES) {
      return List.of();
    }
    List<Integer> checksums = before.checksums();
    ByteBuffer value =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES * checksums.size()).putLong(before.size());
    checksums.forEach(value::putInt);
    return List.of(new KeyValue(KEY).setValue(Base64.getEncoder().encodeToString(value.array())));
  }

  /**
   * What to read a file's columns from: its bytes before the footer, if that has their checksums.
   */
  static InputFile columnsOf(InputFile file, Footer footer) {
    String text = file.isPublished() ? footer.keys().get(KEY) : null;
    if (text == null) {
      return file;
    }
    ByteBuffer value = ByteBuffer.wrap(Base64.getDecoder().decode(text));
    long size = value.getLong();
    List<Integer> checksums = new ArrayList<>();
    while (value.hasRemaining()) {
      checksums.add(value.getInt());
    }
    return new InputFile(file.key(), size, file.etag(), checksums, file.folder());
  }
}
