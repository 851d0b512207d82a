package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.subquery.Relations;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Each row of an input several times over, so that one scan can feed several groupings.
 *
 * @param number which copy a row is, from 0
 */
record Copies(Plan plan, int count, Expr number) {
  static Copies of(Plan input, int count) {
    if (count == 1) {
      return new Copies(input, 1, Exprs.literal(0));
    }
    Plan numbers =
        new Plan.Values(
            Schema.parse("copy INTEGER"),
            IntStream.range(0, count).mapToObj(each -> Row.of(each)).toList());
    Plan plan =
        new Plan.Join(
            input,
            numbers,
            Plan.JoinKind.INNER,
            List.of(),
            Exprs.TRUE,
            Plan.JoinStrategy.BROADCAST);
    return new Copies(plan, count, Relations.columns(plan).getLast());
  }

  /** A value in the chosen copies, and null in the others. */
  Expr onlyIn(IntPredicate chosen, Expr value) {
    return IntStream.range(0, count).allMatch(chosen)
        ? value
        : onlyIf(isAmong(chosen, number), value);
  }

  /** Whether a copy's number is one of the chosen. */
  Expr isAmong(IntPredicate chosen, Expr copy) {
    if (IntStream.range(0, count).noneMatch(chosen)) {
      return Exprs.literal(false);
    }
    List<Expr> tests =
        IntStream.range(0, count)
            .filter(chosen)
            .mapToObj(each -> Scalars.apply("=", copy, Exprs.literal(each)))
            .toList();
    return tests.size() == 1 ? tests.getFirst() : new Expr.Logic(Expr.Connective.OR, tests);
  }

  static Expr onlyIf(Expr condition, Expr value) {
    return new Expr.Case(condition, value, new Expr.Literal(null, value.type()));
  }
}
