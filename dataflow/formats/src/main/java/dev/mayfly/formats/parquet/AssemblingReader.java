package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.parquet.Footer.Field;
import dev.mayfly.formats.value.BadValueException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a nested field a value at a time. Parquet stores each leaf of such a field as a column of
 * its own, with two levels for each value: how much of its path is defined, and at which list it
 * starts a new element.
 */
abstract class AssemblingReader implements FieldReader {
  /** How many rows a batch may take without knowing anything of their size. */
  private static final int UNSEEN_ROWS = 16;

  /** Opens a leaf's column, to be read as a type. */
  interface Leaves {
    ColumnReader open(Field leaf, StoredType stored, Type type);
  }

  final List<LeafCursor> leaves = new ArrayList<>();
  private int rowsAtOnce = UNSEEN_ROWS;

  /** Appends the value at which the cursors stand. */
  abstract void appendNext(Vector out) throws IOException;

  List<LeafCursor> cursors() {
    return leaves;
  }

  /** Whether none of its leaves lies in a list or a map. */
  boolean isFlat() {
    return leaves.stream().allMatch(leaf -> leaf.column().field().repetition() == 0);
  }

  LeafCursor[] leavesFrom(int from) {
    return leaves.subList(from, leaves.size()).toArray(LeafCursor[]::new);
  }

  static void pass(LeafCursor[] own) throws IOException {
    for (LeafCursor leaf : own) {
      leaf.pass();
    }
  }

  @Override
  public List<ColumnReader> leaves() {
    return leaves.stream().map(LeafCursor::column).toList();
  }

  @Override
  public void startGroup() {
    leaves.forEach(LeafCursor::startGroup);
  }

  @Override
  public boolean skipTo(long row) throws IOException {
    boolean there = true;
    for (LeafCursor leaf : leaves) {
      there = there && leaf.skipTo(row);
    }
    return there;
  }

  @Override
  public int available() throws IOException {
    // The last batch says little of this one, but a leaf's block bounds the rows that lie in it.
    int rows = rowsAtOnce;
    for (LeafCursor leaf : leaves) {
      rows = Math.min(rows, leaf.rowsInBlock(rows) + UNSEEN_ROWS);
    }
    return rows;
  }

  @Override
  public void read(int count, Vector out) throws IOException {
    readSome(0, Chosen.all(count), out);
  }

  @Override
  public void readSome(long first, Chosen rows, Vector out) throws IOException {
    for (int row = 0, next = 0; row < rows.count(); row++) {
      try {
        int place = rows.place(row);
        for (boolean there = place == next; !there; ) {
          there = skipTo(first + place);
        }
        appendNext(out);
        next = place + 1;
      } catch (BadValueException e) {
        // A leaf decodes a block ahead, so this is only the earliest row that can be at fault.
        out.resize(row);
        throw e;
      }
    }
    rowsAtOnce = Batch.rowsThatFit(out.usedBytes(), rows.among());
  }
}
