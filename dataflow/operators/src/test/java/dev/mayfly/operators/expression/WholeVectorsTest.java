package dev.mayfly.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The loops over whole vectors give what working on one value at a time gives. */
final class WholeVectorsTest {
  private static final int ROWS = 100;
  private static final List<Object> FAILS = List.of("fails");

  private final Random random = new Random(1);

  /** Numbers of every size, many of them next to a power of two or of ten. */
  private long draw() {
    long sign = random.nextBoolean() ? 1 : -1;
    return switch (random.nextInt(3)) {
      case 0 -> random.nextLong() >> random.nextInt(64);
      case 1 -> sign * (1L << random.nextInt(64)) + random.nextInt(-1, 2);
      default -> sign * Math.powExact(10L, random.nextInt(19)) + random.nextInt(-1, 2);
    };
  }

  @Test
  void dividingByOneNumber() {
    Divisor divisor = new Divisor();
    for (int trial = 0; trial < 5000; trial++) {
      long by = trial < 100 ? trial : draw();
      long[] divisors = LongStream.generate(() -> by).limit(ROWS).toArray();
      assertThat(divisor.takes(divisors, ROWS)).isEqualTo(by >= 2);
      if (by >= 2) {
        long[] values = LongStream.generate(this::draw).limit(ROWS).toArray();
        for (int row = 0; row < ROWS / 2; row++) {
          values[row] = values[row] / by * by + random.nextInt(-1, 2);
        }
        long[] out = new long[ROWS];
        divisor.divide(values, ROWS, out);
        assertThat(out).as("/ %d", by).isEqualTo(Arrays.stream(values).map(n -> n / by).toArray());
        divisor.modulo(values, ROWS, out);
        assertThat(out).as("%% %d", by).isEqualTo(Arrays.stream(values).map(n -> n % by).toArray());
        divisors[random.nextInt(ROWS)]--;
        assertThat(divisor.takes(divisors, ROWS)).isFalse();
      }
    }
  }

  @Test
  void casts() {
    int quick = 0;
    for (int trial = 0; trial < 30_000; trial++) {
      boolean time = trial % 20 == 0;
      Type from = time ? Type.TIMESTAMP : exactType();
      Type to = time ? Type.DATE : random.nextInt(3) == 0 ? Type.DOUBLE : exactType();
      int rows = 1 + random.nextInt(3);
      LongSupplier fitting =
          () ->
              LongStream.generate(this::draw)
                  .filter(n -> time || Numbers.fits(n, from))
                  .findFirst()
                  .orElseThrow();
      Vector[] in = {column(from, rows, fitting)};
      quick += LongCasts.apply(in[0], rows, new Vector(to)) ? 1 : 0;
      assertThat(outcome(Casts.bind(from, to), in, to))
          .as("trial %d, %s to %s", trial, from, to)
          .isEqualTo(outcome(ScalarFunction.strict(Casts.ofRow(from, to)), in, to));
    }
    assertThat(quick).isBetween(5_000, 25_000);
  }

  private Type exactType() {
    int precision = random.nextInt(1, 39);
    Type decimal = Type.decimal(precision, random.nextInt(precision + 1));
    return List.of(Type.INTEGER, Type.BIGINT, decimal, decimal).get(random.nextInt(4));
  }

  @Test
  void arithmeticOnDoubles() {
    Map<Expr.Operator, DoubleBinaryOperator> plain =
        Map.of(
            Expr.Operator.ADD, (left, right) -> left + right,
            Expr.Operator.SUBTRACT, (left, right) -> left - right,
            Expr.Operator.MULTIPLY, (left, right) -> left * right,
            Expr.Operator.DIVIDE, (left, right) -> left / nonZero(right),
            Expr.Operator.MODULO, (left, right) -> left % nonZero(right));
    double[] special = {0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MAX_VALUE};
    LongSupplier doubles =
        () ->
            Double.doubleToLongBits(
                random.nextInt(4) == 0 ? special[random.nextInt(special.length)] : draw() / 7.0);
    Expr column = new Expr.Column(0, Type.DOUBLE);
    for (int trial = 0; trial < 3000; trial++) {
      Expr.Operator operator = Expr.Operator.values()[trial % plain.size()];
      Vector[] in = {column(Type.DOUBLE, 5, doubles), column(Type.DOUBLE, 5, doubles)};
      ScalarFunction byRow =
          ScalarFunction.strict(
              (pair, row, out) ->
                  out.appendDouble(
                      plain
                          .get(operator)
                          .applyAsDouble(pair[0].getDouble(row), pair[1].getDouble(row))));
      var whole = new Arithmetic(new Expr.Arithmetic(operator, column, column, Type.DOUBLE));
      assertThat(outcome(whole, in, Type.DOUBLE))
          .as("trial %d", trial)
          .isEqualTo(outcome(byRow, in, Type.DOUBLE));
    }
  }

  private static double nonZero(double divisor) {
    if (divisor == 0) {
      throw new ArithmeticException();
    }
    return divisor;
  }

  @Test
  void caseTakesEachRowFromItsBranch() {
    for (Type type : List.of(Type.BIGINT, Type.VARCHAR)) {
      Evaluator choice =
          Evaluator.of(
              new Expr.Case(
                  new Expr.Column(0, Type.BOOLEAN),
                  new Expr.Column(1, type),
                  new Expr.Column(2, type)));
      for (int trial = 0; trial < 500; trial++) {
        int rows = 1 + random.nextInt(1 << random.nextInt(8));
        Vector[] in = {
          column(Type.BOOLEAN, rows, () -> random.nextInt(2)),
          column(type, rows, this::draw),
          column(type, rows, this::draw)
        };
        Vector result = choice.evaluate(new Batch(in, rows));
        assertThat(IntStream.range(0, result.size()).mapToObj(result::get).toList())
            .isEqualTo(
                IntStream.range(0, rows)
                    .mapToObj(row -> in[in[0].getLong(row) == 1 ? 1 : 2].get(row))
                    .toList());
      }
    }
  }

  private Vector column(Type type, int rows, LongSupplier values) {
    Vector column = new Vector(type);
    for (int row = 0; row < rows; row++) {
      if (random.nextInt(6) == 0) {
        column.appendNull();
      } else if (column.isText()) {
        column.appendString(Long.toString(values.getAsLong()));
      } else {
        column.appendLong(values.getAsLong());
      }
    }
    return column;
  }

  /** The bits of each row, those of the nulls included. */
  private static List<Object> outcome(ScalarFunction function, Vector[] in, Type type) {
    Vector out = new Vector(type);
    try {
      function.apply(in, in[0].size(), out);
    } catch (ArithmeticException e) {
      return FAILS;
    }
    List<Object> rows = new ArrayList<>();
    for (int row = 0; row < out.size(); row++) {
      rows.add(List.of(out.isNull(row), out.getHigh(row), out.getLong(row)));
    }
    return rows;
  }
}
