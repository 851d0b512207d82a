package dev.mayfly.operators.scalar;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds an operator or a function by its lower-case name, and applies it. */
public final class Scalars {
  private Scalars() {}

  /** Whether there is such an operator or function. */
  public static boolean exists(String name) {
    return find(name) != null;
  }

  /**
   * Builds a call.
   *
   * @throws IllegalArgumentException if the operands do not suit it
   */
  public static Expr apply(String name, List<Expr> operands) {
    Expr converted = Overloads.apply(name, operands, false);
    if (converted != null) {
      return converted;
    }
    Rule overload = NestedRules.overload(name, operands);
    overload = overload != null ? overload : TrinoJson.overload(name, operands);
    return build(Objects.requireNonNull(overload != null ? overload : find(name), name), operands);
  }

  public static Expr apply(String name, Expr... operands) {
    return apply(name, List.of(operands));
  }

  static Expr build(Rule rule, List<Expr> operands) {
    if (operands.size() < rule.fewest() || operands.size() > rule.most()) {
      throw new IllegalArgumentException("It cannot take " + operands.size() + " arguments");
    }
    Expr call = rule.build().apply(operands);
    // A cast may yet ask for more of a quotient's digits than a double has.
    return Exprs.isDecimalQuotient(call) ? call : Coercion.fold(call);
  }

  private static @Nullable Rule find(String name) {
    Rule rule = LogicRules.find(name);
    rule = rule != null ? rule : NumberRules.find(name);
    rule = rule != null ? rule : TextRules.find(name);
    rule = rule != null ? rule : TimeRules.find(name);
    rule = rule != null ? rule : BinaryRules.findForDefault(name);
    rule = rule != null ? rule : NestedRules.find(name);
    rule = rule != null ? rule : JsonRules.find(name);
    rule = rule != null ? rule : Rule.ofEngine(name);
    // A name that only Trino has keeps its meaning.
    return rule != null ? rule : TrinoRules.find(name);
  }
}
