package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.Amendments;
import org.jspecify.annotations.Nullable;

/** Yields the first row of a vector in place of a column that the file lacks. */
record ConstantReader(Vector value) implements UnstoredReader {
  /** Null if the table gives the field no value. */
  static @Nullable ConstantReader of(
      @Nullable Amendments file, @Nullable StoredField field, Type type) {
    Object given = file == null || field == null ? null : file.valueOf(field.id());
    if (given == null) {
      return null;
    }
    Vector value = new Vector(type);
    value.append(given);
    return new ConstantReader(value);
  }

  @Override
  public void read(int count, Vector out) {
    out.appendRows(value, new int[count], 0, count);
  }
}
