package dev.mayfly.operators.join;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.hash.KeyTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The right side's rows, or as many of them as fit. They are first added, then chained by key, and
 * from then on only read.
 */
final class JoinTable {
  /** Ends a chain. */
  static final int END = KeyTable.ABSENT;

  /**
   * What a row adds at most, besides its values and its key's: a key's slots, and its place in the
   * chains.
   */
  static final long BYTES_PER_ROW = KeyTable.SLOT_BYTES + 3L * Integer.BYTES;

  /** One thread's scratch space for lookups. */
  static final class Lookup {
    private final KeyTable.Lookup hashed = new KeyTable.Lookup();
    private int[] numbers = {};

    private int[] find(DenseKeys dense, Batch keys) {
      numbers = numbers.length < keys.size() ? new int[keys.size()] : numbers;
      dense.find(keys.column(0), keys.size(), numbers);
      return numbers;
    }
  }

  private final int[] keyColumns;

  /** Its columns of text are empty. */
  private final Batch rows;

  /** A column of text is in one of these two: the first, while it has few different values. */
  private final @Nullable CodedText[] coded;

  private final @Nullable PagedText[] paged;

  /** The bytes of each column's values. */
  private final long[] columnBytes;

  private long longestRow;

  private long valueBytes;
  private long keyBytes;

  /** Numbers the keys, unless they are {@link #dense}. */
  private final KeyTable hashed;

  private @Nullable DenseKeys dense;
  private final @Nullable KeySet[] keySets;
  private final Lookup chaining = new Lookup();
  private final Selection unchained = new Selection();
  private final Batch unchainedKeys;
  private int chained;

  /** Null until the rows are chained, and if only their keys count. */
  private @Nullable Chains chains;

  private boolean onlyKeysCount;

  /** Makes room for about this many rows. */
  JoinTable(List<Type> types, int[] keyColumns, int expectedRows) {
    this.keyColumns = keyColumns;
    this.keySets = new KeySet[keyColumns.length];
    this.rows = new Batch(types);
    this.coded = new CodedText[types.size()];
    this.paged = new PagedText[types.size()];
    this.columnBytes = new long[types.size()];
    for (int column = 0; column < coded.length; column++) {
      if (rows.column(column).isText()) {
        coded[column] = new CodedText(types.get(column));
        paged[column] = new PagedText();
      } else {
        rows.column(column).reserve(expectedRows);
      }
    }
    List<Type> keyTypes = new ArrayList<>();
    for (int column : keyColumns) {
      keyTypes.add(types.get(column));
      coded[column] = null;
    }
    this.hashed = new KeyTable(keyTypes);
    this.unchainedKeys = new Batch(keyTypes);
  }

  /**
   * The most that it takes once it is chained. It depends only on the rows added, so every attempt
   * finds the table full at the same row.
   */
  long usedBytes() {
    return valueBytes + keyBytes + BYTES_PER_ROW * rows.size();
  }

  /** No row takes more than this. */
  long longestRow() {
    return longestRow;
  }

  /** What a copy of a row takes. */
  long bytesOf(int row) {
    long bytes = 0;
    for (int column = 0; column < coded.length; column++) {
      CodedText few = coded[column];
      PagedText text = paged[column];
      bytes +=
          few != null
              ? few.bytesOf(row)
              : text != null ? text.bytesOf(row) : rows.column(column).bytesOf(row);
    }
    return bytes;
  }

  /** No row of a batch takes more than this. */
  static long longestRow(Batch batch) {
    long bytes = 0;
    for (int column = 0; column < batch.width(); column++) {
      Vector values = batch.column(column);
      long longest = 0;
      for (int row = 0, rows = values.isText() ? batch.size() : 1; row < rows; row++) {
        longest = Math.max(longest, values.bytesOf(row));
      }
      bytes += longest;
    }
    return bytes;
  }

