package dev.mayfly.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.formats.RowFilter;
import java.util.function.LongSupplier;
import org.apache.parquet.format.RowGroup;

/** Yields each row's {@link StoredField#PATH} or {@link StoredField#POSITION}. */
record RowIdReader(int fieldId, String key, LongSupplier nextRow) implements UnstoredReader {
  static boolean reads(int fieldId) {
    return fieldId == StoredField.PATH.id() || fieldId == StoredField.POSITION.id();
  }

  @Override
  public RowFilter.Bounds bounds(RowGroup group, Footer footer) {
    if (!isPath()) {
      return RowFilter.Bounds.UNKNOWN;
    }
    Vector range = new Vector(Type.VARCHAR);
    read(2, range);
    return new RowFilter.Bounds(range, true, false);
  }

  private boolean isPath() {
    return fieldId == StoredField.PATH.id();
  }

  @Override
  public void read(int count, Vector out) {
    byte[] path = key.getBytes(UTF_8);
    long first = nextRow.getAsLong();
    for (int row = 0; row < count; row++) {
      if (isPath()) {
        out.appendUtf8(path, 0, path.length);
      } else {
        out.appendLong(first + row);
      }
    }
  }
}
