package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.operators.nested.NestedFunction;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the type in which nested values meet, where NULL and constants in quotes may be members.
 */
final class NestedCoercion {
  private NestedCoercion() {}

  /** Converts expressions, of which some are nested, to one type. */
  static List<Expr> unify(List<Expr> exprs) {
    List<Expr> typed = exprs.stream().filter(each -> !Coercion.isUntyped(each)).toList();
    Type shape = typed.stream().map(Expr::type).reduce(NestedCoercion::commonNames).orElseThrow();
    Type type =
        shape.withFieldTypes(
            IntStream.range(0, shape.fields().size())
                .mapToObj(
                    field ->
                        Coercion.unify(
                                typed.stream().flatMap(each -> members(each, field)).toList())
                            .getFirst()
                            .type())
                .toList());
    return exprs.stream().map(each -> Coercion.fold(convert(each, type))).toList();
  }

  private static Type commonNames(Type left, Type right) {
    boolean alike = left.kind() == right.kind() && left.fields().size() == right.fields().size();
    return Exprs.commonType(
        left, alike ? right.withFieldTypes(new Schema(left.fields()).types()) : right);
  }

  /** A cast, which goes into a constructor so that the value is built once. */
  static Expr convert(Expr value, Type type) {
    if (!NestedFunction.MAKE.isCalledBy(value)) {
      return Roundings.convert(value, type);
    }
    List<Expr> members = Exprs.children(value);
    return NestedFunction.MAKE.call(
        type,
        IntStream.range(0, members.size())
            .mapToObj(at -> convert(members.get(at), type.field(at % type.fields().size())))
            .toList());
  }

  /** At least one expression that stands for the members in one of a type's fields. */
  private static Stream<Expr> members(Expr value, int field) {
    Type type = value.type().field(field);
    if (NestedFunction.MAKE.isCalledBy(value)) {
      List<Expr> members = Exprs.children(value);
      return value.type().kind() == Type.Kind.ROW
          ? Stream.of(members.get(field))
          : members.stream();
    }
    if (!(value instanceof Expr.Literal literal)) {
      return Stream.of(new Expr.Column(0, type));
    }
    Collection<?> constants =
        switch (literal.value()) {
          case Row row -> row.values().subList(field, field + 1);
          case Map<?, ?> map -> field == 0 ? map.keySet() : map.values();
          case List<?> elements -> elements;
          case null, default -> List.of();
        };
    return constants.isEmpty()
        ? Stream.of(new Expr.Literal(null, type))
        : constants.stream().map(each -> new Expr.Literal(each, type));
  }
}
