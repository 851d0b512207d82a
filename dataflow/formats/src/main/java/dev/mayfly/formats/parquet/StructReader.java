package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.json.JsonSpelling;
import dev.mayfly.formats.json.StoredFields;
import dev.mayfly.formats.parquet.Footer.Field;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads some fields of a struct for JSON text, which is written only if something asks for it. */
final class StructReader implements StoredFields {

  private final Field struct;
  private final NestedReader writer;
  private final TypedPart whole;
  private final List<LeafCursor> cursors;

  private StructReader(Field struct, NestedReader writer) {
    this.whole = new TypedPart.Json(writer);
    this.struct = struct;
    this.writer = writer;
    this.cursors = writer.cursors();
  }

  /**
   * Takes the place of a reader of some paths, unless one of its leaves repeats or holds documents.
   */
  static FieldReader replacing(NestedReader reader, Field field) {
    return reader.isFlat() && !reader.hasDocuments()
        ? new FlatLeavesReader(reader.cursors(), new StructReader(field, reader))
        : reader;
  }

  @Override
  public void appendTo(Vector out, int[] rows, int count) {
    whole.appendTo(out, rows, count);
  }

  @Override
  public boolean extract(JsonPath path, int[] rows, int count, Vector out) {
    LeafCursor leaf = leafAt(path);
    if (leaf == null) {
      return false;
    }
    Vector values = leaf.values();
    if (values.isText()) {
      FlatLeavesReader.fill(out, values, rows, count);
      return true;
    }
    boolean fractions = values.type().equals(Type.DOUBLE) || values.type().scale() > 0;
    Vector written = fractions ? new Vector(Type.VARCHAR) : out;
    try {
      for (int index = 0; index < count; index++) {
        writer.appendSpelled(leaf, rows[index], written);
      }
      if (fractions) {
        new JsonSpelling().appendNumbers(written, out);
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable LeafCursor leafAt(JsonPath path) {
    Field field = struct;
    for (JsonPath.Step step : path.steps()) {
      field = field.child(step.key());
      if (field == null) {
        return null;
      }
    }
    for (LeafCursor cursor : cursors) {
      if (field.children().isEmpty() && cursor.column().field().chunk() == field.chunk()) {
        return cursor;
      }
    }
    return null;
  }
}
