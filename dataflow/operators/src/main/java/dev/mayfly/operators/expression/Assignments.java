package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.SessionZone;
import dev.mayfly.operators.nested.NestedCasts;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Converts values for a table's columns. Unlike a cast, it fails where it would round or cut one.
 */
public final class Assignments {
  /** The function, of a value, its column's name and the key of the session's zone. */
  public static final String NAME = "assign to";

  private Assignments() {}

  /**
   * Whether values of one type may be stored in a column of another, if they fit.
   *
   * @param untyped whether text stands for constants that take any type, as NULL does
   */
  public static boolean converts(Type from, Type to, boolean untyped) {
    if (from.isNested() && from.kind() == to.kind() && from.fields().size() == to.fields().size()) {
      return IntStream.range(0, to.fields().size())
          .allMatch(at -> converts(from.field(at), to.field(at), untyped));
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

  /** The code for a call of {@link #NAME}. */
  public static ScalarFunction bind(Expr.Call call) {
    Type from = call.arguments().getFirst().type();
    ScalarFunction.OfRow conversion = exactly(from, call.type(), Casts.zoneOf(call));
    return ScalarFunction.strict(
        (in, row, out) -> {
          try {
            conversion.apply(in, row, out);
          } catch (ArithmeticException e) {
            Vector text = new Vector(Type.VARCHAR);
            Casts.ofRow(from, Type.VARCHAR).apply(in, row, text);
            throw Reason.INVALID_CAST_ARGUMENT.because(
                "The column %s is %s, which can't hold %s exactly"
                    .formatted(in[1].getString(row), call.type(), text.getString(0)));
          }
        });
  }

  private static ScalarFunction.OfRow exactly(Type from, Type to, int zone) {
    if (to.isNested()) {
      return from.isNested()
          ? NestedCasts.byMember(from, to, (member, target) -> exactly(member, target, zone))
          : (_, _, _) -> require(false);
    }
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
        require(
            isSameNumber(
                Objects.requireNonNull(in[0].get(row)),
                Objects.requireNonNull(out.get(out.size() - 1))));
      };
    }
    return cast;
  }

  private static void require(boolean exact) {
    if (!exact) {
      throw new ArithmeticException("The conversion is not exact");
    }
  }

  /** A DOUBLE counts as the digits that it prints as, or as those that it rounds back to. */
  private static boolean isSameNumber(Object given, Object stored) {
    if (stored instanceof Double nearest && !Double.isFinite(nearest)) {
      return given.toString().chars().noneMatch(Character::isDigit);
    }
    BigDecimal wanted = new BigDecimal(given.toString().strip());
    BigDecimal kept = new BigDecimal(stored.toString());
    return wanted.compareTo(kept) == 0
        || (given instanceof Double exact && new BigDecimal(exact).compareTo(kept) == 0)
        || (stored instanceof Double nearest
            && new BigDecimal(nearest).round(new MathContext(wanted.precision())).compareTo(wanted)
                == 0);
  }
}
