package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.api.plan.SessionZone;
import dev.mayfly.operators.nested.NestedCasts;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Converts values for a table's columns. Unlike a cast, it fails where it would round or cut one.
 */
public final class Assignments {
  /** The function, of a value, its column's name and the key of the session's zone. */
  public static final String NAME = "assign to";

  /** The function of {@link #witness}. */
  public static final String WITNESS = "witness of rounding";

  /** The function of {@link #unlessRounded}. */
  public static final String ROUNDED = "refuse rounded";

  private static final Pattern SEVENTH_DIGIT = Pattern.compile("[.,]\\d{6}0*+[1-9]");

  /** How the names of the fields in a value's rows compare with those in its column's. */
  public enum FieldNames {
    /** They are the same, where the value has any. */
    AGREE,
    /** Some differ, but none is that of another field. */
    DIFFER,
    /** They are the same in another order, and are then stored by name. */
    REORDERED,
    /** Some differ, and some are those of other fields. */
    MIXED;

    private FieldNames and(FieldNames other) {
      return this == AGREE || this == other ? other : other == AGREE ? this : MIXED;
    }
  }

  /** Tells whether a conversion has kept a number, and otherwise takes it and the results. */
  private record NumberCheck(
      BiPredicate<Object, Object> isKept, BiConsumer<Object, Vector> otherwise) {}

  private Assignments() {}

  /** Compares the fields of two types, at any depth. */
  public static FieldNames fieldNames(Type from, Type to) {
    if (!from.isNested()
        || from.kind() != to.kind()
        || from.fields().size() != to.fields().size()) {
      return FieldNames.AGREE;
    }
    int[] sources = sources(from, to);
    List<String> given = namesOf(from);
    List<String> wanted = namesOf(to);
    FieldNames all = FieldNames.AGREE;
    for (int at = 0; at < sources.length; at++) {
      String name = given.get(at);
      if (sources[at] != at) {
        all = all.and(FieldNames.REORDERED);
      } else if (!name.isEmpty() && !name.equals(wanted.get(at))) {
        all = all.and(wanted.contains(name) ? FieldNames.MIXED : FieldNames.DIFFER);
      }
      all = all.and(fieldNames(from.field(sources[at]), to.field(at)));
    }
    return all;
  }

  /** The field that fills each field: the one of its name if all have one, or else of its place. */
  private static int[] sources(Type from, Type to) {
    List<String> given = namesOf(from);
    int[] byName = namesOf(to).stream().mapToInt(given::indexOf).toArray();
    return IntStream.of(byName).filter(at -> at >= 0).distinct().count() == byName.length
        ? byName
        : IntStream.range(0, byName.length).toArray();
  }

  private static List<String> namesOf(Type type) {
    return type.fields().stream().map(field -> field.name().toLowerCase(Locale.ROOT)).toList();
  }

  /**
   * Whether values of one type may be stored in a column of another, if they fit.
   *
   * @param untyped whether text stands for constants that take any type, as NULL does
   */
  public static boolean converts(Type from, Type to, boolean untyped) {
    if (from.isNested() && from.kind() == to.kind() && from.fields().size() == to.fields().size()) {
      int[] sources = sources(from, to);
      return IntStream.range(0, to.fields().size())
          .allMatch(at -> converts(from.field(sources[at]), to.field(at), untyped));
    }
    return from.equals(to)
        || (from.isNumeric() && to.isNumeric())
        || (from.hasDate() && to.hasDate())
        || (from.kind() == Type.Kind.TIME && to.kind() == Type.Kind.TIME)
        || (untyped && from.equals(Type.VARCHAR));
  }

  /** Converts a value that {@link #converts}, or text. */
  public static Expr of(Expr value, Schema.Column column) {
    Type from = value.type();
    Type to = column.type();
    boolean widens =
        from.isExact()
            && to.isExact()
            && to.scale() >= from.scale()
            && to.wholeDigits() > from.wholeDigits();
    if (from.equals(to)) {
      return value;
    }
    return widens || (from.kind() == to.kind() && to.kind().hasSeconds())
        ? new Expr.Cast(value, to)
        : new Expr.Call(NAME, List.of(value, Exprs.literal(column.name()), SessionZone.key()), to);
  }

