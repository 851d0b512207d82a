package dev.mayfly.operators.state;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.value.Dictionary;
import dev.mayfly.formats.value.Words;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The one stored form of rows. A block is its length, a checksum of the rest, where its texts
 * start, the columns, those texts, a tag and the row count. The tag holds the format's version,
 * whether the texts are {@linkplain #squeeze compressed} and the block's bucket. In an object, the
 * checksum also covers the block's {@link Place}.
 */
public final class Blocks {
  /** For {@link #encodeSorted}, rows must be sorted by so many of their numbers' highest bits. */
  public static final int SORTED_BITS = SortedGroups.SORTED_BITS;

  private static final int VERSION = 8;
  private static final int HEADER = 8;
  private static final int TRAILER = 8;
  private static final int COLUMNS = HEADER + Integer.BYTES;
  private static final int VERSION_SHIFT = 24;

  /** In the tag, above the bucket. */
  private static final int SQUEEZED = 1 << 23;

  /** Less text than this saves fewer bytes than a call of the library is worth. */
  private static final int LEAST_SQUEEZED_BYTES = 512;

  private static final int HAS_NULLS = 1;
  private static final int HAS_HIGHS = 2;

  /** The column is a list of texts, and each row's number among them. */
  private static final int IS_CODED = 4;

  /** The column's values follow the last column, among the {@link SortedGroups}. */
  private static final int COMES_LATER = 8;

  private static final int LEAST_SHARING_ROWS = 16;
  private static final int LEAST_SHARED_BYTES = 6;
  private static final int MOST_SHARED_BYTES = 255;

  private final Packer packer = new Packer();
  private final FewTexts fewTexts = new FewTexts();
  private @Nullable SortedGroups sorted;
  private boolean[] comesLater = {};
  private int[] codes = {};
  private byte[] scratch = new byte[COLUMNS + TRAILER];

  /** The bytes of all text columns, which compress better with no numbers between them. */
  private byte[] texts = {};

  private int textAt;
  private long[] lengths = {};
  private int at;

  /** Encodes a batch. An instance holds scratch space, so one thread uses it. */
  public byte[] encode(Batch batch, int bucket) {
    at = COLUMNS;
    textAt = 0;
    for (int column = 0; column < batch.width(); column++) {
      encodeColumn(batch.column(column), batch.size(), false);
    }
    return finish(batch.size(), bucket);
  }

  /** The same in fewer bytes, for one or more groups that are sorted by a number. */
  public byte[] encodeSorted(Batch batch, int bucket, KeyNumbering keys) {
    at = COLUMNS;
    textAt = 0;
    for (int column = 0; column < batch.width(); column++) {
      Vector vector = batch.column(column);
      encodeColumn(vector, batch.size(), KeyNumbering.isPlain(vector));
    }
    reserve(SortedGroups.mostBytes(batch));
    at = sorted().write(batch, keys, scratch, at);
    return finish(batch.size(), bucket);
  }

  /** Only large jobs load its classes. */
  private SortedGroups sorted() {
    sorted = sorted == null ? new SortedGroups() : sorted;
    return sorted;
  }

  private byte[] finish(int rows, int bucket) {
    // The reader copies whole words.
    int padded = textAt == 0 ? 0 : textAt + Vector.PADDING;
    byte[] block = new byte[at + padded + TRAILER];
    System.arraycopy(scratch, 0, block, 0, at);
    System.arraycopy(texts, 0, block, at, textAt);
    ByteBuffer.wrap(block).putInt(HEADER, at);
    return seal(block, VERSION << VERSION_SHIFT | bucket, rows);
  }

  private static byte[] seal(byte[] block, int tag, int rows) {
    ByteBuffer fields = ByteBuffer.wrap(block);
    fields.putInt(block.length - TRAILER, tag).putInt(block.length - Integer.BYTES, rows);
    fields.putInt(0, block.length).putInt(4, checksum(block));
    return block;
  }

  /** Whether a task's link is so slow that {@link #squeeze} takes less time than it saves. */
  public static boolean paysToSqueeze(TaskContext task) {
    return task.speeds().linkBytesPerSecond() < TextSqueezer.BYTES_PER_SECOND
        || Double.isFinite(task.speeds().storeBytesPerSecond());
  }

  /** The same rows with their texts compressed, or the same block if that saves little. */
  public static byte[] squeeze(byte[] block) {
    int start = textStart(block);
    int length = block.length - TRAILER - start;
    if (length < LEAST_SQUEEZED_BYTES || (tag(block) & SQUEEZED) != 0) {
      return block;
    }
    byte[] squeezed = TextSqueezer.squeeze(block, start, length, TRAILER);
    return block.length - squeezed.length < length / 8
        ? block
        : seal(squeezed, tag(block) | SQUEEZED, rows(block));
  }

  private static int textStart(byte[] block) {
    return ByteBuffer.wrap(block).getInt(HEADER);
  }

  private void encodeColumn(Vector vector, int rows, boolean later) {
    boolean[] nulls = vector.nulls();
    long[] highs = vector.highs();
    boolean coded = vector.isText() && fewTexts.find(vector, rows);
    scratch[at++] =
        (byte)
            ((nulls == null ? 0 : HAS_NULLS)
                | (highs == null ? 0 : HAS_HIGHS)
                | (coded ? IS_CODED : 0)
                | (later ? COMES_LATER : 0));
    if (coded) {
      reserve(Integer.BYTES);
      ByteBuffer.wrap(scratch).putInt(at, fewTexts.entries.size());
      at += Integer.BYTES;
      encodeText(fewTexts.entries, fewTexts.entries.size());
      pack(fewTexts.codes, rows);
    } else if (vector.isText()) {
      encodeText(vector, rows);
    } else if (!later) {
      pack(vector.longs(), rows);
    }
    if (highs != null) {
      pack(highs, rows);
    }
    reserve(rows);
    for (int first = 0; nulls != null && first < rows; first += Byte.SIZE) {
      int flags = 0;
      for (int row = first, end = Math.min(rows, first + Byte.SIZE); row < end; row++) {
        flags |= (nulls[row] ? 1 : 0) << (row - first);
      }
      scratch[at++] = (byte) flags;
    }
  }

  private void encodeText(Vector vector, int rows) {
    int[] offsets = vector.offsets();
    byte[] text = vector.bytes();
    int shared = sharedStart(text, offsets, rows);
    long[] sizes = lengths(rows);
    for (int row = 0; row < rows; row++) {
      sizes[row] = (long) offsets[row + 1] - offsets[row] - shared;
    }
    pack(sizes, rows);
    reserve(1);
    scratch[at++] = (byte) shared;
    long most = (long) textAt + offsets[rows] + Vector.PADDING;
    if (texts.length < most) {
      texts = Arrays.copyOf(texts, Math.toIntExact(most + most / 4));
    }
    int plain = shared == 0 ? offsets[rows] : shared;
    System.arraycopy(text, 0, texts, textAt, plain);
    textAt += plain;
    for (int row = 0; shared > 0 && row < rows; row++) {
      Words.copy(text, offsets[row] + shared, texts, textAt, (int) sizes[row]);
      textAt += (int) sizes[row];
    }
  }

  /** How many bytes all rows start with, as URLs and paths do, or zero if that saves little. */
  private static int sharedStart(byte[] text, int[] offsets, int rows) {
    int shared = rows < LEAST_SHARING_ROWS ? 0 : MOST_SHARED_BYTES;
    for (int row = 0; row < rows && shared >= LEAST_SHARED_BYTES; row++) {
      int start = offsets[row];
      shared = Math.min(shared, offsets[row + 1] - start);
      if (Words.difference(text, 0, text, start, shared) != 0) {
        shared = Arrays.mismatch(text, 0, shared, text, start, start + shared);
      }
    }
    return shared < LEAST_SHARED_BYTES ? 0 : shared;
  }

  private void pack(long[] values, int rows) {
    reserve(Packer.mostBytes(rows));
    at = packer.pack(values, rows, scratch, at);
  }

  /** Makes room for this many more bytes, and for the flags and counts that may follow them. */
  private void reserve(long bytes) {
    long most = at + bytes + TRAILER;
    if (scratch.length < most) {
      scratch = Arrays.copyOf(scratch, Math.toIntExact(most + most / 4));
    }
  }

  /** Replaces the batch's rows with the block's. */
  public void decode(byte[] block, Batch batch) {
    int rows = rows(block);
    batch.clear();
    at = COLUMNS;
    byte[] from = block;
    textAt = textStart(block);
    if ((tag(block) & SQUEEZED) != 0) {
      texts = TextSqueezer.expand(block, textAt, block.length - TRAILER - textAt, texts);
      from = texts;
      textAt = 0;
    }
    comesLater = comesLater.length < batch.width() ? new boolean[batch.width()] : comesLater;
    boolean anyLater = false;
    for (int column = 0; column < batch.width(); column++) {
      comesLater[column] = (block[at] & COMES_LATER) != 0;
      anyLater |= comesLater[column];
      decodeColumn(block, from, batch.column(column), rows);
    }
    batch.setSize(rows);
    if (anyLater) {
      sorted().read(block, at, batch, comesLater);
    }
  }

  private void decodeColumn(byte[] block, byte[] from, Vector vector, int rows) {
    int flags = block[at++];
    if ((flags & IS_CODED) != 0) {
      decodeCoded(block, from, vector, rows);
    } else if (vector.isText()) {
      decodeText(block, from, vector, rows);
    } else {
      vector.resize(rows);
      if ((flags & COMES_LATER) == 0) {
        unpack(block, vector.longs(), rows);
      }
    }
    if ((flags & HAS_HIGHS) != 0) {
      long[] highs = lengths(rows);
      unpack(block, highs, rows);
      for (int row = 0; row < rows; row++) {
        vector.setWide(row, highs[row], vector.getLong(row));
      }
    }
    if ((flags & HAS_NULLS) != 0) {
      decodeNulls(block, vector, rows);
    }
  }

  /** A null's value was stored as zero or as empty text. */
  private void decodeNulls(byte[] block, Vector vector, int rows) {
    int start = at;
    at += Math.ceilDiv(rows, Byte.SIZE);
    int first = start;
    while (first < at && block[first] == 0) {
      first++;
    }
    if (first < at) {
      boolean[] nulls = vector.nullFlags();
      for (int row = Byte.SIZE * (first - start); row < rows; row++) {
        nulls[row] = ((block[start + (row >>> 3)] >>> (row & 7)) & 1) != 0;
      }
    }
  }

  private void decodeText(byte[] block, byte[] from, Vector vector, int rows) {
    vector.resize(rows);
    long[] sizes = lengths(rows);
    unpack(block, sizes, rows);
    int shared = Byte.toUnsignedInt(block[at++]);
    int[] offsets = vector.offsets();
    for (int row = 0; row < rows; row++) {
      offsets[row + 1] = offsets[row] + shared + (int) sizes[row];
    }
    vector.reserveBytes(offsets[rows]);
    byte[] text = vector.bytes();
    if (shared == 0) {
      System.arraycopy(from, textAt, text, 0, offsets[rows]);
      textAt += offsets[rows];
      return;
    }
    int start = textAt;
    textAt += shared;
    for (int row = 0; row < rows; row++) {
      Words.copy(from, start, text, offsets[row], shared);
      Words.copy(from, textAt, text, offsets[row] + shared, (int) sizes[row]);
      textAt += (int) sizes[row];
    }
  }

  private void decodeCoded(byte[] block, byte[] from, Vector vector, int rows) {
    Vector entries = new Vector(vector.type());
    int count = ByteBuffer.wrap(block).getInt(at);
    at += Integer.BYTES;
    decodeText(block, from, entries, count);
    long[] wide = lengths(rows);
    unpack(block, wide, rows);
    codes = codes.length < rows ? new int[rows] : codes;
    for (int row = 0; row < rows; row++) {
      codes[row] = (int) wide[row];
    }
    vector.pick(new Dictionary(entries), codes, rows);
  }

  /** The trailer is the slack that the packer needs. */
  private void unpack(byte[] block, long[] values, int rows) {
    at = packer.unpack(block, at, values, rows);
  }

  private long[] lengths(int rows) {
    if (lengths.length < rows) {
      lengths = new long[Math.max(rows, 2 * lengths.length)];
    }
    return lengths;
  }

  public static int rows(byte[] block) {
    return ByteBuffer.wrap(block).getInt(block.length - Integer.BYTES);
  }

  /** The bucket that a block was encoded for. */
  public static int bucket(byte[] block) {
    return tag(block) & (SQUEEZED - 1);
  }

  /** Writes blocks one after another from this offset of the object, and returns their end. */
  public static long write(ObjectWriter out, long offset, Iterable<byte[]> blocks)
      throws IOException {
    long at = offset;
    for (byte[] block : blocks) {
      int placed = ByteBuffer.wrap(block).getInt(4) ^ new Place(out.key(), at).salt();
      out.write(ByteBuffer.allocate(HEADER).putInt(block.length).putInt(placed).array());
      out.write(block, HEADER, block.length - HEADER);
      at += block.length;
    }
    return at;
  }

  /** Whether the bytes that remain hold all of the block with which they start. */
  public static boolean startsWhole(ByteBuffer bytes) {
    return bytes.remaining() >= HEADER && bytes.getInt(bytes.position()) <= bytes.remaining();
  }

  /**
   * Reads and checks the next block.
   *
   * @param remaining the bytes left in the stream
   */
  public static byte[] read(InputStream in, long remaining, Place place) throws IOException {
    String key = place.key();
    byte[] header = in.readNBytes(HEADER);
    int length = header.length == HEADER ? ByteBuffer.wrap(header).getInt() : 0;
    if (length < HEADER + TRAILER || length > remaining) {
      throw new LostObjectException(key, "has a block of a wrong length");
    }
    byte[] block = Arrays.copyOf(header, length);
    boolean whole = in.readNBytes(block, HEADER, length - HEADER) == length - HEADER;
    int checksum = ByteBuffer.wrap(block).getInt(4) ^ place.salt();
    if (!whole || checksum != checksum(block)) {
      throw new LostObjectException(key, "has a block that fails its checksum");
    }
    if (version(block) != VERSION) {
      throw new BadInputException(
          key + " has format " + version(block) + "; this worker reads " + VERSION);
    }
    ByteBuffer.wrap(block).putInt(4, checksum);
    return block;
  }

  private static int version(byte[] block) {
    return tag(block) >>> VERSION_SHIFT;
  }

  private static int tag(byte[] block) {
    return ByteBuffer.wrap(block).getInt(block.length - TRAILER);
  }

  private static int checksum(byte[] block) {
    CRC32C checksum = new CRC32C();
    checksum.update(block, HEADER, block.length - HEADER);
    return (int) checksum.getValue();
  }
}
