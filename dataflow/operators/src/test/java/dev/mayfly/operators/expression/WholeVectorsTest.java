package dev.mayfly.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.formats.value.Dictionary;
import dev.mayfly.operators.Allocations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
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
      Vector[] in = {column(from, rows, () -> fitting(from))};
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

  @Test
  void aBranchMakesNoVectorForAColumnThatItDoesNotRead() throws Exception {
    Vector[] wide = new Vector[10_000];
    Arrays.fill(wide, column(Type.BIGINT, ROWS, this::draw));
    wide[0] = column(Type.BOOLEAN, ROWS, () -> random.nextInt(2));
    Expr choice =
        new Expr.Case(
            new Expr.Column(0, Type.BOOLEAN),
            new Expr.Column(1, Type.BIGINT),
            new Expr.Column(2, Type.BIGINT));
    Callable<Vector> evaluation = () -> Evaluator.of(choice).evaluate(new Batch(wide, ROWS));
    assertThat(evaluation.call().size()).isEqualTo(ROWS);

    assertThat(Allocations.during(evaluation)).isLessThan(32L * wide.length);
  }

  @Test
  void selectingRows() {
    Selection selection = new Selection();
    for (int rows = 0; rows < 300; rows++) {
      int share = random.nextInt(11);
      long[] values =
          LongStream.range(0, 300).map(_ -> 2 + (random.nextInt(10) < share ? 1 : 0)).toArray();
      for (int wanted : new int[] {0, 1}) {
        selection.selectWhere(values, wanted, rows);
        assertThat(Arrays.copyOf(selection.rows(), selection.size()))
            .isEqualTo(IntStream.range(0, rows).filter(row -> values[row] % 2 == wanted).toArray());
      }
    }
  }

  @Test
  void aListOfConstantsIsTheOrOfItsEqualities() {
    int lookups = 0;
    for (int trial = 0; trial < 1000; trial++) {
      Type type = List.of(Type.VARCHAR, Type.DATE, exactType(), exactType()).get(trial % 4);
      Type listed = type.isExact() && random.nextBoolean() ? Type.BIGINT : type;
      long[] pool =
          LongStream.generate(() -> fitting(type.equals(Type.DATE) ? Type.INTEGER : type))
              .limit(20)
              .toArray();
      LongSupplier some = () -> pool[random.nextInt(pool.length)];
      List<Expr> equalities = new ArrayList<>();
      while (equalities.size() < 2 + trial % 11) {
        Object value =
            column(listed, 1, listed.equals(type) || random.nextBoolean() ? some : this::draw)
                .get(0);
        if (value != null || trial % 10 == 0) {
          equalities.add(
              new Expr.Compare(
                  Expr.Comparison.EQUAL,
                  new Expr.Column(0, type),
                  new Expr.Literal(value, listed)));
        }
      }
      Expr.Logic list = new Expr.Logic(Expr.Connective.OR, equalities);
      lookups += Membership.of(list) == null ? 0 : 1;
      Vector values = column(type, ROWS, some);
      List<Object> expected =
          rows(new Logic(list).evaluate(new Batch(new Vector[] {values}, ROWS)));
      Vector given = values.isText() && random.nextBoolean() ? picked(values) : values;
      assertThat(rows(Evaluator.of(list).evaluate(new Batch(new Vector[] {given}, ROWS))))
          .as("trial %d", trial)
          .isEqualTo(expected);
    }
    assertThat(lookups).isGreaterThan(400);
  }

  @Test
  void aDictionaryGivesWhatItsTextGives() {
    Expr text = new Expr.Column(0, Type.VARCHAR);
    Expr negative =
        new Expr.Compare(Expr.Comparison.LESS, text, new Expr.Literal("0", Type.VARCHAR));
    for (int trial = 0; trial < 300; trial++) {
      Expr expr = trial % 2 == 0 ? negative : new Expr.Cast(text, Type.decimal(38, 3));
      Vector entries = column(Type.VARCHAR, random.nextInt(1, 9), this::draw);
      int[] picks = random.ints(3, 0, entries.size()).toArray();
      Vector[] picked = {new Vector(Type.VARCHAR)};
      Vector[] copied = {new Vector(Type.VARCHAR)};
      picked[0].pick(new Dictionary(entries), picks, picks.length);
      copied[0].appendRows(entries, picks, 0, picks.length);
      assertThat(rows(Evaluator.of(expr).evaluate(new Batch(picked, picks.length))))
          .isEqualTo(rows(Evaluator.of(expr).evaluate(new Batch(copied, picks.length))));
      assertThat(picked[0].nulls() == null).isEqualTo(copied[0].nulls() == null);
    }
  }

  private static Vector picked(Vector values) {
    Vector picked = new Vector(values.type());
    picked.pick(new Dictionary(values), IntStream.range(0, values.size()).toArray(), values.size());
    return picked;
  }

  private long fitting(Type type) {
    return LongStream.generate(this::draw)
        .filter(value -> !type.isExact() || Numbers.fits(value, type))
        .findFirst()
        .orElseThrow();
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

  private static List<Object> outcome(ScalarFunction function, Vector[] in, Type type) {
    Vector out = new Vector(type);
    try {
      function.apply(in, in[0].size(), out);
    } catch (ArithmeticException e) {
      return FAILS;
    }
    return rows(out);
  }

  /** The bits of each row, those of the nulls included. */
  private static List<Object> rows(Vector out) {
    List<Object> rows = new ArrayList<>();
    for (int row = 0; row < out.size(); row++) {
      rows.add(List.of(out.isNull(row), out.getHigh(row), out.getLong(row)));
    }
    return rows;
  }
}
