package dev.mayfly.operators.scalar;

import static dev.mayfly.api.plan.Expr.Comparison.EQUAL;
import static dev.mayfly.api.plan.Expr.Comparison.GREATER;
import static dev.mayfly.api.plan.Expr.Comparison.GREATER_OR_EQUAL;
import static dev.mayfly.api.plan.Expr.Comparison.LESS;
import static dev.mayfly.api.plan.Expr.Comparison.LESS_OR_EQUAL;
import static dev.mayfly.api.plan.Expr.Comparison.NOT_DISTINCT;
import static dev.mayfly.api.plan.Expr.Comparison.NOT_EQUAL;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.api.plan.SessionZone;
import dev.mayfly.operators.expression.Casts;
import dev.mayfly.operators.function.GenericFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Comparisons, logic, choices and casts. */
final class LogicRules {
  private static final int LONGEST_CHAIN = 8;

  private LogicRules() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "=" -> comparing(EQUAL);
      case "<>", "!=" -> comparing(NOT_EQUAL);
      case "<" -> comparing(LESS);
      case "<=" -> comparing(LESS_OR_EQUAL);
      case ">" -> comparing(GREATER);
      case ">=" -> comparing(GREATER_OR_EQUAL);
      case "is not distinct from", "<=>" -> comparing(NOT_DISTINCT);
      case "is distinct from" -> comparing(NOT_DISTINCT).negated();
      case "between asymmetric" -> new Rule(3, 3, LogicRules::between);
      case "not between asymmetric" -> new Rule(3, 3, LogicRules::between).negated();
      case "in" -> new Rule(2, Rule.MANY, LogicRules::in);
      case "not in" -> new Rule(2, Rule.MANY, LogicRules::in).negated();
      case "and" -> new Rule(2, Rule.MANY, in -> logic(Expr.Connective.AND, in));
      case "or" -> new Rule(2, Rule.MANY, in -> logic(Expr.Connective.OR, in));
      case "not" -> Rule.unary(Coercion::condition).negated();
      case "is null", "is unknown" -> Rule.unary(Expr.IsNull::new);
      case "is not null", "is not unknown" -> Rule.unary(Expr.IsNull::new).negated();
      case "is true" -> is(true);
      case "is not true" -> is(true).negated();
      case "is false" -> is(false);
      case "is not false" -> is(false).negated();
      case "case" -> new Rule(3, Rule.MANY, LogicRules::choose);
      case "if" -> new Rule(3, 3, LogicRules::choose);
      case "coalesce" -> new Rule(1, Rule.MANY, LogicRules::coalesce);
      case "ifnull", "nvl" -> new Rule(2, 2, LogicRules::coalesce);
      case "nullif" -> Rule.binary(LogicRules::nullIf);
      case "greatest", "least" -> new Rule(1, Rule.MANY, in -> extreme(name, Coercion.unify(in)));
      case "cast" -> Rule.binary((value, like) -> cast(value, like.type()));
      case "try_cast" -> Rule.binary((value, like) -> tryCast(value, like.type()));
      default -> null;
    };
  }

  private static Rule comparing(Expr.Comparison comparison) {
    return Rule.binary((left, right) -> Coercion.compare(comparison, left, right));
  }

  private static Rule is(boolean wanted) {
    return Rule.unary(
        value -> new Expr.Compare(NOT_DISTINCT, Coercion.condition(value), Exprs.literal(wanted)));
  }

  private static Expr between(List<Expr> in) {
    return Exprs.and(
        List.of(
            Coercion.compare(GREATER_OR_EQUAL, in.get(0), in.get(1)),
            Coercion.compare(LESS_OR_EQUAL, in.get(0), in.get(2))));
  }

  private static Expr in(List<Expr> in) {
    return logic(
        Expr.Connective.OR,
        in.stream().skip(1).map(each -> Coercion.compare(EQUAL, in.getFirst(), each)).toList());
  }

  private static Expr logic(Expr.Connective connective, List<Expr> in) {
    List<Expr> operands = new ArrayList<>();
    for (Expr operand : in) {
      if (operand instanceof Expr.Logic logic && logic.connective() == connective) {
        operands.addAll(logic.operands());
      } else {
        operands.add(Coercion.condition(operand));
      }
    }
    return operands.size() == 1 ? operands.getFirst() : new Expr.Logic(connective, operands);
  }

  /** The operands are the conditions, their results, and the result if none is true. */
  private static Expr choose(List<Expr> in) {
    int count = in.size() / 2;
    List<Expr> results = Coercion.unify(in.subList(count, in.size()));
    return choose(
        in.subList(0, count).stream().map(Coercion::condition).toList(),
        results,
        results.getLast());
  }

  /** Halves a long CASE, since a chain of hundreds would overflow a worker's stack. */
  private static Expr choose(List<Expr> conditions, List<Expr> results, Expr otherwise) {
    if (conditions.isEmpty()) {
      return otherwise;
    }
    int first = conditions.size() > LONGEST_CHAIN ? conditions.size() / 2 : 1;
    Expr last = results.get(first - 1);
    return new Expr.Case(
        logic(Expr.Connective.OR, conditions.subList(0, first)),
        choose(conditions.subList(0, first - 1), results, last),
        choose(
            conditions.subList(first, conditions.size()),
            results.subList(first, results.size()),
            otherwise));
  }

  /** As a CASE it would have its operand twice, and nested ones would double at each level. */
  private static Expr coalesce(List<Expr> in) {
    return Rule.byHalves(
        Coercion.unify(in),
        (value, later) ->
            new Expr.Call(GenericFunctions.COALESCE, List.of(value, later), value.type()));
  }

  /** Likewise, unless the value must be converted to be compared. */
  private static Expr nullIf(Expr value, Expr other) {
    Expr equal = Coercion.compare(EQUAL, value, other);
    List<Expr> sides = Exprs.children(equal);
    return sides.getFirst().equals(value)
        ? new Expr.Call(GenericFunctions.NULL_IF, sides, value.type())
        : new Expr.Case(equal, new Expr.Literal(null, value.type()), value);
  }

  private static Expr extreme(String name, List<Expr> in) {
    return new Expr.Call(name, in, in.getFirst().type());
  }

  /** A cast of text to text stays, since it makes JSON plain text. The planner drops the others. */
  private static Expr cast(Expr value, Type type) {
    return checked(
        type.equals(Type.VARCHAR) ? new Expr.Cast(value, type) : Roundings.asked(value, type));
  }

  private static Expr tryCast(Expr value, Type type) {
    return type.kind() == Type.Kind.DECIMAL && Exprs.isDecimalQuotient(value)
        ? new Expr.Call(GenericFunctions.TRY_QUOTIENT, Exprs.children(value), type)
        : checked(
            new Expr.Call(
                "try_cast",
                SessionZone.matters(value.type(), type)
                    ? List.of(value, SessionZone.key())
                    : List.of(value),
                type));
  }

  private static Expr checked(Expr cast) {
    if (cast instanceof Expr.Cast
        || (cast instanceof Expr.Call call
            && List.of("try_cast", SessionZone.CAST).contains(call.name()))) {
      Objects.requireNonNull(Casts.bind(Exprs.children(cast).getFirst().type(), cast.type()));
    }
    return cast;
  }
}
