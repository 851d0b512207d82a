package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Numbers;
import dev.mayfly.operators.expression.Selection;
import java.math.BigDecimal;
import java.util.List;

/**
 * The variance, from exact sums of the values and of their squares. So it loses no digits to a
 * large mean, and does not depend on the order of the rows. Decimals are summed unscaled.
 */
final class Variance implements Reversible {
  /** Between these bounds, a double's square is exactly the sum of two doubles. */
  private static final double SMALL = 0x1p-400;

  private static final double LARGE = 0x1p400;

  /** A double holds every whole number below this. */
  private static final double EXACT_WHOLES = 0x1p53;

  private final Type input;
  private final int correction;
  private final Count count = new Count();
  private final DoubleSum sum = new DoubleSum();
  private final DoubleSum squares = new DoubleSum();

  /** What rounding took from each square. One sum of both would often need its slow rest. */
  private final DoubleSum squareErrors = new DoubleSum();

  private final List<Accumulator> parts = List.of(count, sum, squares, squareErrors);

  private final Vector squared = new Vector(Type.DOUBLE);
  private final Vector errors = new Vector(Type.DOUBLE);

  /** The divisor is the count less {@code correction}. */
  Variance(Type input, int correction) {
    this.input = input;
    this.correction = correction;
  }

  @Override
  public List<Type> stateTypes() {
    return parts.stream().flatMap(part -> part.stateTypes().stream()).toList();
  }

  @Override
  public void grow(int capacity) {
    parts.forEach(part -> part.grow(capacity));
  }

  @Override
  public void reset(int group) {
    parts.forEach(part -> part.reset(group));
  }

  @Override
  public void add(int[] groups, int rows, Vector values) {
    count.add(groups, rows, values);
    if (input.isFloating() && square(values.longs(), rows)) {
      sum.add(groups, rows, values);
      squares.add(groups, rows, squared);
      squareErrors.add(groups, rows, errors);
      return;
    }
    for (int row = 0; row < rows; row++) {
      if (!values.isNull(row)) {
        add(groups[row], values, row, 1);
      }
    }
  }

  /**
   * Squares a batch of doubles, and returns whether each was within the bounds. A null holds zero.
   */
  private boolean square(long[] bits, int rows) {
    squared.resize(rows);
    errors.resize(rows);
    long[] squareBits = squared.longs();
    long[] errorBits = errors.longs();
    for (int row = 0; row < rows; row++) {
      double value = Double.longBitsToDouble(bits[row]);
      if (!(value == 0 || (Math.abs(value) >= SMALL && Math.abs(value) <= LARGE))) {
        return false;
      }
      squareBits[row] = Double.doubleToRawLongBits(value * value);
      errorBits[row] = Double.doubleToRawLongBits(Math.fma(value, value, -(value * value)));
    }
    return true;
  }

  @Override
  public void remove(int group, Vector values, int row) {
    count.remove(group, values, row);
    add(group, values, row, -1);
  }

  private void add(int group, Vector values, int row, int sign) {
    double value = input.isExact() ? (double) values.getLong(row) : values.getDouble(row);
    double size = Math.abs(value);
    if (input.isExact()
        && (size >= EXACT_WHOLES || values.getHigh(row) != values.getLong(row) >> 63)) {
      addSlowly(group, values.getDecimal(row).movePointRight(input.scale()), sign);
    } else if (size > 0 && Double.isFinite(size) && (size < SMALL || size > LARGE)) {
      addSlowly(group, new BigDecimal(value), sign);
    } else {
      double square = value * value;
      sum.add(group, sign * value);
      squares.add(group, sign * square);
      squareErrors.add(group, sign * Math.fma(value, value, -square));
    }
  }

  private void addSlowly(int group, BigDecimal value, int sign) {
    BigDecimal signed = sign < 0 ? value.negate() : value;
    sum.addRest(group, signed);
    squares.addRest(group, signed.multiply(value));
  }

  @Override
  public void merge(int[] groups, int rows, Batch states, int column) {
    int at = column;
    for (Accumulator part : parts) {
      part.merge(groups, rows, states, at);
      at += part.stateTypes().size();
    }
  }

  @Override
  public void writeStates(Selection groups, Batch states, int column) {
    int at = column;
    for (Accumulator part : parts) {
      part.writeStates(groups, states, at);
      at += part.stateTypes().size();
    }
  }

  @Override
  public void writeResult(int group, Vector result) {
    if (count.get(group) <= correction) {
      result.appendNull();
    } else if (!sum.isFinite(group)) {
      result.appendDouble(Double.NaN);
    } else {
      BigDecimal values = BigDecimal.valueOf(count.get(group));
      BigDecimal spread =
          squares
              .exact(group)
              .add(squareErrors.exact(group))
              .multiply(values)
              .subtract(sum.exact(group).pow(2));
      BigDecimal divisor = values.multiply(BigDecimal.valueOf(count.get(group) - correction));
      result.appendDouble(Numbers.quotient(spread.movePointLeft(2 * input.scale()), divisor));
    }
  }

  @Override
  public long usedBytes(int groups) {
    return parts.stream().mapToLong(part -> part.usedBytes(groups)).sum();
  }
}
