package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.TextBuffer;
import dev.mayfly.formats.value.Words;
import java.io.IOException;
import tools.jackson.core.io.JsonStringEncoder;

/** Spells values as JSON. Dates, times, NaN and infinities are strings. */
public final class JsonValues {
  private static final byte[] NULL = "null".getBytes(UTF_8);

  private JsonValues() {}

  /** A key in its quotes, and the colon after it. */
  public static byte[] key(String name) {
    return ('"' + new String(escape(name), UTF_8) + "\":").getBytes(UTF_8);
  }

  public static void writeNull(TextBuffer text) throws IOException {
    text.append(NULL);
  }

  public static void write(Vector vector, int row, TextBuffer text) throws IOException {
    if (vector.isNull(row)) {
      writeNull(text);
    } else if (isBare(vector, row)) {
      text.appendValue(vector, row);
    } else {
      writeString(vector, row, text);
    }
  }

  /**
   * Writes text that is JSON as it is. Any other is a string, so it can't break what is around it.
   */
  public static void writeDocument(Vector vector, int row, TextBuffer text) throws IOException {
    int from = vector.offsets()[row];
    int to = vector.offsets()[row + 1];
    if (!vector.isNull(row) && JsonSyntax.isValue(vector.bytes(), from, to)) {
      text.append(vector.bytes(), from, to);
    } else {
      write(vector, row, text);
    }
  }

  /** Writes a value of any type that is not null as a string. */
  public static void writeString(Vector vector, int row, TextBuffer text) throws IOException {
    text.append('"');
    if (!vector.isText() || vector.type().isBinary()) {
      text.appendValue(vector, row);
    } else if (plainEnd(vector.bytes(), vector.offsets()[row], vector.offsets()[row + 1])
        < vector.offsets()[row + 1]) {
      text.append(escape(vector.getString(row)));
    } else {
      text.append(vector.bytes(), vector.offsets()[row], vector.offsets()[row + 1]);
    }
    text.append('"');
  }

  /** Returns the index of the first quote, backslash or control character, or {@code to}. */
  static int plainEnd(byte[] bytes, int from, int to) {
    int index = from;
    for (; index < to && index + Long.BYTES <= bytes.length; index += Long.BYTES) {
      long word = Words.at(bytes, index);
      long quotes = (word ^ (Words.ONES * '"')) - Words.ONES;
      long backslashes = (word ^ (Words.ONES * '\\')) - Words.ONES;
      long found = (quotes | backslashes | (word - Words.ONES * ' ')) & ~word & Words.HIGH_BITS;
      if (found != 0) {
        return Math.min(to, index + (Long.numberOfTrailingZeros(found) >>> 3));
      }
    }
    while (index < to
        && bytes[index] != '"'
        && bytes[index] != '\\'
        && (bytes[index] & 0xe0) != 0) {
      index++;
    }
    return Math.min(to, index);
  }

  private static byte[] escape(String value) {
    return JsonStringEncoder.getInstance().quoteAsUTF8(value);
  }

  private static boolean isBare(Vector vector, int row) {
    return switch (vector.type().kind()) {
      case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL -> true;
      case DOUBLE, REAL -> Double.isFinite(vector.getDouble(row));
      case VARCHAR,
          JSON,
          VARBINARY,
          UUID,
          DATE,
          TIME,
          INTERVAL,
          TIMESTAMP,
          TIMESTAMP_WITH_TIME_ZONE ->
          false;
      case ARRAY, MAP, ROW -> throw new IllegalArgumentException("NestedJson writes those");
    };
  }
}
