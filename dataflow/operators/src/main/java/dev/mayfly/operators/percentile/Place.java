package dev.mayfly.operators.percentile;

import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Fraction;
import dev.mayfly.operators.expression.Numbers;
import dev.mayfly.operators.expression.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Where a percentile lies among sorted rows.
 *
 * @param before the number, from zero, of the last row that is not past it
 * @param part how far it is from that row to the next
 */
public record Place(long before, BigDecimal part) {
  /** Functions whose first arguments are a share, whether it is continuous, and a count of rows. */
  public static final String BEFORE = "row before percentile";

  public static final String AFTER = "row after percentile";

  /** It also takes the values of those two rows. */
  public static final String BETWEEN = "interpolate";

  /** A double keeps any number of this many digits. */
  private static final int EXACT_DIGITS = 15;

  static Place of(Fraction fraction, long rows) {
    double share = fraction.share();
    if (!fraction.continuous()) {
      // The share is rounded as the fraction was, so five of six rows reach the double nearest 5/6.
      long reached = Math.max(1, (long) (share * (double) rows) - 1);
      while ((double) reached / (double) rows < share) {
        reached++;
      }
      return new Place(reached - 1, BigDecimal.ZERO);
    }
    // A short fraction is exact. A long one stands for a ratio, so its product is rounded too.
    BigDecimal digits = BigDecimal.valueOf(share).stripTrailingZeros();
    BigDecimal place =
        digits.scale() <= EXACT_DIGITS
            ? digits.multiply(BigDecimal.valueOf(rows - 1))
            : BigDecimal.valueOf(share * (double) (rows - 1));
    BigDecimal whole = place.setScale(0, RoundingMode.FLOOR);
    return new Place(whole.longValue(), place.subtract(whole));
  }

  private static Place of(Vector[] in, int row) {
    Fraction fraction = new Fraction(in[0].getDouble(row), false, in[1].getLong(row) != 0);
    return of(fraction, Math.max(1, in[2].getLong(row)));
  }

  /** One of the three functions, for percentiles of the types that have no runs. */
  public static ScalarFunction function(String name) {
    return ScalarFunction.strict(
        switch (name) {
          case BEFORE -> (in, row, out) -> out.appendLong(of(in, row).before());
          case AFTER -> (in, row, out) -> out.appendLong(of(in, row).after());
          default -> (in, row, out) -> of(in, row).interpolate(in[3], row, in[4], row, out);
        });
  }

  /** The number of the first row that is not before it. */
  long after() {
    return before + part.signum();
  }

  void interpolate(Vector from, int fromRow, Vector to, int toRow, Vector out) {
    if (from.type().isExact()) {
      BigDecimal low = from.getDecimal(fromRow);
      Numbers.append(out, low.add(to.getDecimal(toRow).subtract(low).multiply(part)));
    } else {
      double low = from.getDouble(fromRow);
      double high = to.getDouble(toRow);
      double share = part.doubleValue();
      out.appendDouble(low == high ? low : (1 - share) * low + share * high);
    }
  }
}
