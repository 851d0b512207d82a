package dev.mayfly.formats.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/**
 * Parquet has no type for a duration. Tools that are built on Arrow store a bare integer, and note
 * its unit in their own schema in the footer.
 */
final class DurationUnits {
  private static final List<String> NAMES =
      List.of("seconds", "milliseconds", "microseconds", "nanoseconds");

  /** Since Arrow 0.15, this comes before a message's length. */
  private static final int CONTINUATION = -1;

  private final List<String> units = new ArrayList<>();
  private final int leaves;

  private DurationUnits(int leaves) {
    this.leaves = leaves;
  }

  /**
   * The unit of each stored column, which is empty for one that is no duration. None if unknown.
   */
  static List<String> of(Footer footer, int leaves) {
    String encoded = footer.keys().get("ARROW:schema");
    if (encoded == null) {
      return List.of();
    }
    DurationUnits found = new DurationUnits(leaves);
    try {
      ByteBuffer bytes =
          ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).order(ByteOrder.LITTLE_ENDIAN);
      bytes.position(bytes.getInt(0) == CONTINUATION ? 2 * Integer.BYTES : Integer.BYTES);
      Schema schema = new Schema();
      Objects.requireNonNull(Message.getRootAsMessage(bytes).header(schema));
      found.add(schema.fieldsLength(), schema::fields, 0);
    } catch (RuntimeException notArrows) {
      // It is only a note, and the file is sound without it.
      return List.of();
    }
    return found.units.size() == leaves ? found.units : List.of();
  }

  private void add(int count, IntFunction<Field> fields, int depth) {
    Objects.checkIndex(depth, Footer.DEEPEST);
    for (int index = 0; index < count; index++) {
      Objects.checkIndex(units.size(), leaves);
      Field field = fields.apply(index);
      if (field.childrenLength() > 0) {
        add(field.childrenLength(), field::children, depth + 1);
      } else if (field.typeType() == Type.Duration) {
        units.add(NAMES.get(((Duration) field.type(new Duration())).unit()));
      } else {
        units.add("");
      }
    }
  }
}
