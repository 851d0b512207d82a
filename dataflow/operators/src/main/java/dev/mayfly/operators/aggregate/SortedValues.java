package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.percentile.GroupValues;
import java.util.List;

/**
 * The values of a percentile, whose state is a sorted run. A group's runs need not fit in memory,
 * so it has no result: {@link dev.mayfly.operators.window.Percentiles} finds that.
 */
final class SortedValues implements Accumulator {
  /** A run must stay small enough to be one value of a row. */
  private static final int MOST_ENTRIES = 1 << 18;

  private final GroupValues values = new GroupValues();

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.VARBINARY);
  }

  @Override
  public void grow(int capacity) {
    values.grow(capacity);
  }

  @Override
  public void reset(int group) {
    values.reset(group);
  }

  @Override
  public void add(int[] groups, int rows, Vector given) {
    boolean[] nulls = given.nulls();
    long[] longs = given.longs();
    boolean floating = given.type().isFloating();
    for (int row = 0; row < rows; row++) {
      if (nulls == null || !nulls[row]) {
        values.add(groups[row], floating ? Comparing.rank(longs[row]) : longs[row]);
      }
    }
  }

  @Override
  public void merge(int[] groups, int rows, Batch states, int column) {
    for (int row = 0; row < rows; row++) {
      values.addRun(groups[row], states.column(column), row);
    }
  }

  @Override
  public void writeStates(Selection groups, Batch states, int column) {
    for (int index = 0; index < groups.size(); index++) {
      values.writeRun(groups.rows()[index], states.column(column));
    }
  }

  @Override
  public void writeResult(int group, Vector result) {
    throw new IllegalStateException("A percentile was planned as a plain aggregate");
  }

  @Override
  public boolean isFull() {
    return values.mostEntries() > MOST_ENTRIES;
  }

  @Override
  public long usedBytes(int groups) {
    return values.usedBytes(groups);
  }

  @Override
  public long grownBytes(int group) {
    return values.bytesOf(group);
  }
}
