package dev.mayfly.formats.json;

import dev.mayfly.api.data.Vector;

/** Tells whether text is one JSON value, as a JSON file's reader would. One thread uses it. */
public final class JsonChecker {
  /** The line break and the padding that {@link JsonSyntax} needs. */
  private static final int SPARE = 16;

  private byte[] line = {};

  /** The text that was checked last, in the form that {@link JsonSyntax} reads. */
  byte[] line() {
    return line;
  }

  public boolean isValid(Vector text, int row) {
    return isValid(text.bytes(), text.offsets()[row], text.offsets()[row + 1]);
  }

  public boolean isValid(byte[] bytes, int from, int to) {
    int length = to - from;
    if (line.length < length + SPARE) {
      line = new byte[2 * length + SPARE];
    }
    for (int at = 0; at < length; at++) {
      // A tab is as good as a line break between values, and as bad inside a string.
      byte b = bytes[from + at];
      line[at] = b == '\n' || b == '\r' ? (byte) '\t' : b;
    }
    line[length] = '\n';
    int after = JsonSyntax.pastValue(line, JsonSyntax.pastSpaces(line, 0), 0);
    return after >= 0 && JsonSyntax.pastSpaces(line, after) == length;
  }
}