  /**
   * Converts a value that is on its way to a column. Where that changes a number, it gives a
   * neighbour instead, and where it changes a time, it fails.
   *
   * @param toExact whether the column holds exact numbers, so that the digits must come back
   * @param inward whether to give the next number towards zero, and only for one that was rounded
   *     away from zero. Otherwise it gives the next one from zero.
   */
  public static Expr witness(Expr value, Type type, boolean toExact, boolean inward, Expr zone) {
    return new Expr.Call(
        WITNESS, List.of(value, Exprs.literal(toExact), Exprs.literal(inward), zone), type);
  }

  /** A value for a column, which fails where it differs from its {@link #witness}. */
  public static Expr unlessRounded(Expr value, Expr witness, Expr column) {
    return new Expr.Call(ROUNDED, List.of(value, witness, column), value.type());
  }

  /** Whether this constant is one of the {@link Roundings}, and changes its operand. */
  public static boolean roundsUnasked(Expr constant) {
    if (constant instanceof Expr.Call call && call.name().equals(Roundings.UNASKED)) {
      Expr witness =
          witness(
              call.arguments().getFirst(), call.type(), true, false, call.arguments().getLast());
      try {
        return Evaluator.of(new Expr.Compare(Expr.Comparison.NOT_DISTINCT, call, witness))
                .evaluate(new Batch(new Vector[0], 1))
                .getLong(0)
            == 0;
      } catch (ArithmeticException e) {
        return true;
      }
    }
    return false;
  }

  /** The code for a call of {@link #NAME}. */
  public static ScalarFunction bind(Expr.Call call) {
    return checked(
        call,
        new NumberCheck(Assignments::isSameNumber, (_, _) -> require(false)),
        (column, value) ->
            Reason.INVALID_CAST_ARGUMENT.because(
                "The column %s is %s, which can't hold %s exactly"
                    .formatted(column, call.type(), value)));
  }

  /** The code for a call of {@link #WITNESS}. No {@code try} may turn its failure into null. */
  public static ScalarFunction bindWitness(Expr.Call call) {
    boolean toExact = call.arguments().get(1).equals(Exprs.TRUE);
    boolean inward = call.arguments().get(2).equals(Exprs.TRUE);
    return checked(
        call,
        new NumberCheck(
            toExact ? Assignments::comesBack : Assignments::isSameNumber,
            (given, met) -> step(given, met, inward)),
        (_, value) ->
            new UnsupportedValueException(
                "%s would be rounded on its way into the table, where it becomes a %s; if that is meant, write a CAST of it"
                    .formatted(value, call.type())));
  }

  /** The code for a call of {@link #ROUNDED}. */
  public static ScalarFunction bindRounded(Type type) {
    Evaluator agree =
        Evaluator.of(
            new Expr.Compare(
                Expr.Comparison.NOT_DISTINCT, new Expr.Column(0, type), new Expr.Column(1, type)));
    return (in, rows, out) -> {
      Vector same = agree.evaluate(new Batch(in, rows));
      for (int row = 0; row < rows; row++) {
        if (same.getLong(row) == 0 && !in[0].isNull(row)) {
          throw new UnsupportedValueException(
              "A value for the column %s would be rounded to %s on its way into the table, where it becomes a %s; if that is meant, write a CAST of it"
                  .formatted(in[2].getString(row), textOf(in, row), type));
        }
      }
      out.appendRange(in[0], 0, rows);
    };
  }

  private static String textOf(Vector[] in, int row) {
    Vector text = new Vector(Type.VARCHAR);
    Casts.ofRow(in[0].type(), Type.VARCHAR).apply(in, row, text);
    return text.getString(0);
  }

  /** Moves the last value. All steps go one way, so that no two can cancel out in an extreme. */
  private static void step(Object given, Vector numbers, boolean inward) {
    int last = numbers.size() - 1;
    require(numbers.type().isFloating() && Double.isFinite(numbers.getDouble(last)));
    double value = numbers.getDouble(last);
    if (inward && valueOf(given).abs().compareTo(new BigDecimal(Math.abs(value))) >= 0) {
      return;
    }
    double towards = inward ? 0 : Math.copySign(Double.POSITIVE_INFINITY, value);
    numbers.longs()[last] =
        Double.doubleToLongBits(
            numbers.type().equals(Type.REAL)
                ? Math.nextAfter((float) value, towards)
                : Math.nextAfter(value, towards));
  }

