package dev.mayfly.formats.compressed;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * A place from which decompression can go on.
 *
 * @param text how many bytes come out before it
 * @param stored the offset in the file from which to read
 * @param state what the decompressor must remember there, or nothing at the start of a frame
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Mark(long text, long stored, byte[] state) {
  public static final Mark START = new Mark(0, 0, new byte[0]);

  public static Mark read(DataInput in) throws IOException {
    Mark mark = new Mark(in.readLong(), in.readLong(), new byte[in.readInt()]);
    in.readFully(mark.state);
    return mark;
  }

  public void write(DataOutput out) throws IOException {
    out.writeLong(text);
    out.writeLong(stored);
    out.writeInt(state.length);
    out.write(state);
  }
}
