package dev.mayfly.api.task;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of input files for a {@link Catalog} or a {@link TaskContext}. If a file has
 * checksums, it fetches whole blocks, and delivers no byte of one before it has checked it.
 * Thread-safe, though each stream belongs to one thread.
 */
public final class CheckedInput {
  /** Streams a range as storage has it. */
  @FunctionalInterface
  public interface Source {
    InputStream read(InputFile file, long offset, long length) throws IOException;
  }

  /** Checked bytes, which never change. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Block(String key, long start, byte[] bytes) {
    boolean holds(InputFile file, long offset) {
      return key.equals(file.key()) && offset >= start && offset < start + bytes.length;
    }
  }

  /** The damage may have been done on the way. */
  private static final int MOST_READS = 4;

  private final Source source;

  /** Short reads of neighbours, such as Parquet's columns, would each fetch the same block. */
  private volatile @Nullable Block latest;

  public CheckedInput(Source source) {
    this.source = source;
  }

  /** Streams a range. The stream throws {@link BadInputException} at a corrupt block. */
  public InputStream read(InputFile file, long offset, long length) throws IOException {
    Objects.checkFromIndexSize(offset, length, file.size());
    return file.checksums().isEmpty()
        ? source.read(file, offset, length)
        : new Stream(file, offset, offset + length);
  }

  private final class Stream extends InputStream {
    private final InputFile file;
    private final long end;
    private long position;
    private @Nullable Block block = latest;
    private @Nullable InputStream stored;

    Stream(InputFile file, long position, long end) {
      this.file = file;
      this.position = position;
      this.end = end;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int at, int length) throws IOException {
      Objects.checkFromIndexSize(at, length, into.length);
      if (length == 0 || position == end) {
        return length == 0 ? 0 : -1;
      }
      if (block == null || !block.holds(file, position)) {
        block = fetch();
        latest = block;
      }
      int from = (int) (position - block.start());
      int count = (int) Math.min(end - position, Math.min(length, block.bytes().length - from));
      System.arraycopy(block.bytes(), from, into, at, count);
      position += count;
      return count;
    }

    private Block fetch() throws IOException {
      int blockBytes = file.blockBytes();
      int index = (int) (position / blockBytes);
      long start = (long) index * blockBytes;
      byte[] bytes = new byte[(int) Math.min(blockBytes, file.size() - start)];
      for (int reads = 0; reads < MOST_READS; reads++) {
        if (stored == null) {
          long blocksEnd = Math.min(file.size(), Math.ceilDiv(end, blockBytes) * blockBytes);
          stored = source.read(file, start, blocksEnd - start);
        }
        int count = stored.readNBytes(bytes, 0, bytes.length);
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, count);
        if (count == bytes.length && (int) crc.getValue() == file.checksums().get(index)) {
          return new Block(file.key(), start, bytes);
        }
        stored.close();
        stored = null;
      }
      throw new BadInputException(
          "%s is corrupt: the %d bytes at offset %d fail the checksum in its manifest"
              .formatted(file.key(), bytes.length, start));
    }

    @Override
    public void close() throws IOException {
      if (stored != null) {
        stored.close();
      }
    }
  }
}
