package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.operators.scalar.Coercion.numeric;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Arithmetic in Trino's dialect: decimals stay decimals, and doubles never fail. */
final class TrinoNumbers {
  private static final Expr ZERO = Exprs.literal(0);

  private TrinoNumbers() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "+", "-", "*" ->
          new Rule(1, 2, in -> Scalars.apply(name, in.stream().map(Coercion::numeric).toList()));
      case "/" -> Rule.binary((left, right) -> divide(name, numeric(left), numeric(right)));
      case "%", "mod" -> Rule.binary((left, right) -> divide("%", numeric(left), numeric(right)));
      case "sqrt", "ln", "log10", "asin", "acos" -> Rule.ofEngine("trino " + name);
      case "log2" -> Rule.unary(value -> logarithm(Exprs.literal(2), value));
      case "log" -> Rule.binary(TrinoNumbers::logarithm);
      case "sign" -> Rule.unary(value -> sign(numeric(value)));
      case "round" -> new Rule(1, 2, in -> round(name, in));
      case "truncate" -> new Rule(1, 2, in -> round("trunc", in));
      case "floor" -> new Rule(1, 1, in -> round(name, in));
      case "ceil", "ceiling" -> new Rule(1, 1, in -> round("ceil", in));
      case "e" -> new Rule(0, 0, _ -> Exprs.literal(Math.E));
      case "nan" -> new Rule(0, 0, _ -> Exprs.literal(Double.NaN));
      case "infinity" -> new Rule(0, 0, _ -> Exprs.literal(Double.POSITIVE_INFINITY));
      case "is_nan" -> Rule.unary(value -> sizeIs("=", Double.NaN, value));
      case "is_infinite" -> Rule.unary(value -> sizeIs("=", Double.POSITIVE_INFINITY, value));
      case "is_finite" -> Rule.unary(value -> sizeIs("<", Double.POSITIVE_INFINITY, value));
      default -> null;
    };
  }

  private static Expr sizeIs(String comparison, double size, Expr value) {
    return Scalars.apply(comparison, Rule.call("abs", value), Exprs.literal(size));
  }

  private static Expr logarithm(Expr base, Expr value) {
    return Rule.call("trino /", Rule.call("trino ln", value), Rule.call("trino ln", base));
  }

  private static Expr divide(String name, Expr left, Expr right) {
    Type common = Exprs.commonType(left.type(), right.type());
    if (common.kind() != Type.Kind.DECIMAL) {
      return common.isIntegral()
          ? Scalars.apply(name, left, right)
          : Rule.call("trino " + name, left, right);
    }
    int wholeDigits = left.type().wholeDigits();
    return name.equals("/")
        ? new Expr.Arithmetic(
            Expr.Operator.DIVIDE,
            left,
            right,
            decimal(wholeDigits + right.type().scale(), common.scale()))
        : new Expr.Arithmetic(
            Expr.Operator.MODULO,
            left,
            right,
            decimal(Math.min(wholeDigits, right.type().wholeDigits()), common.scale()));
  }

  private static Expr sign(Expr value) {
    return value.type().isExact()
        ? Exprs.cast(
            Scalars.apply("sign", value), value.type().isIntegral() ? value.type() : decimal(1, 0))
        : Rule.call("trino sign", value);
  }

  /** A decimal that is rounded to some digits keeps its scale. */
  private static Expr round(String name, List<Expr> in) {
    Expr value = numeric(in.getFirst());
    Expr digits = in.size() == 2 ? numeric(in.getLast()) : ZERO;
    Type type = value.type();
    if (!digits.type().isIntegral()
        || (name.equals("trunc") && in.size() == 2 && !type.isExact())) {
      throw new IllegalArgumentException("It cannot take " + type + " and " + digits.type());
    }
    if (type.equals(DOUBLE)) {
      return switch (name) {
        case "round" -> Rule.call("trino round", value, digits);
        case "trunc" -> Rule.call("trino truncate", value);
        default -> Scalars.apply(name, value);
      };
    }
    if (type.kind() == Type.Kind.DECIMAL || name.equals("trunc")) {
      int carry = name.equals("trunc") || (in.size() == 1 && type.scale() == 0) ? 0 : 1;
      type = decimal(type.wholeDigits() + carry, in.size() == 2 ? type.scale() : 0);
    }
    return new Expr.Call(name, List.of(value, digits), type);
  }

  private static Type decimal(int wholeDigits, int scale) {
    return Type.decimal(Math.clamp((long) wholeDigits + scale, 1, Type.MAX_PRECISION), scale);
  }
}
