package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.ColumnNames;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the value at one path in JSON text. It passes over other values by their quotes and
 * brackets alone, and stops at the one it wants, so it costs a fraction of a parse. One thread uses
 * it.
 */
public final class JsonExtractor {
  public static final int ABSENT = -1;

  private final List<byte @Nullable []> keys = new ArrayList<>();
  private final int[] indexes;
  private final Escapes escapes = new Escapes();
  private final JsonSpelling spelling = new JsonSpelling();

  /** How text starts if each key is the first of its object, as in Parquet read for this path. */
  private final byte[] shortcut;

  private final int shortcutSteps;
  private byte[] bytes = {};
  private int start;
  private int end;

  /** Whether the last string that was passed needs decoding. */
  private boolean escaped;

  public JsonExtractor(JsonPath path) {
    for (JsonPath.Step step : path.steps()) {
      keys.add(step.key() == null ? null : step.key().getBytes(UTF_8));
    }
    indexes = path.steps().stream().mapToInt(JsonPath.Step::index).toArray();
    ByteArrayOutputStream opening = new ByteArrayOutputStream();
    int steps = 0;
    for (JsonPath.Step step : path.steps()) {
      if (step.key() == null) {
        break;
      }
      opening.write('{');
      opening.writeBytes(JsonValues.key(step.key()));
      steps++;
    }
    shortcut = opening.toByteArray();
    shortcutSteps = steps;
  }

  /**
   * Appends the value as {@link JsonSpelling} writes it, or null if there is none. Blank text has
   * none.
   *
   * @param plain whether to append a string without its quotes and escapes, and JSON's null as null
   * @throws ArithmeticException if the text on the way is not JSON
   */
  public void extract(Vector text, int row, boolean plain, Vector out) {
    int at = find(text, row);
    if (at == ABSENT) {
      out.appendNull();
      return;
    }
    int after = pastValue(at);
    if (plain && bytes[at] == 'n') {
      out.appendNull();
    } else if (plain && bytes[at] == '"') {
      appendContent(at, after, out);
    } else {
      appendSpelled(at, after, out);
    }
  }

  /**
   * Appends the next member of an array or an object: its index or key, and its value as JSON. Any
   * other value is its own only member, with a null key.
   *
   * @param offset 0 for the first member, and then what the last call returned
   * @param index how many members came before
   * @return where to go on, or {@link #ABSENT} if there was no member left
   */
  public int nextMember(Vector text, int row, int offset, int index, Vector names, Vector values) {
    int value = find(text, row);
    if (value == ABSENT || (bytes[value] != '{' && bytes[value] != '[')) {
      if (value == ABSENT || index > 0) {
        return ABSENT;
      }
      names.appendNull();
      appendSpelled(value, pastValue(value), values);
      return 0;
    }
    int at = pastSpaces(index == 0 ? value + 1 : start + offset);
    if (bytes[at] == (bytes[value] == '{' ? '}' : ']')) {
      return ABSENT;
    }
    at = index == 0 ? at : past(',', at);
    if (bytes[value] == '{') {
      require(bytes[at] == '"');
      int after = pastString(at);
      appendContent(at, after, names);
      at = past(':', pastSpaces(after));
    } else {
      names.appendString(Integer.toString(index));
    }
    int after = pastValue(at);
    appendSpelled(at, after, values);
    return after - start;
  }

  /** Appends the number of elements of the array at the path, 0 for another value, or null. */
  public void countElements(Vector text, int row, Vector out) {
    int value = find(text, row);
    if (value == ABSENT) {
      out.appendNull();
      return;
    }
    int count = 0;
    if (bytes[value] == '[') {
      for (int at = pastSpaces(value + 1); bytes[at] != ']'; count++) {
        at = pastSpaces(pastValue(count == 0 ? at : past(',', at)));
      }
    } else {
      pastValue(value);
    }
    out.appendLong(count);
  }

  /** Returns where the value starts. */
  private int find(Vector text, int row) {
    bytes = text.bytes();
    start = text.offsets()[row];
    end = text.offsets()[row + 1];
    int stop = Math.min(end, start + shortcut.length);
    boolean quick = stop > start && Arrays.equals(bytes, start, stop, shortcut, 0, shortcut.length);
    if (!quick && spacesEnd(start) == end) {
      return ABSENT;
    }
    int at = pastSpaces(quick ? stop : start);
    for (int step = quick ? shortcutSteps : 0; step < indexes.length && at != ABSENT; step++) {
      at = child(at, keys.get(step), indexes[step]);
    }
    return at;
  }

