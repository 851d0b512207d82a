package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.nested.NestedFunction;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.List;
import java.util.regex.Pattern;

/** Knows the expressions that take a small value out of one column of text or of nested values. */
final class Extracts {
  private static final Pattern TAKES_A_PART =
      Pattern.compile("json_.*|url_extract_.*|regexp_extract|split_part");

  private static final List<NestedFunction> MEMBERS =
      List.of(
          NestedFunction.FIELD,
          NestedFunction.SUBSCRIPT,
          NestedFunction.ELEMENT_AT,
          NestedFunction.CARDINALITY,
          NestedFunction.CONTAINS);

  private Extracts() {}

  /**
   * Whether an expression is one. A cheap test such as {@code text = 'a'} is not: its text is
   * likely short, and it has no error to place.
   */
  static boolean isOne(Expr expr) {
    return Exprs.columns(List.of(expr)).cardinality() == 1
        && readsOnlyText(expr)
        && isSmall(expr)
        && (takesAPart(expr) || !Plans.cannotFail(expr))
        && isNullForNull(expr);
  }

  private static boolean readsOnlyText(Expr expr) {
    return expr instanceof Expr.Column
        ? expr.type().variesInSize()
        : Exprs.children(expr).stream().allMatch(Extracts::readsOnlyText);
  }

  private static boolean isSmall(Expr expr) {
    return !expr.type().variesInSize()
        || isPart(expr)
        || (!(expr instanceof Expr.Column)
            && Exprs.children(expr).stream().allMatch(Extracts::isSmall));
  }

  private static boolean isPart(Expr expr) {
    return (expr instanceof Expr.Call call && TAKES_A_PART.matcher(call.name()).matches())
        || MEMBERS.stream().anyMatch(function -> function.isCalledBy(expr));
  }

  private static boolean takesAPart(Expr expr) {
    return isPart(expr) || Exprs.children(expr).stream().anyMatch(Extracts::takesAPart);
  }

  /** An outer join makes both the text and the value null, so they must agree. */
  private static boolean isNullForNull(Expr expr) {
    try {
      return Evaluator.of(Exprs.mapColumns(expr, column -> new Expr.Literal(null, column.type())))
          .evaluate(new Batch(new Vector[0], 1))
          .isNull(0);
    } catch (ArithmeticException e) {
      return false;
    }
  }
}
