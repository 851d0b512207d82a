package dev.mayfly.formats.file;

import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Passes bytes on, and takes the checksums that an {@link InputFile} has. */
public final class BlockChecksums extends OutputStream {
  private final OutputStream out;
  private final int blockBytes;
  private final List<Integer> whole = new ArrayList<>();
  private final CRC32C current = new CRC32C();
  private long size;

  /** For the blocks that a manifest has. */
  public BlockChecksums(OutputStream out) {
    this(out, InputFile.BLOCK_BYTES);
  }

  /** For smaller ones, whose size is a power of two. */
  public BlockChecksums(OutputStream out, int blockBytes) {
    this.blockBytes = blockBytes;
    this.out = out;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    out.write(bytes, offset, length);
    for (int done = 0; done < length; ) {
      int part = (int) Math.min(length - done, blockBytes - size % blockBytes);
      current.update(bytes, offset + done, part);
      done += part;
      size += part;
      if (size % blockBytes == 0) {
        whole.add((int) current.getValue());
        current.reset();
      }
    }
  }

  public long size() {
    return size;
  }

  public List<Integer> checksums() {
    List<Integer> all = new ArrayList<>(whole);
    if (size % blockBytes != 0) {
      all.add((int) current.getValue());
    }
    return all;
  }
}
