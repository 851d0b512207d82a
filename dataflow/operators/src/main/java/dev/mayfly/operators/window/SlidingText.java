package dev.mayfly.operators.window;

import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Joins a frame's texts or arrays. It holds each one with the separator before it. */
final class SlidingText extends Sliding {
  private static final int MAX_BYTES = 16 << 20;

  private final byte[] separator;
  private final boolean once;
  private final String made;
  private byte[] bytes = {};
  private int from;
  private int to;
  private long count;

  SlidingText(WindowCall.Concatenation call, Frame frame, Partition partition, Setup setup)
      throws IOException {
    super(frame, call.column(), partition, setup);
    this.separator = call.separator().getBytes(StandardCharsets.UTF_8);
    this.once = call.once();
    this.made =
        call.type().isNested()
            ? "An ARRAY_AGG or a MAP_AGG makes a value"
            : "A STRING_AGG makes a text";
    if (setup.saved() != null) {
      count = setup.saved().readLong();
      bytes = setup.saved().readArray();
      to = bytes.length;
    }
  }

  private int size(Vector texts, int row) {
    return separator.length + texts.offsets()[row + 1] - texts.offsets()[row];
  }

  @Override
  void clear() {
    from = 0;
    to = 0;
    count = 0;
  }

  @Override
  boolean enter(Vector values, int row) {
    int size = size(values, row);
    int needed = to - from + size;
    if (needed - separator.length > MAX_BYTES) {
      throw new BadInputException(made + " of more than 16 MiB");
    } else if (to + size > bytes.length) {
      bytes = Arrays.copyOfRange(bytes, from, from + 2 * needed);
      to -= from;
      from = 0;
    }
    System.arraycopy(separator, 0, bytes, to, separator.length);
    System.arraycopy(
        values.bytes(),
        values.offsets()[row],
        bytes,
        to + separator.length,
        size - separator.length);
    to += size;
    count++;
    return true;
  }

  @Override
  void leave(Vector values, int row) {
    from += size(values, row);
    count--;
  }

  @Override
  public void write(Vector out) {
    if (count == 0 || (once && partition.row() < partition.end() - 1)) {
      out.appendNull();
    } else {
      out.appendUtf8(bytes, from + separator.length, to - from - separator.length);
    }
  }

  @Override
  public void save(StateWriter out) throws IOException {
    super.save(out);
    out.writeLong(count);
    out.writeArray(Arrays.copyOfRange(bytes, from, to));
  }
}
