package dev.mayfly.formats.value;

import dev.mayfly.api.data.Vector;
import java.io.OutputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds what is written to the last value of a vector. */
public final class LastValue extends OutputStream {
  private @Nullable Vector vector;

  /** Appends an empty value, to which what follows is added. */
  public void start(Vector out) {
    vector = out;
    out.appendEmpty(1);
  }

  @Override
  public void write(int b) {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) {
    Vector out = Objects.requireNonNull(vector);
    int end = out.offsets()[out.size()];
    out.reserveBytes(Math.addExact(end, length));
    System.arraycopy(bytes, from, out.bytes(), end, length);
    out.offsets()[out.size()] = end + length;
  }
}
