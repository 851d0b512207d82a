package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where Trino's arrays, maps and rows differ from the default dialect's. */
final class TrinoNested {
  private TrinoNested() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "[]", "element_at" -> Rule.binary((value, key) -> element(name, value, key));
      case "array_intersect" -> Rule.binary(TrinoNested::intersect);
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

  private static Expr element(String name, Expr value, Expr key) {
    if (value.type().kind() == Type.Kind.MAP && value.type().field(0).equals(Type.DOUBLE)) {
      throw TrinoRules.unsupported("Looking up a DOUBLE key");
    }
    return Scalars.apply(name, value, key);
  }

  /** The result has the order of the longer array. */
  private static Expr intersect(Expr left, Expr right) {
    List.of(left, right).forEach(TrinoRules::requireNoDouble);
    return Scalars.apply(
        "if",
        Scalars.apply("<", Scalars.apply("cardinality", left), Scalars.apply("cardinality", right)),
        Scalars.apply("array_intersect", right, left),
        Scalars.apply("array_intersect", left, right));
  }

  private static Expr loneValue(Expr value) {
    if (value.type().kind() == Type.Kind.ROW) {
      throw TrinoRules.unsupported("A ROW as the only column of VALUES");
    }
    return value;
  }
}
