package dev.mayfly.operators.join;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The right side's rows, or as many of them as fit, chained by key. Once built it is only read. */
final class JoinTable {
  /** Ends a chain. */
  static final int END = KeyTable.ABSENT;

  /**
   * What a row adds at most, besides its values and its key's: a key's slots, a head and a link.
   */
  static final long BYTES_PER_ROW = KeyTable.SLOT_BYTES + 2L * Integer.BYTES;

  private final int[] keyColumns;
  private final Batch rows;
  private final KeyTable keys;
  private final KeyTable.Lookup building = new KeyTable.Lookup();

  /** For each column that is text with few different values. */
  private final @Nullable CodedText[] coded;

  /** For each key, its last row plus one. */
  private int[] heads = {};

  /** For each row, the previous one with the same key. */
  private int[] links = {};

  /** Whether each row has the number of its key, so that no probe needs a head or a link. */
  private boolean rowPerKey = true;

  JoinTable(List<Type> types, int[] keyColumns) {
    this.keyColumns = keyColumns;
    this.rows = new Batch(types);
    List<Type> keyTypes = new ArrayList<>();
    for (int column : keyColumns) {
      keyTypes.add(types.get(column));
    }
    this.keys = new KeyTable(keyTypes);
    this.coded = new CodedText[types.size()];
    for (int column = 0; column < coded.length; column++) {
      coded[column] = rows.column(column).isText() ? new CodedText() : null;
    }
  }

  Batch rows() {
    return rows;
  }

  /** Depends only on the rows added, so every attempt finds the table full at the same row. */
  long usedBytes() {
    return rows.usedBytes() + keys.usedBytes() + 2L * Integer.BYTES * rows.size();
  }

  void add(Batch batch) {
    for (int column = 0; column < coded.length; column++) {
      CodedText text = coded[column];
      coded[column] = text != null && text.add(batch.column(column), batch.size()) ? text : null;
    }
    int[] numbers = keys.add(batch.select(keyColumns), building);
    int first = rows.size();
    rows.appendRange(batch, 0, batch.size());
    if (links.length < rows.size()) {
      links = Arrays.copyOf(links, rows.size() + rows.size() / 2);
      heads = Arrays.copyOf(heads, links.length);
    }
    for (int row = 0; row < batch.size(); row++) {
      links[first + row] = heads[numbers[row]] - 1;
      heads[numbers[row]] = first + row + 1;
      rowPerKey &= numbers[row] == first + row;
    }
  }

  /** Returns the first row of each key's chain, or {@link #END}. */
  int[] chains(Batch probeKeys, KeyTable.Lookup lookup) {
    int[] found = keys.find(probeKeys, lookup);
    for (int row = 0; !rowPerKey && row < probeKeys.size(); row++) {
      found[row] = found[row] == KeyTable.ABSENT ? END : heads[found[row]] - 1;
    }
    return found;
  }

  /** Fills an empty vector with a column's chosen rows. */
  void gather(int column, Selection chosen, Selection scratch, Vector out) {
    CodedText text = coded[column];
    if (text == null) {
      out.appendRows(rows.column(column), chosen.rows(), 0, chosen.size());
    } else {
      text.pick(chosen, scratch, out);
    }
  }

  int next(int row) {
    return rowPerKey ? END : links[row];
  }
}
