package dev.mayfly.tables.write;

import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Passes bytes on, and takes the checksums that an {@link InputFile} has. */
public final class BlockChecksums extends OutputStream {
  private final OutputStream out;
  private final List<Integer> whole = new ArrayList<>();
  private final CRC32C current = new CRC32C();
  private long size;

  public BlockChecksums(OutputStream out) {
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
      int part =
          (int) Math.min(length - done, InputFile.BLOCK_BYTES - size % InputFile.BLOCK_BYTES);
      current.update(bytes, offset + done, part);
      done += part;
      size += part;
      if (size % InputFile.BLOCK_BYTES == 0) {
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
    if (size % InputFile.BLOCK_BYTES != 0) {
      all.add((int) current.getValue());
    }
    return all;
  }
}
