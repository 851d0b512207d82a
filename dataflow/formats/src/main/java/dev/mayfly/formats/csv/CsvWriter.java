package dev.mayfly.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.text.ByteOrderMark;
import dev.mayfly.formats.text.TextWriter;
import dev.mayfly.formats.value.TextBuffer;
import java.io.IOException;
import java.io.OutputStream;

/** Writes CSV in UTF-8. A null is an empty field, and an empty string is {@code ""}. */
public final class CsvWriter extends TextWriter {

  private CsvWriter(OutputStream out) {
    super(new TextBuffer(out));
  }

  public static BatchWriter open(Schema schema, boolean header, OutputStream out)
      throws IOException {
    CsvWriter writer = new CsvWriter(out);
    for (int column = 0; header && column < schema.size(); column++) {
      byte[] name = schema.name(column).getBytes(UTF_8);
      writer.writeText(name, 0, name.length);
      writer.text.append(column + 1 < schema.size() ? ',' : '\n');
    }
    return writer;
  }

  @Override
  protected void writeRow(Batch batch, int row) throws IOException {
    for (int column = 0; column < batch.width(); column++) {
      if (column > 0) {
        text.append(',');
      }
      Vector vector = batch.column(column);
      if (vector.isNull(row)) {
        continue;
      }
      if (vector.isText()
          && (!vector.type().isBinary() || vector.offsets()[row] == vector.offsets()[row + 1])) {
        writeText(vector.bytes(), vector.offsets()[row], vector.offsets()[row + 1]);
      } else {
        text.appendValue(vector, row);
      }
    }
  }

  private void writeText(byte[] bytes, int from, int to) throws IOException {
    if (!needsQuotes(bytes, from, to)) {
      text.append(bytes, from, to);
      return;
    }
    text.append('"');
    for (int index = from; index < to; index++) {
      if (bytes[index] == '"') {
        text.append('"');
      }
      text.append(bytes[index]);
    }
    text.append('"');
  }

  private static boolean needsQuotes(byte[] bytes, int from, int to) {
    if (from == to || bytes[from] == ' ' || bytes[from] == ByteOrderMark.FIRST) {
      return true;
    }
    for (int index = from; index < to; index++) {
      byte b = bytes[index];
      if (b == ',' || b == '"' || (b >= 0 && b < ' ')) {
        return true;
      }
    }
    return false;
  }
}
