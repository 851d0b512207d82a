package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.DOUBLE;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Comparisons and choices in Trino's dialect, where NaN is neither equal to a value nor beyond it.
 */
final class TrinoComparisons {
  private static final Expr NAN = Exprs.literal(Double.NaN);

  private TrinoComparisons() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "=" -> comparing(name, 2, in -> equal(in.get(0), in.get(1)));
      case "<>", "!=" -> comparing(name, 2, in -> new Expr.Not(equal(in.get(0), in.get(1))));
      case "<", "<=" -> comparing(name, 2, in -> below(name, in.get(0), in.get(1)));
      case ">", ">=" ->
          comparing(name, 2, in -> below(name.replace('>', '<'), in.get(1), in.get(0)));
      case "between asymmetric" ->
          comparing(
              name,
              3,
              in ->
                  Scalars.apply(
                      "and", below("<=", in.get(1), in.get(0)), below("<=", in.get(0), in.get(2))));
      case "in" -> comparing(name, Rule.MANY, TrinoComparisons::in);
      case "not between asymmetric", "not in" ->
          Objects.requireNonNull(find(name.substring("not ".length()))).negated();
      case "nullif" ->
          comparing(
              name,
              2,
              in -> Scalars.apply("if", equal(in.get(0), in.get(1)), Coercion.NULL, in.get(0)));
      case "greatest", "least" -> new Rule(1, Rule.MANY, in -> extreme(name, Coercion.unify(in)));
      case "in common type" -> new Rule(2, 2, in -> Coercion.unify(in).getFirst());
      case "if" ->
          new Rule(
              2,
              3,
              in ->
                  Scalars.apply(
                      name, in.get(0), in.get(1), in.size() == 3 ? in.get(2) : Coercion.NULL));
      default -> null;
    };
  }

  /** With no DOUBLE among its operands, it is the default dialect's. */
  private static Rule comparing(String name, int most, Function<List<Expr>, Expr> ofDoubles) {
    return new Rule(
        2,
        most,
        in -> {
          in.stream().filter(each -> each.type().isNested()).forEach(TrinoRules::requireNoDouble);
          return in.stream().anyMatch(TrinoComparisons::mayBeNan)
              ? ofDoubles.apply(in)
              : Scalars.apply(name, in);
        });
  }

  private static boolean mayBeNan(Expr value) {
    return value.type().equals(DOUBLE) && (!(value instanceof Expr.Literal) || value.equals(NAN));
  }

  /** The plain equality stays, so that it can be a join's key. */
  private static Expr equal(Expr left, Expr right) {
    Expr equal = Scalars.apply("=", left, right);
    return mayBeNan(left) && mayBeNan(right)
        ? Scalars.apply("and", equal, Rule.call("trino <=", left, right))
        : equal;
  }

  /** The engine puts NaN above all else, so it agrees unless the higher side is one. */
  private static Expr below(String name, Expr low, Expr high) {
    return mayBeNan(high) ? Rule.call("trino " + name, low, high) : Scalars.apply(name, low, high);
  }

  private static Expr in(List<Expr> in) {
    List<Expr> listed = in.subList(1, in.size());
    return listed.stream().anyMatch(TrinoComparisons::mayBeNan)
        ? Rule.byHalves(
            listed.stream().map(each -> equal(in.getFirst(), each)).toList(),
            (left, right) -> Scalars.apply("or", left, right))
        : Scalars.apply("in", in);
  }

  /** It is null if any value is, and NaN only if all are. */
  private static Expr extreme(String name, List<Expr> in) {
    Expr best;
    if (name.equals("greatest") && in.getFirst().type().equals(DOUBLE)) {
      best =
          Scalars.apply(
              "-",
              Scalars.apply("least", in.stream().map(each -> Scalars.apply("-", each)).toList()));
    } else {
      in.stream().filter(each -> each.type().isNested()).forEach(TrinoRules::requireNoDouble);
      best = Scalars.apply(name, in);
    }
    return unlessAnyIsNull(in, best);
  }

  static Expr unlessAnyIsNull(List<Expr> in, Expr value) {
    Expr anyNull =
        Rule.byHalves(
            in.stream().<Expr>map(Expr.IsNull::new).toList(),
            (left, right) -> Scalars.apply("or", left, right));
    return Scalars.apply("if", anyNull, new Expr.Literal(null, value.type()), value);
  }
}
