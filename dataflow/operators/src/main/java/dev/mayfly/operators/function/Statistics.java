package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.ScalarFunction;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Buckets, confidence intervals, and the last steps of the aggregates that need moments. */
final class Statistics {
  private static final Type TEXTS = Type.array(VARCHAR);

  private Statistics() {}

  static @Nullable Definition find(String name) {
    return switch (name) {
      case "even bucket" ->
          Definition.of(BIGINT, List.of(DOUBLE, DOUBLE, DOUBLE, BIGINT), Statistics::evenBucket)
              .failing();
      case "listed bucket" ->
          Definition.of(BIGINT, List.of(DOUBLE, Type.array(DOUBLE)), listedBucket()).failing();
      case "wilson_interval_lower" -> wilson(-1);
      case "wilson_interval_upper" -> wilson(1);
      case "error of product" ->
          TrinoFunctions.ofDoubles((left, right) -> Math.fma(left, right, -(left * right)));
      case "covariance of sums" -> ofSums(Statistics::covariance);
      case "central moment of sums" -> ofSums(Statistics::centralMoment);
      default -> null;
    };
  }

  private static void evenBucket(Vector[] in, int row, Vector out) {
    double value = in[0].getDouble(row);
    double low = Math.min(in[1].getDouble(row), in[2].getDouble(row));
    double high = Math.max(in[1].getDouble(row), in[2].getDouble(row));
    long count = in[3].getLong(row);
    if (count <= 0
        || Double.isNaN(value)
        || !Double.isFinite(low)
        || !Double.isFinite(high)
        || low == high) {
      throw new ArithmeticException(
          "WIDTH_BUCKET needs a number, two finite bounds that differ, and at least one bucket");
    }
    long bucket =
        value < low
            ? 0
            : value >= high
                ? Math.addExact(count, 1)
                : (long) ((double) count * (value - low) / (high - low) + 1);
    out.appendLong(in[1].getDouble(row) == high ? count - bucket + 1 : bucket);
  }

  private static ScalarFunction.OfRow listedBucket() {
    Members members = new Members();
    Vector bounds = new Vector(DOUBLE);
    return (in, row, out) -> {
      double value = in[0].getDouble(row);
      boolean sound = !Double.isNaN(value);
      int bucket = 0;
      bounds.clear();
      members.open(in[1], row);
      for (int at = 0; at < members.size(); at++) {
        members.appendTo(at, bounds);
        double bound = bounds.getDouble(at);
        sound &=
            !bounds.isNull(at)
                && Double.isFinite(bound)
                && (at == 0 || bounds.getDouble(at - 1) <= bound);
        bucket += value >= bound ? 1 : 0;
      }
      if (!sound) {
        throw new ArithmeticException(
            "WIDTH_BUCKET needs a number, and finite bounds in rising order");
      }
      out.appendLong(bucket);
    };
  }

  private static Definition wilson(int side) {
    return Definition.of(
            DOUBLE,
            List.of(BIGINT, BIGINT, DOUBLE),
            (in, row, out) -> {
              double successes = (double) in[0].getLong(row);
              double trials = (double) in[1].getLong(row);
              double score = in[2].getDouble(row);
              if (!(successes >= 0 && trials > 0 && successes <= trials && score >= 0)) {
                throw new ArithmeticException(
                    "A Wilson interval needs trials, from none to all of them as successes, and a"
                        + " z-score that is not negative");
              }
              double share = successes / trials;
              double square = score * score;
              double spread =
                  score * Math.sqrt(share * (1 - share) / trials + square / (4 * trials * trials));
              out.appendDouble(
                  (share + square / (2 * trials) + side * spread) / (1 + square / trials));
            })
        .failing();
  }

  /**
   * A function of a count and of exact sums, each as the text of its terms with spaces between
   * them. It is null for no rows, and NaN if a sum is not finite.
   */
  private static Definition ofSums(Function<List<BigDecimal>, BigDecimal> function) {
    return Definition.of(
        DOUBLE,
        List.of(TEXTS),
        (in, row, out) -> {
          List<String> sums =
              ((List<?>) Objects.requireNonNull(in[0].get(row)))
                  .stream().map(String::valueOf).toList();
          if (sums.getFirst().equals("0")) {
            out.appendNull();
          } else {
            out.appendDouble(
                sums.stream().anyMatch(sum -> sum.contains("NaN"))
                    ? Double.NaN
                    : function.apply(sums.stream().map(Statistics::total).toList()).doubleValue());
          }
        });
  }

  private static BigDecimal total(String terms) {
    return Stream.of(terms.split(" ", -1))
        .map(BigDecimal::new)
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** From the sums of 1, x, y and xy. */
  private static BigDecimal covariance(List<BigDecimal> sums) {
    return sums.get(0)
        .multiply(sums.get(3))
        .subtract(sums.get(1).multiply(sums.get(2)))
        .divide(sums.get(0).pow(2), MathContext.DECIMAL128);
  }

  /** The mean of (x - mean)^k by the binomial theorem, from the sums of x^0 to x^k. */
  private static BigDecimal centralMoment(List<BigDecimal> sums) {
    int order = sums.size() - 1;
    BigDecimal count = sums.getFirst();
    BigDecimal total = BigDecimal.ZERO;
    for (int power = 0, ways = 1;
        power <= order;
        ways = ways * (order - power) / (power + 1), power++) {
      total =
          total.add(
              BigDecimal.valueOf(ways)
                  .multiply(sums.get(power))
                  .multiply(count.pow(power))
                  .multiply(sums.get(1).negate().pow(order - power)));
    }
    return total.divide(count.pow(order + 1), MathContext.DECIMAL128);
  }
}
