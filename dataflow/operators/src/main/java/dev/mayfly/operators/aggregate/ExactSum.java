package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Numbers;
import dev.mayfly.operators.expression.Selection;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/** Sums integers or decimals. No partial sum overflows, so only the total can be too large. */
final class ExactSum extends Sum {
  private final int scale;
  private long[] sums = {};

  ExactSum(int scale) {
    this.scale = scale;
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BIGINT, Type.VARCHAR);
  }

  @Override
  public void grow(int capacity) {
    super.grow(capacity);
    sums = Arrays.copyOf(sums, capacity);
  }

  @Override
  public long usedBytes(int groups) {
    return super.usedBytes(groups) + (long) Long.BYTES * groups;
  }

  @Override
  public void reset(int group) {
    super.reset(group);
    sums[group] = 0;
  }

  @Override
  public void add(int[] groups, int rows, Vector values) {
    if (Accumulator.isOneGroup(groups, rows) && addToOneGroup(groups[0], rows, values)) {
      return;
    }
    boolean[] nulls = values.nulls();
    long[] longs = values.longs();
    long[] highs = values.highs();
    for (int row = 0; row < rows; row++) {
      row = highs == null ? addWhileEasy(groups, row, rows, longs) : row;
      if (row == rows) {
        return;
      }
      int group = groups[row];
      seen[group] |= nulls == null || !nulls[row];
      long value = longs[row];
      long sum = sums[group] + value;
      if (highs != null && highs[row] != value >> 63) {
        addRest(group, values.getDecimal(row));
      } else if (((sums[group] ^ sum) & (value ^ sum)) < 0) {
        addRest(group, BigDecimal.valueOf(sums[group], scale));
        sums[group] = value;
      } else {
        sums[group] = sum;
      }
    }
  }

  /**
   * Returns the first row that it left, because its sum would overflow or be zero. Any other sum
   * shows by itself that the group has had a value, which spares {@link #seen} a cache miss.
   */
  private int addWhileEasy(int[] groups, int from, int rows, long[] values) {
    long[] totals = sums;
    for (int row = from; row < rows; row++) {
      long before = totals[groups[row]];
      long sum = before + values[row];
      if (sum == 0 || ((before ^ sum) & (values[row] ^ sum)) < 0) {
        return row;
      }
      totals[groups[row]] = sum;
    }
    return rows;
  }

  private boolean hasValue(int group) {
    return sums[group] != 0 || seen[group];
  }

  /** Sums in registers, or returns false unless the values are small. A null holds zero. */
  private boolean addToOneGroup(int group, int rows, Vector values) {
    if (values.highs() != null) {
      return false;
    }
    long[] longs = values.longs();
    long sum = sums[group];
    long magnitudes = 0;
    for (int row = 0; row < rows; row++) {
      sum += longs[row];
      magnitudes |= longs[row] ^ (longs[row] >> 63);
    }
    // With both parts under half of the largest long, the sum has not wrapped.
    long half = Long.MAX_VALUE / 2;
    if (magnitudes >= half / rows || sums[group] >= half || sums[group] <= -half) {
      return false;
    }
    sums[group] = sum;
    for (int row = 0; row < rows && !seen[group]; row++) {
      seen[group] = !values.isNull(row);
    }
    return true;
  }

  @Override
  public void remove(int group, Vector values, int row) {
    seen[group] = true;
    long value = values.getLong(row);
    long sum = sums[group] - value;
    if (values.getHigh(row) != value >> 63 || ((sums[group] ^ value) & (sums[group] ^ sum)) < 0) {
      addRest(group, values.getDecimal(row).negate());
    } else {
      sums[group] = sum;
    }
  }

  @Override
  public void merge(int[] groups, int rows, Batch states, int column) {
    add(groups, rows, states.column(column));
    mergeRests(groups, rows, states.column(column + 1));
  }

  @Override
  public void writeStates(Selection groups, Batch states, int column) {
    writeWords(groups, states.column(column));
    writeRests(groups, states.column(column + 1));
  }

  @Override
  public void writePlainResults(Selection groups, Vector result) {
    Type type = result.type();
    if (type.isExact()
        && type.scale() == scale
        && !hasRests()
        && Numbers.fits(Long.MAX_VALUE, type)) {
      writeWords(groups, result);
    }
  }

  private void writeWords(Selection groups, Vector out) {
    int first = out.size();
    Accumulator.append(sums, groups, out);
    for (int index = 0; index < groups.size(); index++) {
      if (!hasValue(groups.rows()[index])) {
        out.setNull(first + index);
      }
    }
  }

  @Override
  BigDecimal exact(int group) {
    return BigDecimal.valueOf(sums[group], scale).add(rest(group));
  }

  @Override
  public void writeResult(int group, Vector result) {
    Type type = result.type();
    if (!hasValue(group)) {
      result.appendNull();
    } else if (result.isText()) {
      result.appendString(exact(group).toPlainString());
    } else if (type.isExact()
        && type.scale() == scale
        && !hasRest(group)
        && Numbers.fits(sums[group], type)) {
      result.appendLong(sums[group]);
    } else {
      Numbers.append(result, exact(group));
    }
  }

  /**
   * Adds to each row's own group a product: that of a state, whose two columns come first, and of
   * the columns after those.
   *
   * @param stateScale the scale of the numbers that the state has summed
   */
  void addProducts(Batch rows, int first, int stateScale, int factors) {
    Vector words = rows.column(first);
    Vector rests = rows.column(first + 1);
    for (int row = 0; row < rows.size(); row++) {
      BigDecimal product =
          words.isNull(row) ? null : BigDecimal.valueOf(words.getLong(row), stateScale);
      if (product != null && rests.offsets()[row] < rests.offsets()[row + 1]) {
        product = product.add(new BigDecimal(rests.getString(row)));
      }
      for (int at = first + 2; at < first + 2 + factors && product != null; at++) {
        Vector factor = rows.column(at);
        product = factor.isNull(row) ? null : product.multiply(factor.getDecimal(row));
      }
      if (product != null) {
        add(row, product.setScale(scale));
      }
    }
  }

  private void add(int group, BigDecimal value) {
    seen[group] = true;
    if (sums[group] == 0 && value.precision() <= Decimals.LONG_DIGITS) {
      sums[group] = value.movePointRight(scale).longValueExact();
    } else {
      addRest(group, value);
    }
  }
}
