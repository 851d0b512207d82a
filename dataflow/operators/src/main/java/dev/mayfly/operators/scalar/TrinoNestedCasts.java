package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.JSON;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Try;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.nested.NestedFunction;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Trino's casts of JSON and of nested values, as casts of their members. */
final class TrinoNestedCasts {
  private TrinoNestedCasts() {}

  /** The rules of {@link TrinoCasts}, with these casts added. */
  static @Nullable Rule find(String name) {
    Rule plain = TrinoCasts.find(name);
    if (plain == null || !(name.equals("cast") || name.equals("try_cast"))) {
      return plain;
    }
    return new Rule(
        2,
        2,
        in ->
            Objects.requireNonNullElseGet(
                of(in.getFirst(), in.getLast().type(), name.equals("try_cast")),
                () -> plain.build().apply(in)));
  }

  /** A cast of which one side is or has JSON. */
  static Expr ofJson(Expr value, Type to, boolean orNull) {
    return Objects.requireNonNull(of(value, to, orNull));
  }

  /** The cast, or null if it is one for {@link TrinoCasts}. */
  private static @Nullable Expr of(Expr value, Type to, boolean orNull) {
    Type from = value.type();
    boolean hasJson = Canonical.holds(from, JSON::equals) || Canonical.holds(to, JSON::equals);
    boolean sameShape =
        from.isNested() && from.kind() == to.kind() && from.fields().size() == to.fields().size();
    if (!from.equals(JSON)
        && !to.equals(JSON)
        && !(sameShape && (hasJson || !TrinoCasts.isAlike(from, to)))) {
      if (hasJson && !value.equals(Coercion.NULL)) {
        throw new IllegalArgumentException("Cannot cast " + from + " to " + to);
      }
      return hasJson ? new Expr.Literal(null, to) : null;
    } else if (from.equals(to)) {
      return value;
    }
    Expr cast =
        orNull ? Lambdas.let(value, given -> Try.of(convert(given, to))) : convert(value, to);
    return value instanceof Expr.Literal ? Coercion.evaluateOrLeave(cast) : cast;
  }

  private static Expr convert(Expr value, Type to) {
    if (to.equals(JSON)) {
      return TrinoJson.toJson(value);
    } else if (value.type().equals(JSON)) {
      return cast(TrinoJson.opened(value, to), to);
    }
    List<Expr> members = writtenMembers(value);
    if (members != null) {
      return members.isEmpty() ? new Expr.Literal(List.of(), to) : made(members, to);
    }
    return switch (to.kind()) {
      case ARRAY -> castEach("transform", value, 0, to);
      case MAP -> castEach("transform_values", castEach("transform_keys", value, 0, to), 1, to);
      default ->
          Lambdas.let(
              value,
              row ->
                  TrinoComparisons.unlessAnyIsNull(
                      List.of(row),
                      made(
                          IntStream.range(0, to.fields().size())
                              .mapToObj(at -> NestedRules.field(row, at))
                              .toList(),
                          to)));
    };
  }

  /** Those of a constructor or a constant, among which NULL takes any type; else null. */
  private static @Nullable List<Expr> writtenMembers(Expr value) {
    if (NestedFunction.MAKE.isCalledBy(value)) {
      return Exprs.children(value);
    }
    Object constant = value instanceof Expr.Literal literal ? literal.value() : null;
    return (constant instanceof Row row ? row.values() : constant) instanceof List<?> members
        ? IntStream.range(0, members.size())
            .<Expr>mapToObj(at -> new Expr.Literal(members.get(at), typeAt(value.type(), at)))
            .toList()
        : null;
  }

  private static Expr made(List<Expr> members, Type to) {
    return NestedFunction.MAKE.call(
        to,
        IntStream.range(0, members.size())
            .mapToObj(at -> cast(members.get(at), typeAt(to, at)))
            .toList());
  }

  private static Type typeAt(Type nested, int member) {
    return nested.field(member % nested.fields().size());
  }

  private static Expr castEach(String function, Expr value, int field, Type to) {
    return value.type().field(field).equals(to.field(field))
        ? value
        : Lambdas.each(function, value, in -> cast(in.get(field), to.field(field)));
  }

  static Expr cast(Expr value, Type to) {
    return TrinoRules.apply("cast", value, new Expr.Literal(null, to));
  }
}