  /** Appends what the string that was passed last stands for. */
  private void appendContent(int from, int to, Vector out) {
    if (escaped) {
      require(escapes.decode(bytes, from + 1, to - 1));
      out.appendUtf8(escapes.bytes(), 0, escapes.length());
    } else {
      out.appendUtf8(bytes, from + 1, to - from - 2);
    }
  }

  /** Returns where a member of the value at an index starts. */
  private int child(int value, byte @Nullable [] key, int index) {
    if (bytes[value] != (key == null ? '[' : '{')) {
      pastValue(value);
      return ABSENT;
    }
    int closer = key == null ? ']' : '}';
    int at = pastSpaces(value + 1);
    for (int passed = 0; bytes[at] != closer; passed++) {
      at = passed == 0 ? at : past(',', at);
      boolean found = passed == index;
      if (key != null) {
        require(bytes[at] == '"');
        int after = pastString(at);
        found =
            escaped
                ? decodesTo(at, after, key)
                : Arrays.equals(bytes, at + 1, after - 1, key, 0, key.length);
        at = past(':', pastSpaces(after));
      }
      if (found) {
        return at;
      }
      at = pastSpaces(pastValue(at));
    }
    return ABSENT;
  }

  private int past(char punctuation, int at) {
    require(bytes[at] == punctuation);
    return pastSpaces(at + 1);
  }

  /** Returns the index of the next byte that is no space. There must be one. */
  private int pastSpaces(int from) {
    int at = spacesEnd(from);
    require(at < end);
    return at;
  }

  private int spacesEnd(int from) {
    int at = from;
    while (at < end && isSpace(bytes[at])) {
      at++;
    }
    return at;
  }

  private int pastValue(int from) {
    byte first = bytes[from];
    if (first == '"') {
      return pastString(from);
    }
    int at = from + 1;
    if (first != '{' && first != '[') {
      while (at < end && !isSpace(bytes[at]) && ",]}".indexOf(bytes[at]) < 0) {
        at++;
      }
      require(isScalar(from, at));
      return at;
    }
    for (int depth = 1; depth > 0; ) {
      require(at < end);
      byte b = bytes[at];
      depth += b == '{' || b == '[' ? 1 : b == '}' || b == ']' ? -1 : 0;
      at = b == '"' ? pastString(at) : at + 1;
    }
    return at;
  }

  private boolean isScalar(int from, int to) {
    byte last = bytes[to - 1];
    if (last >= '0' && last <= '9') {
      return "-.0123456789".indexOf(bytes[from]) >= 0;
    }
    return switch (new String(bytes, from, to - from, UTF_8)) {
      case "true", "false", "null", "NaN" -> true;
      case "Infinity", "+Infinity", "-Infinity", "INF", "+INF", "-INF" -> true;
      default -> false;
    };
  }

  private int pastString(int from) {
    escaped = false;
    int at = JsonValues.plainEnd(bytes, from + 1, end);
    while (at < end && bytes[at] != '"') {
      escaped = true;
      at = JsonValues.plainEnd(bytes, at + (bytes[at] == '\\' ? 2 : 1), end);
    }
    require(at < end);
    return at + 1;
  }

  private void appendSpelled(int from, int to, Vector out) {
    spelling.clear();
    for (int at = from; at < to; ) {
      boolean punctuation = "{}[]:,".indexOf(bytes[at]) >= 0;
      int after = punctuation ? at + 1 : pastValue(at);
      if (!punctuation && bytes[at] != '"') {
        require(spelling.appendScalar(bytes, at, after));
      } else if (!punctuation && escaped) {
        require(escapes.decode(bytes, at + 1, after - 1));
        spelling.appendString(escapes.text());
      } else {
        spelling.append(bytes, at, after);
      }
      at = spacesEnd(after);
    }
    spelling.copyTo(out);
  }

  private boolean decodesTo(int from, int to, byte[] key) {
    require(escapes.decode(bytes, from + 1, to - 1));
    return Arrays.equals(escapes.bytes(), 0, escapes.length(), key, 0, key.length);
  }

  private static boolean isSpace(byte b) {
    return b == ' ' || b == '\n' || b == '\r' || b == '\t';
  }

  private void require(boolean wellFormed) {
    if (!wellFormed) {
      throw malformed();
    }
  }

  private ArithmeticException malformed() {
    return new ArithmeticException(
        ColumnNames.quote(new String(bytes, start, end - start, UTF_8))
            + " is not valid JSON (json_valid can guard against that)");
  }
}
