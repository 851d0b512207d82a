package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import java.util.Arrays;
import java.util.List;

/** The least or the greatest of values that are each one long, and compare as that does. */
final class WholeExtreme implements SelfMerging {
  private static final int LONG_DIGITS = 18;

  private final Type type;

  /** Inverting the bits reverses the order, so the greatest is always kept. */
  private final long flip;

  private long[] greatest = {};
  private boolean[] met = {};

  /** A {@code direction} of 1 keeps the greatest, and -1 the least. */
  WholeExtreme(Type type, int direction) {
    this.type = type;
    this.flip = direction >> 31;
  }

  static boolean suits(Type type) {
    return !type.variesInSize()
        && !type.isFloating()
        && !type.isZoned()
        && (type.kind() != Type.Kind.DECIMAL || type.wholeDigits() + type.scale() <= LONG_DIGITS);
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(type);
  }

  @Override
  public void grow(int capacity) {
    int before = Math.min(greatest.length, capacity);
    greatest = Arrays.copyOf(greatest, capacity);
    Arrays.fill(greatest, before, capacity, Long.MIN_VALUE);
    met = Arrays.copyOf(met, capacity);
  }

  @Override
  public void reset(int group) {
    greatest[group] = Long.MIN_VALUE;
    met[group] = false;
  }

  @Override
  public void add(int[] groups, int rows, Vector given) {
    long[] values = given.longs();
    boolean[] nulls = given.nulls();
    if (nulls == null && Accumulator.isOneGroup(groups, rows)) {
      long most = greatest[groups[0]];
      for (int row = 0; row < rows; row++) {
        most = Math.max(most, values[row] ^ flip);
      }
      greatest[groups[0]] = most;
      met[groups[0]] = true;
      return;
    }
    for (int row = 0; row < rows; row++) {
      if (nulls == null || !nulls[row]) {
        int group = groups[row];
        greatest[group] = Math.max(greatest[group], values[row] ^ flip);
        met[group] = true;
      }
    }
  }

  @Override
  public void writeStates(Selection groups, Batch states, int column) {
    writePlainResults(groups, states.column(column));
  }

  @Override
  public void writePlainResults(Selection groups, Vector result) {
    int first = result.size();
    result.resize(first + groups.size());
    long[] values = result.longs();
    int[] chosen = groups.rows();
    for (int index = 0; index < groups.size(); index++) {
      values[first + index] = greatest[chosen[index]] ^ flip;
      if (!met[chosen[index]]) {
        result.setNull(first + index);
      }
    }
  }

  @Override
  public void writeResult(int group, Vector result) {
    if (met[group]) {
      result.appendLong(greatest[group] ^ flip);
    } else {
      result.appendNull();
    }
  }

  @Override
  public long usedBytes(int groups) {
    return (Long.BYTES + 1L) * groups;
  }
}
