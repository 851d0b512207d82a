package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * Sums doubles exactly and rounds once. Each addition's rounding error is itself a double, which
 * goes to a second sum; the rare error of that one goes to the rest.
 */
final class DoubleSum extends Sum {
  /** Keeps every sum far from overflow: it would take 2^100 such values. */
  private static final double LARGE = 0x1p900;

  /** The rounded sums. One is infinite or NaN only if a value was. */
  private double[] sums = {};

  private double[] errors = {};
  private final Slices slices = new Slices();

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.DOUBLE, Type.DOUBLE, Type.VARCHAR);
  }

  @Override
  public void grow(int capacity) {
    super.grow(capacity);
    sums = Arrays.copyOf(sums, capacity);
    errors = Arrays.copyOf(errors, capacity);
  }

  @Override
  public long usedBytes(int groups) {
    return super.usedBytes(groups) + 2L * Double.BYTES * groups;
  }

  @Override
  public void reset(int group) {
    super.reset(group);
    sums[group] = 0;
    errors[group] = 0;
  }

  @Override
  public void add(int[] groups, int rows, Vector values) {
    if (Accumulator.isOneGroup(groups, rows)) {
      addToOneGroup(groups[0], rows, values);
      return;
    }
    for (int row = 0; row < rows; row++) {
      if (!values.isNull(row)) {
        add(groups[row], values.getDouble(row));
      }
    }
  }

  /** A null holds zero. */
  private void addToOneGroup(int group, int rows, Vector values) {
    boolean any = false;
    for (int row = 0; row < rows && !any; row++) {
      any = !values.isNull(row);
    }
    if (any) {
      seen[group] = true;
      slices.sum(values.longs(), rows, part -> add(group, part));
    }
  }

  void add(int group, double value) {
    seen[group] = true;
    double sum = sums[group] + value;
    if (!Double.isFinite(value) || !isFinite(group)) {
      sums[group] = sum;
    } else if (Math.abs(value) > LARGE) {
      addRest(group, new BigDecimal(value));
    } else {
      double error = roundingError(sums[group], value, sum);
      double errorSum = errors[group] + error;
      double lost = roundingError(errors[group], error, errorSum);
      sums[group] = sum;
      errors[group] = errorSum;
      if (lost != 0) {
        addRest(group, new BigDecimal(lost));
      }
    }
  }

  /**
   * Knuth's two-sum: exactly {@code left + right - sum}, where {@code sum} is their rounded sum.
   */
  private static double roundingError(double left, double right, double sum) {
    double rightPart = sum - left;
    return (left - (sum - rightPart)) + (right - rightPart);
  }

  @Override
  public void remove(int group, Vector values, int row) {
    add(group, -values.getDouble(row));
  }

  @Override
  public void merge(int[] groups, int rows, Batch states, int column) {
    add(groups, rows, states.column(column));
    add(groups, rows, states.column(column + 1));
    mergeRests(groups, rows, states.column(column + 2));
  }

  @Override
  public void writeStates(Selection groups, Batch states, int column) {
    for (int index = 0; index < groups.size(); index++) {
      int group = groups.rows()[index];
      states.column(column).append(seen[group] ? sums[group] : null);
      states.column(column + 1).append(seen[group] ? errors[group] : null);
    }
    writeRests(groups, states.column(column + 2));
  }

  @Override
  boolean isFinite(int group) {
    return Double.isFinite(sums[group]);
  }

  @Override
  BigDecimal exact(int group) {
    return new BigDecimal(sums[group]).add(new BigDecimal(errors[group])).add(rest(group));
  }

  @Override
  public void writeResult(int group, Vector result) {
    if (!seen[group]) {
      result.appendNull();
    } else if (result.isText()) {
      result.appendString(isFinite(group) ? exact(group).toString() : "NaN");
    } else if (isFinite(group) && hasRest(group)) {
      result.appendDouble(exact(group).doubleValue());
    } else {
      result.appendDouble(sums[group] + errors[group]);
    }
  }
}
