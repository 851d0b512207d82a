package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds names as Trino does. A name is refused unless it is listed here, so a function that the
 * default dialect gains never gives a Trino client another answer by accident.
 */
public final class TrinoRules {
  /** Those that mean the same in both dialects. */
  private static final Set<String> ALIKE =
      Set.of(
          "and",
          "or",
          "not",
          "is null",
          "is not null",
          "is distinct from",
          "is not distinct from",
          "is true",
          "is not true",
          "is false",
          "is not false",
          "case",
          "coalesce",
          "abs",
          "exp",
          "cbrt",
          "sin",
          "cos",
          "tan",
          "atan",
          "radians",
          "degrees",
          "power",
          "pow",
          "pi",
          "like",
          "not like",
          "length",
          "reverse",
          "position",
          "starts_with",
          "year",
          "quarter",
          "month",
          "week",
          "day",
          "hour",
          "minute",
          "second",
          "array of",
          "row",
          "field of",
          "cardinality",
          "slice",
          "flatten",
          "zip",
          "sequence",
          "split",
          "split_to_map",
          "map",
          "map_keys",
          "map_values",
          "map_entries",
          "map_from_entries",
          "map_concat");

  /** Those that compare elements, and so mean the same unless one may be NaN. */
  private static final Set<String> ALIKE_WITHOUT_DOUBLES =
      Set.of(
          "contains",
          "array_position",
          "array_remove",
          "array_min",
          "array_max",
          "array_distinct",
          "array_sort",
          "array_except",
          "array_union",
          "arrays_overlap");

  private TrinoRules() {}

  /**
   * Builds a call.
   *
   * @throws IllegalArgumentException if the operands do not suit it, or Trino's meaning is not
   *     built
   */
  public static Expr apply(String name, List<Expr> operands) {
    Expr converted = Overloads.apply(name, operands, true);
    if (converted != null) {
      return converted;
    }
    if (ALIKE_WITHOUT_DOUBLES.contains(name)) {
      return TrinoNested.comparingElements(name, operands);
    } else if (!ALIKE.contains(name)) {
      Rule rule = find(name);
      if (rule == null) {
        throw unsupported("It");
      }
      return Scalars.build(rule, operands);
    }
    return Scalars.apply(name, operands);
  }

  static Expr apply(String name, Expr... operands) {
    return apply(name, List.of(operands));
  }

  /** Whether the dialect has such an operator or function. */
  public static boolean exists(String name) {
    return ALIKE.contains(name) || ALIKE_WITHOUT_DOUBLES.contains(name) || find(name) != null;
  }

  static @Nullable Rule find(String name) {
    Rule rule = TrinoComparisons.find(name);
    rule = rule != null ? rule : TrinoNumbers.find(name);
    rule = rule != null ? rule : TrinoNestedCasts.find(name);
    rule = rule != null ? rule : TrinoNested.find(name);
    rule = rule != null ? rule : TrinoTexts.find(name);
    rule = rule != null ? rule : TrinoJson.find(name);
    rule = rule != null ? rule : TrinoLibrary.find(name);
    rule = rule != null ? rule : BinaryRules.find(name);
    return rule != null ? rule : TrinoTimes.find(name);
  }

  /** Refuses a value that would be compared as the engine does, for which NaN equals itself. */
  public static void requireNoDouble(Expr value) {
    if (holdsDouble(value.type())) {
      throw unsupported("Comparing DOUBLE values in this way");
    }
  }

  private static boolean holdsDouble(Type type) {
    return type.isFloating() || type.fields().stream().anyMatch(field -> holdsDouble(field.type()));
  }

  /** The refusal of something whose meaning in Trino is not built. */
  public static IllegalArgumentException unsupported(String what) {
    return new IllegalArgumentException(what + " is not supported in Trino's dialect");
  }

  /** A value that fails the query in any row where a condition is false. */
  static Expr requiring(Expr condition, String problem, Expr value) {
    return Scalars.apply(
        "if",
        Rule.call("trino require", condition, Exprs.literal(problem)),
        value,
        new Expr.Literal(null, value.type()));
  }
}
