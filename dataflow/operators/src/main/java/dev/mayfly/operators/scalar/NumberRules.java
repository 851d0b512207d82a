package dev.mayfly.operators.scalar;

import static dev.mayfly.api.plan.Expr.Operator.ADD;
import static dev.mayfly.api.plan.Expr.Operator.DIVIDE;
import static dev.mayfly.api.plan.Expr.Operator.MODULO;
import static dev.mayfly.api.plan.Expr.Operator.MULTIPLY;
import static dev.mayfly.api.plan.Expr.Operator.SUBTRACT;
import static dev.mayfly.operators.scalar.Coercion.numeric;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Arithmetic and rounding. */
final class NumberRules {
  private static final Expr ZERO = Exprs.literal(0);

  private NumberRules() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "+" ->
          new Rule(1, 2, in -> in.size() == 1 ? numeric(in.get(0)) : add(in.get(0), in.get(1)));
      case "-" ->
          new Rule(1, 2, in -> in.size() == 1 ? negate(in.get(0)) : subtract(in.get(0), in.get(1)));
      case "*" -> Rule.binary((left, right) -> arithmetic(MULTIPLY, left, right));
      case "/" -> Rule.binary((left, right) -> arithmetic(DIVIDE, left, right));
      case "%", "mod" -> Rule.binary((left, right) -> arithmetic(MODULO, left, right));
      case "abs" -> Rule.unary(value -> absolute(numeric(value)));
      case "sign" -> Rule.unary(value -> sign(numeric(value)));
      case "round", "trunc" ->
          new Rule(1, 2, in -> round(name, in.get(0), in.size() == 2 ? in.get(1) : ZERO));
      case "floor", "ceil" -> Rule.unary(value -> round(name, value, ZERO));
      case "ceiling" -> find("ceil");
      case "pow" -> Rule.ofEngine("power");
      case "log" -> Rule.ofEngine("log10");
      case "pi" -> new Rule(0, 0, _ -> Exprs.literal(Math.PI));
      default -> null;
    };
  }

  private static Expr arithmetic(Expr.Operator operator, Expr left, Expr right) {
    Expr result = Exprs.arithmetic(operator, numeric(left), numeric(right));
    // Constants take the result's type, as they would in a Java job.
    return result.type().equals(Type.BIGINT)
        ? Exprs.mapChildren(
            result, each -> each instanceof Expr.Literal ? Exprs.cast(each, Type.BIGINT) : each)
        : result;
  }

  private static boolean isDate(Expr expr) {
    return expr.type().equals(Type.DATE);
  }

  private static Expr add(Expr left, Expr right) {
    if (isDate(left) || isDate(right)) {
      return isDate(left) ? TimeRules.add(left, right, "day") : TimeRules.add(right, left, "day");
    }
    return arithmetic(ADD, left, right);
  }

  private static Expr subtract(Expr left, Expr right) {
    if (isDate(left) && isDate(right)) {
      return Rule.call("date_diff day", right, left);
    } else if (left.type().kind().hasSeconds() || right.type().kind().hasSeconds()) {
      throw new IllegalArgumentException(
          "Only another time, or an INTERVAL, can be subtracted from a time");
    }
    return isDate(left)
        ? TimeRules.add(left, negate(right), "day")
        : arithmetic(SUBTRACT, left, right);
  }

  private static Expr negate(Expr value) {
    Expr number = numeric(value);
    return number.type().isExact()
        ? new Expr.Arithmetic(SUBTRACT, ZERO, number, number.type())
        : Exprs.arithmetic(MULTIPLY, number, Exprs.literal(-1.0));
  }

  private static Expr absolute(Expr value) {
    return value.type().isExact()
        ? new Expr.Case(Coercion.compare(Expr.Comparison.LESS, value, ZERO), negate(value), value)
        : Rule.call("abs", value);
  }

  private static Expr sign(Expr value) {
    return Exprs.arithmetic(
        SUBTRACT,
        Exprs.cast(Coercion.compare(Expr.Comparison.GREATER, value, ZERO), Type.INTEGER),
        Exprs.cast(Coercion.compare(Expr.Comparison.LESS, value, ZERO), Type.INTEGER));
  }

  /** A decimal keeps only the digits that are asked for, if their number is a constant. */
  private static Expr round(String name, Expr value, Expr count) {
    Expr number = numeric(value);
    Expr digits = numeric(count);
    if (!digits.type().isIntegral()) {
      throw new IllegalArgumentException(
          "Expected a whole number of digits but got " + digits.type());
    }
    Type type = number.type();
    if (type.kind() == Type.Kind.DECIMAL) {
      int scale =
          digits instanceof Expr.Literal literal && literal.value() instanceof Number asked
              ? Math.clamp(asked.longValue(), 0, type.scale())
              : type.scale();
      type = Type.decimal(Math.min(Type.MAX_PRECISION, type.wholeDigits() + 1 + scale), scale);
    }
    return new Expr.Call(name, List.of(number, digits), type);
  }
}
