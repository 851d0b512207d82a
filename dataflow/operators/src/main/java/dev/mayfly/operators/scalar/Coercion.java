package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.operators.expression.Assignments;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.function.JsonFunctions;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.nested.NestedComparison;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The implicit conversions. Numbers mix with numbers, and dates with timestamps. A constant in
 * quotes, and NULL, take the type of what they meet.
 */
public final class Coercion {
  /** NULL as it is written, before it meets a type. */
  public static final Expr.Literal NULL = new Expr.Literal(null, Type.VARCHAR);

  private Coercion() {}

  static boolean isUntyped(Expr expr) {
    return expr instanceof Expr.Literal && expr.type().equals(Type.VARCHAR);
  }

  /** A number as it is written: with an exponent a DOUBLE, else the narrowest exact type. */
  public static Expr number(BigDecimal value) {
    if (value.precision() - (long) value.scale() > Type.MAX_PRECISION
        || Math.max(value.precision(), value.scale()) > Type.MAX_PRECISION) {
      throw new IllegalArgumentException("The number " + value + " has more than 38 digits");
    }
    int bits = value.scale() == 0 ? value.unscaledValue().bitLength() : Long.SIZE;
    if (bits < Integer.SIZE) {
      return Exprs.literal(value.intValue());
    }
    return bits < Long.SIZE ? Exprs.literal(value.longValue()) : Exprs.literal(value);
  }

  /** Lets an untyped constant take a type, and leaves all else as it is. */
  static Expr toward(Expr expr, Type type) {
    if (!isUntyped(expr)) {
      return expr;
    }
    if (type.equals(Type.JSON) && !expr.equals(NULL)) {
      throw new IllegalArgumentException(
          "Cannot mix JSON with text; use json_extract_scalar, or write JSON before the constant");
    }
    if (type.isExact() && ((Expr.Literal) expr).value() instanceof String text) {
      // A cast would round '1.5' to the other side's digits.
      try {
        return number(new BigDecimal(text.strip()));
      } catch (NumberFormatException e) {
        throw new IllegalArgumentException("'" + text + "' is not a number", e);
      }
    }
    return constant(
        expr,
        type.kind().hasSeconds() && !expr.equals(NULL)
            ? type.withPrecision(Type.MAX_TIME_PRECISION)
            : type);
  }

  /** Converts a constant now, or throws {@link IllegalArgumentException}. */
  public static Expr constant(Expr literal, Type type) {
    if (type.equals(Type.DATE)
        && literal instanceof Expr.Literal given
        && given.value() instanceof String text
        && text.contains(":")) {
      // A cast would drop the time, and so change what a comparison means.
      throw new IllegalArgumentException(
          "'" + text + "' has a time of day, so write TIMESTAMP before it");
    }
    try {
      return evaluate(Exprs.cast(literal, type));
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Requires a condition. */
  public static Expr condition(Expr expr) {
    Expr typed = toward(expr, Type.BOOLEAN);
    if (!typed.type().equals(Type.BOOLEAN)) {
      throw new IllegalArgumentException("A condition must be BOOLEAN, not " + expr.type());
    }
    return typed;
  }

  /** Widens a REAL to a DOUBLE, and leaves all else as it is. */
  public static Expr withoutReal(Expr value) {
    return value.type().equals(Type.REAL) ? fold(Exprs.cast(value, Type.DOUBLE)) : value;
  }

  /** Requires a number. */
  public static Expr numeric(Expr value) {
    Expr typed = toward(value, Type.INTEGER);
    if (!typed.type().isNumeric()) {
      throw new IllegalArgumentException("Expected a number but got " + typed.type());
    }
    return typed;
  }

  /** Lets the untyped constants among the expressions take the type of the others. */
  static List<Expr> meet(List<Expr> exprs) {
    if (exprs.stream().anyMatch(each -> each.type().isNested())) {
      return NestedCoercion.unify(exprs);
    }
    Type type =
        exprs.stream()
            .filter(each -> !isUntyped(each))
            .map(Expr::type)
            .reduce(Exprs::commonType)
            .orElse(Type.VARCHAR);
    return exprs.stream().map(each -> toward(each, type)).toList();
  }

  /** Converts the expressions to one type. */
  public static List<Expr> unify(List<Expr> exprs) {
    List<Expr> typed = meet(exprs);
    Type type = typed.stream().map(Expr::type).reduce(Exprs::commonType).orElseThrow();
    return IntStream.range(0, exprs.size())
        .mapToObj(
            at ->
                Roundings.isMarked(exprs.get(at).type(), type) && isUntyped(exprs.get(at))
                    ? exprs.get(at)
                    : typed.get(at))
        .map(each -> fold(Roundings.convert(each, type)))
        .toList();
  }

  /** A constant that is written after the name of its type. */
  public static Expr written(String text, Type type) {
    Expr value = constant(Exprs.literal(text), type);
    return type.kind().hasSeconds() && Roundings.isMarked(Type.VARCHAR, type)
        ? fold(Roundings.convert(Exprs.literal(text), type))
        : value;
  }

  public static Expr compare(Expr.Comparison comparison, Expr left, Expr right) {
    List<Expr> sides = meet(List.of(left, right));
    Expr first = sides.getFirst();
    Expr second = sides.getLast();
    if (Canonical.hasMap(first.type())
        && NestedComparison.mayFail(new Expr.Compare(comparison, first, second))) {
      throw new IllegalArgumentException("Maps can be equal, but have no order");
    }
    return Exprs.mapChildren(
        Exprs.compare(comparison, alike(first, second), alike(second, first)), Coercion::fold);
  }

  /** Decimals of one scale compare as plain longs. */
  private static Expr alike(Expr expr, Expr other) {
    Type type = other.type();
    if (type.hasDate()) {
      return ZonedRules.comparableWith(type, expr);
    }
    boolean widens =
        expr instanceof Expr.Literal
            && expr.type().isExact()
            && type.scale() > expr.type().scale()
            && expr.type().wholeDigits() + type.scale() <= Type.MAX_PRECISION;
    return widens ? constant(expr, Type.decimal(Type.MAX_PRECISION, type.scale())) : expr;
  }

  /**
   * Computes the constant parts of an expression, with the code that workers run. One that fails is
   * left alone, since a CASE may keep every row from it.
   */
  static Expr fold(Expr expr) {
    Expr folded = Exprs.mapChildren(expr, Coercion::fold);
    List<Expr> operands = Exprs.children(folded);
    // A constant would not say that it is JSON.
    if (JsonFunctions.yieldsJson(folded)
        || operands.isEmpty()
        || !operands.stream().allMatch(Expr.Literal.class::isInstance)) {
      return folded;
    }
    return evaluateOrLeave(folded);
  }

  /** Computes an expression that reads no column, unless it fails or that would hide a rounding. */
  static Expr evaluateOrLeave(Expr expr) {
    try {
      return Assignments.roundsUnasked(expr) ? expr : evaluate(expr);
    } catch (ArithmeticException e) {
      return expr;
    }
  }

  private static Expr evaluate(Expr expr) {
    return new Expr.Literal(
        Evaluator.of(expr).evaluate(new Batch(new Vector[0], 1)).get(0), expr.type());
  }
}
