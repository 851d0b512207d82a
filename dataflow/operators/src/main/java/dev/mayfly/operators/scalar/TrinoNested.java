package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.nested.Canonical;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where Trino's arrays, maps and rows differ from the default dialect's. */
final class TrinoNested {
  private TrinoNested() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "[]", "element_at" -> Rule.binary((value, key) -> element(name, value, key));
      case "array_intersect" -> Rule.binary(TrinoNested::intersect);
      case "as written" -> Rule.unary(value -> value);
      case "lone value" -> new Rule(1, 1, in -> loneValue(in.getFirst()));
      default -> null;
    };
  }

  /** A null element makes the whole null, as a null array does. */
  static Expr concatenate(List<Expr> in) {
    Expr whole = Scalars.apply("concat", in);
    List<Expr> elements =
        in.stream()
            .filter(each -> NestedRules.levels(each.type()) < NestedRules.levels(whole.type()))
            .toList();
    return elements.isEmpty() ? whole : TrinoComparisons.unlessAnyIsNull(elements, whole);
  }

  /** Calls a function that compares elements, and so would reorder the maps that it returns. */
  static Expr comparingElements(String name, List<Expr> operands) {
    Expr first = operands.getFirst();
    if (operands.size() > 1
        || first.type().kind() != Type.Kind.ARRAY
        || !first.type().field(0).isFloating()) {
      operands.forEach(TrinoRules::requireNoDouble);
    } else if (name.equals("array_max")) {
      // NaN is the result only if there is nothing else.
      return Scalars.apply(
          "-",
          Scalars.apply(
              "array_min", Lambdas.each("transform", first, in -> Scalars.apply("-", in))));
    }
    Expr result = Scalars.apply(name, operands);
    if (Canonical.hasMap(result.type())) {
      throw TrinoRules.unsupported("Choosing among the maps in an array");
    }
    return result;
  }

  private static Expr element(String name, Expr value, Expr key) {
    if (value.type().kind() == Type.Kind.MAP && value.type().field(0).isFloating()) {
      throw TrinoRules.unsupported("Looking up a DOUBLE or REAL key");
    }
    return Scalars.apply(name, value, key);
  }

  /** The result has the order of the longer array. */
  private static Expr intersect(Expr left, Expr right) {

    return Scalars.apply(
        "if",
        Scalars.apply("<", Scalars.apply("cardinality", left), Scalars.apply("cardinality", right)),
        comparingElements("array_intersect", List.of(right, left)),
        Scalars.apply("array_intersect", left, right));
  }

  private static Expr loneValue(Expr value) {
    if (value.type().kind() == Type.Kind.ROW) {
      throw TrinoRules.unsupported("A ROW as the only column of VALUES");
    }
    return value;
  }
}
