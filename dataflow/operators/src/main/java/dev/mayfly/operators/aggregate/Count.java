package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import java.util.Arrays;
import java.util.List;

/** Counts values that are not null. */
final class Count implements Reversible {
  private long[] counts = {};

  long get(int group) {
    return counts[group];
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BIGINT);
  }

  @Override
  public void grow(int capacity) {
    counts = Arrays.copyOf(counts, capacity);
  }

  @Override
  public void reset(int group) {
    counts[group] = 0;
  }

  @Override
  public void add(int[] groups, int rows, Vector values) {
    boolean[] nulls = values.nulls();
    if (Accumulator.isOneGroup(groups, rows)) {
      int absent = 0;
      for (int row = 0; nulls != null && row < rows; row++) {
        absent += nulls[row] ? 1 : 0;
      }
      counts[groups[0]] += rows - absent;
      return;
    }
    for (int row = 0; row < rows; row++) {
      counts[groups[row]] += nulls != null && nulls[row] ? 0 : 1;
    }
  }

  @Override
  public void remove(int group, Vector values, int row) {
    counts[group]--;
  }

  @Override
  public void merge(int[] groups, int rows, Batch states, int column) {
    long[] partial = states.column(column).longs();
    for (int row = 0; row < rows; row++) {
      counts[groups[row]] += partial[row];
    }
  }

  @Override
  public void writeStates(Selection groups, Batch states, int column) {
    writePlainResults(groups, states.column(column));
  }

  @Override
  public void writePlainResults(Selection groups, Vector result) {
    Accumulator.append(counts, groups, result);
  }

  @Override
  public void writeResult(int group, Vector result) {
    result.appendLong(counts[group]);
  }

  @Override
  public long usedBytes(int groups) {
    return 8L * groups;
  }
}
