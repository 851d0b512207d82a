package dev.mayfly.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The casts and the rounding that avoid decimal arithmetic give what that arithmetic gives. */
final class QuickNumbersTest {
  private static final int TRIALS = 30_000;

  private final Random random = new Random(1);

  /** Up to 20 digits, which often end in a half or just beside one. */
  private BigDecimal digits() {
    String end = List.of("", "5", "5", "49999", "50001", "0").get(random.nextInt(6));
    long start = random.nextLong() >> random.nextInt(14, 64);
    return new BigDecimal(start + end).movePointLeft(random.nextInt(8));
  }

  private Type exactType() {
    int scale = random.nextInt(7);
    Type decimal = Type.decimal(scale + random.nextInt(1, 20), scale);
    return List.of(Type.SMALLINT, Type.BIGINT, decimal, decimal).get(random.nextInt(4));
  }

  @Test
  void textsBecomeNumbers() {
    for (int trial = 0; trial < TRIALS; trial++) {
      BigDecimal number = digits();
      Type to = trial % 3 > 0 ? exactType() : trial % 2 == 0 ? Type.DOUBLE : Type.REAL;
      assertCast(number.toPlainString(), Type.VARCHAR, to, number);
    }
  }

  @Test
  void doublesBecomeExactByTheDigitsThatTheyPrint() {
    for (int trial = 0; trial < TRIALS; trial++) {
      double value = digits().doubleValue();
      float narrow = (float) value;
      Type to = exactType();
      assertCast(value, Type.DOUBLE, to, to.isIntegral() ? even(value) : BigDecimal.valueOf(value));
      assertCast(
          narrow, Type.REAL, to, to.isIntegral() ? even(narrow) : new BigDecimal("" + narrow));
    }
  }

  private static BigDecimal even(double value) {
    return new BigDecimal(value).setScale(0, RoundingMode.HALF_EVEN);
  }

  @Test
  void doublesAreRoundedByTheDigitsThatTheyPrint() {
    Expr value = new Expr.Column(0, Type.DOUBLE);
    for (int trial = 0; trial < TRIALS; trial++) {
      double given = digits().doubleValue();
      int scale = trial % 9 == 0 ? random.nextInt(-3, 22) : random.nextInt(7);
      Expr rounded = new Expr.Call("round", List.of(value, Exprs.literal(scale)), Type.DOUBLE);
      assertThat(evaluate(rounded, given, Type.DOUBLE).get(0))
          .as("%s to %d digits", given, scale)
          .isEqualTo(BigDecimal.valueOf(given).setScale(scale, RoundingMode.HALF_UP).doubleValue());
    }
  }

  private static void assertCast(Object value, Type from, Type to, BigDecimal exact) {
    Vector expected = new Vector(to);
    assertThat(outcome(() -> evaluate(new Expr.Cast(new Expr.Column(0, from), to), value, from)))
        .as("%s to %s", value, to)
        .isEqualTo(
            outcome(
                () -> {
                  Numbers.append(expected, exact);
                  return expected;
                }));
  }

  private static Vector evaluate(Expr expr, Object value, Type type) {
    Batch row = new Batch(List.of(type));
    row.append(Row.of(value));
    return Evaluator.of(expr).evaluate(row);
  }

  private static String outcome(Supplier<Vector> result) {
    try {
      return String.valueOf(result.get().get(0));
    } catch (ArithmeticException e) {
      return "fails";
    }
  }
}
