package dev.mayfly.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.json.JsonValues;
import dev.mayfly.formats.value.TextBuffer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;

/** Goes through one leaf of a nested field, an entry at a time. An entry is a value or a gap. */
final class LeafCursor {
  private static final int BLOCK = Batch.ROWS;
  private static final int SKIP_STEP_ENTRIES = 4 << 20;

  private final ColumnReader column;
  private final Vector values;
  private final boolean dropsPoints;
  private final int[] definitions = new int[BLOCK];
  private final int[] repetitions = new int[BLOCK];
  private int next;

  /** How many of the group's rows have an entry that was passed. */
  private long rowsBegun;

  /** With {@code dropsPoints}, a whole number is written as an integer, whatever its type. */
  LeafCursor(ColumnReader column, boolean dropsPoints) {
    this.dropsPoints = dropsPoints;
    this.column = column;
    this.values = new Vector(column.type());
  }

  ColumnReader column() {
    return column;
  }

  void startGroup() {
    values.clear();
    next = 0;
    rowsBegun = column.rowsBegun();
  }

  /** The next entry's definition level. */
  int definition() throws IOException {
    require();
    return definitions[next];
  }

  /** The next entry's repetition level, which is zero at the start of a row and at the end. */
  int repetition() throws IOException {
    return buffer() ? repetitions[next] : 0;
  }

  void pass() throws IOException {
    require();
    rowsBegun += repetitions[next++] == 0 ? 1 : 0;
  }

  /** Passes the next entry, and returns its place among the {@link #values}. */
  int take() throws IOException {
    pass();
    return next - 1;
  }

  void write(TextBuffer text, boolean asKey) throws IOException {
    require();
    if (asKey && !values.isNull(next)) {
      JsonValues.writeString(values, next, text);
    } else if (!writeIfWhole(next, text)) {
      JsonValues.write(values, next, text);
    }
    pass();
  }

  /** Writes an entry of the block if it is a whole number that must lose its point. */
  boolean writeIfWhole(int entry, TextBuffer text) throws IOException {
    if (!dropsPoints || values.isNull(entry)) {
      return false;
    }
    boolean exact = values.type().isExact();
    // No stored integer can equal a double beyond this.
    if (!exact && !(Math.abs(values.getDouble(entry)) < 0x1p64)) {
      return false;
    }
    BigDecimal number = exact ? values.getDecimal(entry) : new BigDecimal(values.getDouble(entry));
    boolean whole = number.stripTrailingZeros().scale() <= 0;
    if (whole) {
      text.append(number.toBigInteger().toString().getBytes(US_ASCII));
    }
    return whole;
  }

  /** Writes the next entry, whose text is a JSON document. */
  void writeDocument(TextBuffer text) throws IOException {
    require();
    JsonValues.writeDocument(values, next, text);
    pass();
  }

  /** The next entry's bytes, which stay valid until it is passed. */
  ByteBuffer bytes() throws IOException {
    require();
    int from = values.offsets()[next];
    return ByteBuffer.wrap(values.bytes(), from, values.offsets()[next + 1] - from).slice();
  }

  /** Takes a bounded step towards a row of the group, and returns true once it is there. */
  boolean skipTo(long row) throws IOException {
    long from = column.left().body().start();
    for (int left = SKIP_STEP_ENTRIES; rowsBegun < row || repetition() > 0; left--) {
      // A page that it has passed is progress that can be saved.
      if (left == 0 || column.left().body().start() - from > ColumnReader.SKIP_STEP_BYTES) {
        return false;
      }
      pass();
    }
    return true;
  }

  /** How many rows start in what is left of the block, counted up to a limit. */
  int rowsInBlock(int most) throws IOException {
    int rows = 0;
    for (int entry = buffer() ? next : values.size();
        entry < values.size() && rows < most;
        entry++) {
      rows += repetitions[entry] == 0 ? 1 : 0;
    }
    return rows;
  }

  /** Replaces the block of entries with the next ones, which the column has available. */
  void load(int count) throws IOException {
    values.clear();
    next = 0;
    column.readEntries(count, values, definitions, repetitions);
  }

  /** The block's values. */
  Vector values() {
    return values;
  }

  /** Makes an entry of the block the next one. */
  void moveTo(int entry) {
    next = entry;
  }

  private void require() throws IOException {
    if (!buffer()) {
      throw new IOException("a nested column ends before its last row");
    }
  }

  private boolean buffer() throws IOException {
    if (next == values.size() && column.hasEntries()) {
      load(Math.min(BLOCK, column.available()));
    }
    return next < values.size();
  }
}
