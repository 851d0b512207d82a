package dev.mayfly.simulation.job;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A value that records the stages it went through, and the position that reads it next. */
public record Row(int value, int route) {
  private static final int BYTES = 2 * Integer.BYTES;

  /** What a stage makes of a value. */
  public static int through(int stage, int value) {
    return value * 8 + stage + 1;
  }

  public static ByteString encode(List<Row> rows) {
    ByteBuffer bytes = ByteBuffer.allocate(rows.size() * BYTES);
    rows.forEach(row -> bytes.putInt(row.value()).putInt(row.route()));
    return ByteString.copyFrom(bytes.flip());
  }

  /** The same rows in about this many bytes. */
  public static ByteString padded(ByteString encoded, int bytes) {
    return encoded.concat(ByteString.copyFrom(new byte[(bytes - encoded.size()) / BYTES * BYTES]));
  }

  /** No row has the value zero, so that begins the padding. */
  public static List<Row> decode(ByteString encoded) {
    ByteBuffer bytes = encoded.asReadOnlyByteBuffer();
    List<Row> rows = new ArrayList<>();
    while (bytes.hasRemaining() && bytes.getInt(bytes.position()) != 0) {
      rows.add(new Row(bytes.getInt(), bytes.getInt()));
    }
    return rows;
  }
}
