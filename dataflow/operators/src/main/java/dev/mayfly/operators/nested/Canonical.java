package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.expression.ScalarFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Gives equal nested values equal bytes, as whatever hashes or orders them needs. A map's entries
 * go in the order of their keys, a zero loses its sign, and an instant its zone.
 */
public final class Canonical {
  private Canonical() {}

  /** Whether a nested type has equal values whose bytes differ. */
  public static boolean isNeededBy(Type type) {
    return type.isNested() && hasSeveralForms(type);
  }

  /** Whether a type has equal values that a function can tell apart. */
  public static boolean hasSeveralForms(Type type) {
    return holds(type, part -> part.kind() == Type.Kind.MAP || part.isFloating() || part.isZoned());
  }

  /** Whether a type is a MAP, or has one at any depth. */
  public static boolean hasMap(Type type) {
    return holds(type, part -> part.kind() == Type.Kind.MAP);
  }

  /** Whether a type, or a member of it at any depth, passes a test. */
  public static boolean holds(Type type, Predicate<Type> test) {
    return test.test(type) || type.fields().stream().anyMatch(field -> holds(field.type(), test));
  }

  /** A value in its canonical form. */
  public static Expr of(Expr value) {
    return isNeededBy(value.type()) && !NestedFunction.CANONICAL.isCalledBy(value)
        ? NestedFunction.CANONICAL.call(value.type(), value)
        : value;
  }

  static ScalarFunction.OfRow ofRow(Type type) {
    if (!hasSeveralForms(type)) {
      return (in, row, out) -> out.appendFrom(in[0], row);
    } else if (type.isZoned()) {
      return (in, row, out) -> out.appendLong(in[0].getLong(row));
    } else if (!type.isNested()) {
      return (in, row, out) -> out.appendDouble(in[0].getDouble(row) + 0.0);
    }
    ScalarFunction.OfRow ofMembers = NestedCasts.byMember(type, type, (field, _) -> ofRow(field));
    return type.kind() == Type.Kind.MAP ? thenByKey(ofMembers, type) : ofMembers;
  }

  private static ScalarFunction.OfRow thenByKey(ScalarFunction.OfRow first, Type map) {
    Vector unsorted = new Vector(map);
    Members entries = new Members();
    NestedBuilder built = new NestedBuilder();
    return (in, row, out) -> {
      unsorted.clear();
      first.apply(in, row, unsorted);
      built.clear();
      IntStream.range(0, entries.open(unsorted, 0) / 2)
          .mapToObj(entry -> 2 * entry)
          .sorted((left, right) -> entries.compare(left, entries, right))
          .forEachOrdered(
              key -> {
                built.add(entries, key);
                built.add(entries, key + 1);
              });
      built.appendTo(out);
    };
  }
}
