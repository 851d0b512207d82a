package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Dictionary;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.KeyTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers the keys of groups.
 *
 * <p>Where a key has several columns, text that comes from a large dictionary is first numbered by
 * itself. It is then hashed and compared once for each entry instead of each row, and stored once
 * for all its groups.
 */
final class GroupKeys {
  /** The combinations of a smaller dictionary with the other columns are mostly remembered. */
  private static final int LARGE_DICTIONARY = 256;

  /** One key column's distinct strings. */
  private static final class Strings {
    final int column;
    final KeyTable table = new KeyTable(List.of(Type.VARCHAR));
    final KeyTable.Lookup lookup = new KeyTable.Lookup();
    final Vector numbers = new Vector(Type.BIGINT);

    Strings(int column) {
      this.column = column;
    }

    /** A string that is absent gets a number that no group has. */
    Vector number(Batch keys, boolean adding) {
      Batch text = keys.select(new int[] {column});
      int[] found = adding ? table.add(text, lookup) : table.find(text, lookup);
      numbers.resize(keys.size());
      long[] longs = numbers.longs();
      for (int row = 0; row < keys.size(); row++) {
        longs[row] = found[row];
      }
      return numbers;
    }
  }

  private final List<Type> types;
  private final List<Strings> numbered = new ArrayList<>();
  private final KeyTable.Lookup lookup = new KeyTable.Lookup();
  private KeyTable table;

  GroupKeys(List<Type> types) {
    this.types = types;
    this.table = new KeyTable(types);
  }

  int size() {
    return table.size();
  }

  long usedBytes() {
    long bytes = table.usedBytes();
    for (Strings strings : numbered) {
      bytes += strings.table.usedBytes();
    }
    return bytes;
  }

  /** What a {@link #copy} of a group's key takes. */
  long bytesOf(int group) {
    long bytes = table.keys().bytesOf(group);
    for (Strings strings : numbered) {
      bytes +=
          strings.table.keys().bytesOf((int) table.keys().column(strings.column).getLong(group));
    }
    return bytes;
  }

  /** See {@link KeyTable#expect}. */
  void expect(int count) {
    table.expect(count);
  }

  /** See {@link KeyTable#limitTo}. */
  void limitTo(int count) {
    table.limitTo(count);
  }

  int slots() {
    return table.slots();
  }

  /** See {@link KeyTable#find}. */
  int[] find(Batch keys) {
    return table.find(withNumbers(keys, false), lookup);
  }

  /** See {@link KeyTable#add}. */
  int[] add(Batch keys) {
    if (size() == 0 && numbered.isEmpty() && types.size() > 1) {
      chooseNumbered(keys);
    }
    return table.add(withNumbers(keys, true), lookup);
  }

  /** See {@link KeyTable#addInOrder}. */
  int[] addInOrder(Batch keys) {
    return table.addInOrder(withNumbers(keys, true), lookup);
  }

  private void chooseNumbered(Batch first) {
    List<Type> stored = new ArrayList<>(types);
    for (int column = 0; column < types.size(); column++) {
      if (first.column(column).source() instanceof Dictionary dictionary
          && dictionary.entries().size() > LARGE_DICTIONARY) {
        numbered.add(new Strings(column));
        stored.set(column, Type.BIGINT);
      }
    }
    table = new KeyTable(stored);
  }

  private Batch withNumbers(Batch keys, boolean adding) {
    if (numbered.isEmpty()) {
      return keys;
    }
    Vector[] columns = new Vector[keys.width()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = keys.column(column);
    }
    for (Strings strings : numbered) {
      columns[strings.column] = strings.number(keys, adding);
    }
    return new Batch(columns, keys.size());
  }

  /** Empties a batch, and puts the chosen groups' keys in its first columns. */
  void copy(Selection groups, Batch target) {
    target.clear();
    for (int column = 0; column < types.size(); column++) {
      Vector stored = table.keys().column(column);
      if (stored.isText() == target.column(column).isText()) {
        target.column(column).appendRows(stored, groups.rows(), 0, groups.size());
      }
    }
    for (Strings strings : numbered) {
      long[] numbers = table.keys().column(strings.column).longs();
      int[] rows = new int[groups.size()];
      for (int index = 0; index < rows.length; index++) {
        rows[index] = (int) numbers[groups.rows()[index]];
      }
      target
          .column(strings.column)
          .appendRows(strings.table.keys().column(0), rows, 0, rows.length);
    }
    target.setSize(groups.size());
  }
}