  /** The failure is given the call's second operand, and the text of the value. */
  private static ScalarFunction checked(
      Expr.Call call, NumberCheck check, BiFunction<String, String, ArithmeticException> failure) {
    Type from = call.arguments().getFirst().type();
    ScalarFunction.OfRow conversion = exactly(from, call.type(), Casts.zoneOf(call), check);
    return ScalarFunction.strict(
        (in, row, out) -> {
          try {
            conversion.apply(in, row, out);
          } catch (ArithmeticException e) {
            throw failure.apply(String.valueOf(in[1].get(row)), textOf(in, row));
          }
        });
  }

  private static ScalarFunction.OfRow exactly(Type from, Type to, int zone, NumberCheck check) {
    if (to.isNested()) {
      return from.isNested()
          ? NestedCasts.byMember(
              from, to, sources(from, to), (member, target) -> exactly(member, target, zone, check))
          : (_, _, _) -> require(false);
    }
    ScalarFunction.OfRow flat = ofFlat(from, to, zone, check);
    if (from.equals(Type.VARCHAR) && (to.hasDate() || to.kind().hasSeconds())) {
      return (in, row, out) -> {
        require(!SEVENTH_DIGIT.matcher(in[0].getString(row)).find());
        flat.apply(in, row, out);
      };
    }
    return flat;
  }

  private static ScalarFunction.OfRow ofFlat(Type from, Type to, int zone, NumberCheck check) {
    ScalarFunction.OfRow cast = Casts.ofRow(from, to, zone);
    if (to.equals(Type.DATE) && !from.equals(to)) {
      ScalarFunction.OfRow toTime = Casts.ofRow(from, Type.TIMESTAMP);
      Vector time = new Vector(Type.TIMESTAMP);
      return (in, row, out) -> {
        time.clear();
        toTime.apply(in, row, time);
        require(time.getLong(0) % Casts.MICROS_PER_DAY == 0);
        cast.apply(in, row, out);
      };
    } else if (from.isFloating() && to.isFloating()) {
      // Hardly any computed double is a float, so only its size must fit.
      return (in, row, out) -> {
        cast.apply(in, row, out);
        require(
            Double.isFinite(in[0].getDouble(row))
                == Double.isFinite(out.getDouble(out.size() - 1)));
      };
    } else if (to.isNumeric() && !from.equals(to)) {
      return (in, row, out) -> {
        cast.apply(in, row, out);
        Object given = Objects.requireNonNull(in[0].get(row));
        if (!check.isKept().test(given, Objects.requireNonNull(out.get(out.size() - 1)))) {
          check.otherwise().accept(given, out);
        }
      };
    }
    return cast;
  }

  private static void require(boolean exact) {
    if (!exact) {
      throw new ArithmeticException("The conversion is not exact");
    }
  }

  /**
   * A DOUBLE or a REAL counts as its own value. Beside a decimal or text, it also counts as the
   * digits that it prints as, and as those that it rounds back to.
   */
  private static boolean isSameNumber(Object given, Object stored) {
    if (isFloating(stored) && !Double.isFinite(((Number) stored).doubleValue())) {
      return given.toString().chars().noneMatch(Character::isDigit);
    } else if (given instanceof Number && !isFloating(given) && !(given instanceof BigDecimal)) {
      return digitsOf(given).compareTo(valueOf(stored)) == 0;
    }
    BigDecimal wanted = digitsOf(given);
    return wanted.compareTo(digitsOf(stored)) == 0
        || valueOf(given).compareTo(valueOf(stored)) == 0
        || (isFloating(stored)
            && valueOf(stored).round(new MathContext(wanted.precision())).compareTo(wanted) == 0);
  }

  /** A decimal is made from the digits that a DOUBLE prints as, and an integer from its value. */
  private static boolean comesBack(Object given, Object met) {
    if (!isFloating(met) || !Double.isFinite(((Number) met).doubleValue())) {
      return isSameNumber(given, met);
    }
    BigDecimal wanted = digitsOf(given).stripTrailingZeros();
    return wanted.compareTo(digitsOf(met)) == 0
        && (wanted.scale() > 0 || wanted.compareTo(valueOf(met)) == 0);
  }

  private static boolean isFloating(Object number) {
    return number instanceof Double || number instanceof Float;
  }

  private static BigDecimal digitsOf(Object number) {
    return new BigDecimal(number.toString().strip());
  }

  private static BigDecimal valueOf(Object number) {
    return isFloating(number) ? new BigDecimal(((Number) number).doubleValue()) : digitsOf(number);
  }
}