  void add(Batch batch) {
    valueBytes += batch.usedBytes();
    keyBytes += batch.select(keyColumns).usedBytes();
    longestRow = Math.max(longestRow, longestRow(batch));
    for (int column = 0; column < coded.length; column++) {
      Vector values = batch.column(column);
      columnBytes[column] += values.usedBytes();
      CodedText few = coded[column];
      PagedText text = paged[column];
      if (text == null) {
        rows.column(column).appendRange(values, 0, batch.size());
      } else if (few == null || !few.add(values, batch.size())) {
        if (few != null) {
          few.appendAllTo(text);
          coded[column] = null;
        }
        text.add(values, 0, batch.size());
      }
    }
    rows.setSize(rows.size() + batch.size());
  }

  /** Makes it a table that says only whether it has a key, and not in which rows. */
  JoinTable ofKeysAlone() {
    onlyKeysCount = true;
    return this;
  }

  private void startChaining() {
    dense = keyColumns.length == 1 ? DenseKeys.of(rows.column(keyColumns[0])) : null;
    chains = onlyKeysCount ? null : new Chains(rows.size());
    for (int key = 0; key < keyColumns.length; key++) {
      if (paged[keyColumns[key]] != null) {
        // There is room for one copy of the keys' text, but not for it to grow.
        int bytes = (int) Math.min(columnBytes[keyColumns[key]], Integer.MAX_VALUE / 2);
        hashed.keys().column(key).reserveBytes(bytes);
      }
    }
  }

  /** Chains a batch of rows, and returns whether all are chained. No more may be added. */
  boolean chain() {
    if (chained == 0) {
      startChaining();
    }
    if (chains == null ? dense != null || chained == rows.size() : chained == rows.size()) {
      return chains == null || chains.arrange();
    }
    selectBatch(chained, unchained);
    int count = unchained.size();
    unchainedKeys.clear();
    for (int key = 0; key < keyColumns.length; key++) {
      gather(keyColumns[key], unchained, unchained, unchainedKeys.column(key));
    }
    unchainedKeys.setSize(count);
    int[] numbers =
        dense == null
            ? hashed.add(unchainedKeys, chaining.hashed)
            : chaining.find(dense, unchainedKeys);
    if (chains != null) {
      chains.add(numbers, count);
    }
    chained += count;
    return false;
  }

  /** Returns the first link of each key's chain, or {@link #END}. */
  int[] chains(Batch probeKeys, Lookup lookup) {
    int[] found =
        dense == null ? hashed.find(probeKeys, lookup.hashed) : lookup.find(dense, probeKeys);
    if (chains != null) {
      chains.enter(found, probeKeys.size());
    }
    return found;
  }

  /** Fills an empty vector with a column's chosen rows. */
  void gather(int column, Selection chosen, Selection scratch, Vector out) {
    CodedText few = coded[column];
    PagedText text = paged[column];
    if (few != null) {
      few.pick(chosen, scratch, out);
    } else if (text != null) {
      text.gather(chosen.rows(), chosen.size(), out);
    } else {
      out.appendRows(rows.column(column), chosen.rows(), 0, chosen.size());
    }
  }

  /** The values of one of the keys. Only a scan asks, so they are gathered then. */
  synchronized KeySet keySet(int key, long mostBytes) {
    KeySet values = keySets[key];
    if (values == null) {
      values = new KeySet(codes(keyColumns[key]), rows.size(), mostBytes);
      keySets[key] = values;
    }
    return values;
  }

  private long[] codes(int column) {
    if (paged[column] == null) {
      return rows.column(column).longs();
    }
    long[] codes = new long[rows.size()];
    Hasher hasher = new Hasher();
    Selection some = new Selection();
    Vector text = new Vector(rows.column(column).type());
    for (int from = 0; from < codes.length; from += some.size()) {
      selectBatch(from, some);
      text.clear();
      gather(column, some, some, text);
      System.arraycopy(KeySet.codes(text, some.size(), hasher), 0, codes, from, some.size());
    }
    return codes;
  }

  private void selectBatch(int from, Selection some) {
    some.selectRange(from, Math.min(rows.size(), from + Batch.ROWS));
    if (longestRow * Batch.ROWS > Batch.BYTES) {
      some.keepFitting(this::bytesOf);
    }
  }

  int size() {
    return rows.size();
  }

  boolean hasUniqueKeys() {
    return chains == null || chains.areSingle();
  }

  int next(int link) {
    return chains == null ? END : chains.next(link);
  }

  int row(int link) {
    return chains == null ? link : chains.row(link);
  }
}
