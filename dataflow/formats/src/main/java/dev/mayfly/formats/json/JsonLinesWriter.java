package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.text.TextWriter;
import java.io.IOException;
import java.io.OutputStream;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes an object a line, with every key. Dates, times, NaN and infinities are strings. */
public final class JsonLinesWriter extends TextWriter {
  private static final byte[] NULL = "null".getBytes(UTF_8);

  private final byte[][] keys;

  private JsonLinesWriter(Schema schema, OutputStream out) {
    super(out);
    keys = new byte[schema.size()][];
    for (int column = 0; column < keys.length; column++) {
      String name = new String(escape(schema.name(column)), UTF_8);
      keys[column] = ((column == 0 ? "\"" : ",\"") + name + "\":").getBytes(UTF_8);
    }
  }

  public static BatchWriter open(Schema schema, OutputStream out) {
    return new JsonLinesWriter(schema, out);
  }

  private static byte[] escape(String value) {
    return JsonStringEncoder.getInstance().quoteAsUTF8(value);
  }

  @Override
  protected void writeRow(Batch batch, int row) throws IOException {
    text.append('{');
    for (int column = 0; column < keys.length; column++) {
      text.append(keys[column]);
      Vector vector = batch.column(column);
      if (vector.isNull(row)) {
        text.append(NULL);
      } else if (isBare(vector, row)) {
        text.appendValue(vector, row);
      } else {
        text.append('"');
        if (vector.isText()) {
          text.append(escape(vector.getString(row)));
        } else {
          text.appendValue(vector, row);
        }
        text.append('"');
      }
    }
    text.append('}');
  }

  private static boolean isBare(Vector vector, int row) {
    return switch (vector.type().kind()) {
      case BOOLEAN, INTEGER, BIGINT, DECIMAL -> true;
      case DOUBLE -> Double.isFinite(vector.getDouble(row));
      case VARCHAR, DATE, TIMESTAMP -> false;
    };
  }
}
