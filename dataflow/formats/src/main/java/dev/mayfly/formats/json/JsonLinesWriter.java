package dev.mayfly.formats.json;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.text.TextWriter;
import dev.mayfly.formats.value.TextBuffer;
import java.io.IOException;
import java.io.OutputStream;

/** Writes an object a line, with every key. */
public final class JsonLinesWriter extends TextWriter {
  private final byte[][] keys;
  private final boolean[] nested;

  private JsonLinesWriter(Schema schema, TextBuffer text) {
    super(text);
    keys = new byte[schema.size()][];
    nested = new boolean[schema.size()];
    for (int column = 0; column < keys.length; column++) {
      keys[column] = JsonValues.key(schema.name(column));
      nested[column] = schema.type(column).isNested();
    }
  }

  public static BatchWriter open(Schema schema, OutputStream out) {
    return open(schema, out, false);
  }

  /** With {@code namesZones}, an instant ends in the name of its zone, as SQL shows it. */
  public static BatchWriter open(Schema schema, OutputStream out, boolean namesZones) {
    return new JsonLinesWriter(schema, new TextBuffer(out, namesZones));
  }

  @Override
  protected void writeRow(Batch batch, int row) throws IOException {
    text.append('{');
    for (int column = 0; column < keys.length; column++) {
      if (column > 0) {
        text.append(',');
      }
      text.append(keys[column]);
      Vector values = batch.column(column);
      if (nested[column] && !values.isNull(row)) {
        text.append(values.bytes(), values.offsets()[row], values.offsets()[row + 1]);
      } else {
        JsonValues.write(values, row, text);
      }
    }
    text.append('}');
  }
}
