package dev.mayfly.operators.join;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.hash.Hasher;
import org.jspecify.annotations.Nullable;

/** Lets a scan drop the rows whose value of one key no row of a join's right side has. */
final class KeyTest implements RowTest {
  /** After a batch of which it kept nearly all, it lets this many pass untested. */
  private static final int RESTED_BATCHES = 15;

  private final RightSide right;
  private final int key;
  private final boolean nullMatches;
  private final long mostBytes;
  private final Hasher hasher = new Hasher();
  private int[] places = {};
  private int resting;

  KeyTest(RightSide right, int key, boolean nullMatches, long mostBytes) {
    this.nullMatches = nullMatches;
    this.right = right;
    this.key = key;
    this.mostBytes = mostBytes;
  }

  @Override
  public Chosen choose(Batch rows) {
    int size = rows.size();
    JoinTable table = table();
    if (table == null || (nullMatches && rows.column(0).nulls() != null) || resting-- > 0) {
      return Chosen.all(size);
    }
    places = places.length < size ? new int[size] : places;
    int count =
        table
            .keySet(key, mostBytes)
            .select(KeySet.codes(rows.column(0), size, hasher), size, places);
    resting = count > size - size / 4 ? RESTED_BATCHES : 0;
    return resting > 0 ? Chosen.all(size) : new Chosen(size, places, count);
  }

  /** Null unless all right rows are loaded, and there is room for a code of each. */
  private @Nullable JoinTable table() {
    JoinTable table = right.whole();
    return table == null || (long) Long.BYTES * table.size() > mostBytes ? null : table;
  }

  @Override
  public boolean isCheap() {
    return true;
  }

  @Override
  public boolean mayKeep(Vector range) {
    JoinTable table = table();
    // A range says nothing of nulls.
    if (table == null || nullMatches || range.type().isFloating() || range.highs() != null) {
      return true;
    }
    if (table.size() == 0 || (range.isText() && Comparing.compare(range, 0, range, 1) != 0)) {
      return table.size() > 0;
    }
    long[] codes = KeySet.codes(range, 2, hasher);
    return codes[0] > codes[1] || table.keySet(key, mostBytes).mayHoldAny(codes[0], codes[1]);
  }
}
