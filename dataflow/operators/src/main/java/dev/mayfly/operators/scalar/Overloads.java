package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets the rules for DOUBLE serve for REAL, those for text for VARBINARY, and those for BIGINT for
 * INTERVAL.
 */
final class Overloads {
  /** Those whose operands meet in one type, which is that of a numeric result too. */
  private static final Set<String> IN_ONE_TYPE =
      Set.of(
          "+",
          "-",
          "*",
          "/",
          "%",
          "mod",
          "=",
          "<>",
          "!=",
          "<",
          "<=",
          ">",
          ">=",
          "between asymmetric",
          "not between asymmetric",
          "in",
          "not in",
          "greatest",
          "least",
          "abs",
          "sign",
          "floor",
          "ceil",
          "ceiling");

  private static final Set<String> LIKE_THE_FIRST = Set.of("round", "trunc", "truncate", "nullif");

  private Overloads() {}

  /** A call that is made with a dialect's other rules, or null if those can make it themselves. */
  static @Nullable Expr apply(String name, List<Expr> in, boolean isTrinos) {
    BiFunction<String, List<Expr>, Expr> dialect = isTrinos ? TrinoRules::apply : Scalars::apply;
    List<Type> types = in.stream().map(Expr::type).toList();
    Expr call = IntervalRules.overload(name, in, isTrinos);
    if (call != null) {
      return Coercion.fold(call);
    } else if (types.contains(Type.REAL)
        && (IN_ONE_TYPE.contains(name) || LIKE_THE_FIRST.contains(name))) {
      call = ofReals(name, in, dialect);
    } else if (types.contains(Type.VARBINARY) && types.stream().noneMatch(Type::isNested)) {
      call = BinaryRules.overload(name, in);
    }
    return call == null ? null : Coercion.fold(call);
  }

  private static Expr ofReals(
      String name, List<Expr> given, BiFunction<String, List<Expr>, Expr> dialect) {
    if (name.equals("nullif")) {
      return Scalars.apply("if", dialect.apply("=", given), Coercion.NULL, given.getFirst());
    }
    List<Expr> in = IN_ONE_TYPE.contains(name) ? Coercion.unify(given) : given;
    Expr wide = dialect.apply(name, in.stream().map(Coercion::withoutReal).toList());
    return wide.type().isNumeric() ? Exprs.cast(wide, in.getFirst().type()) : wide;
  }
}
