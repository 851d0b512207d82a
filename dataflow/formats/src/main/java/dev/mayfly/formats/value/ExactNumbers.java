package dev.mayfly.formats.value;

import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Puts a number of any scale into a numeric column. */
public final class ExactNumbers {
  /** How to accept digits that a column can't hold. */
  public static final String ROUNDING_ADVICE = "set the table option excess_digits = 'round'.";

  /** The first whole number that a double can't tell from its neighbour. */
  public static final double INEXACT_DOUBLES = 0x1p53;

  private ExactNumbers() {}

  /** Appends the value, or throws {@link BadValueException} if it is too large or too fine. */
  public static void append(BigDecimal value, Column column, boolean round, Vector vector) {
    Type type = column.type();
    if (type.isFloating()) {
      vector.appendDouble(nearestDouble(value, column, round));
      return;
    }
    if (!round
        && value.scale() > type.scale()
        && value.stripTrailingZeros().scale() > type.scale()) {
      throw new BadValueException(
          column,
          value.toPlainString(),
          "has more digits after the point than the type. Widen the type, or " + ROUNDING_ADVICE);
    }
    BigDecimal scaled = value.setScale(type.scale(), RoundingMode.HALF_UP);
    int size = vector.size();
    try {
      switch (type.kind()) {
        case TINYINT -> vector.appendLong(scaled.byteValueExact());
        case SMALLINT -> vector.appendLong(scaled.shortValueExact());
        case INTEGER -> vector.appendLong(scaled.intValueExact());
        case BIGINT -> vector.appendLong(scaled.longValueExact());
        default -> vector.appendDecimal(scaled);
      }
    } catch (ArithmeticException e) {
      // The vector's size tells the caller which row is at fault.
      vector.resize(size);
      throw new BadValueException(
          column, value.toPlainString(), "is out of range. Widen the column's type.");
    }
  }

  /** A double is always near a fraction and no more, but a whole number may be an id. */
  private static double nearestDouble(BigDecimal value, Column column, boolean round) {
    boolean narrow = column.type().equals(Type.REAL);
    double nearest = narrow ? value.floatValue() : value.doubleValue();
    if (!round
        && Math.abs(nearest) >= (narrow ? 0x1p24 : INEXACT_DOUBLES)
        && new BigDecimal(nearest).compareTo(value) != 0) {
      throw new BadValueException(
          column,
          value.toPlainString(),
          "has more digits than a "
              + column.type()
              + " holds. List the table's columns with this one as BIGINT"
              + " or DECIMAL, or "
              + ROUNDING_ADVICE);
    }
    return nearest;
  }
}
