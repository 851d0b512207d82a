package dev.mayfly.sql.subquery;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Scalars;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds where {@code (a, b) IN subquery} is null for a row that has no match. That has no equality
 * to join on, so it is divided into cases that have one, by which columns are null.
 */
final class Doubts {
  private Doubts() {}

  /** Subqueries of which one has a row exactly if some comparison with the operands is null. */
  static List<Plan> of(List<Expr> operands, Plan subquery, OuterColumns outer) {
    return operands.size() == 2
        ? List.of(
            ignoring(List.of(0), operands, subquery),
            ignoring(List.of(1), operands, subquery),
            ignoring(List.of(0, 1), operands, subquery))
        : List.of(byPatterns(operands, subquery, outer));
  }

  /** The rows that have a null on either side at these places, and are equal at the others. */
  private static Plan ignoring(List<Integer> places, List<Expr> operands, Plan subquery) {
    List<Expr> columns = Relations.columns(subquery);
    List<Expr> keys =
        IntStream.range(0, columns.size())
            .mapToObj(
                at -> places.contains(at) ? new Expr.IsNull(columns.get(at)) : columns.get(at))
            .toList();
    Plan kinds = Relations.aggregate(subquery, keys, List.of());
    List<Expr> found = Relations.columns(kinds);
    return Relations.filter(
        kinds,
        IntStream.range(0, columns.size())
            .mapToObj(
                at ->
                    places.contains(at)
                        ? Scalars.apply("or", found.get(at), new Expr.IsNull(operands.get(at)))
                        : Scalars.apply("=", operands.get(at), found.get(at)))
            .toList());
  }

  /**
   * Such cases double with each column, so with more, only the patterns of nulls that occur are
   * tried. Each row is copied for each pattern of the other side, and takes on its nulls. Two rows
   * are in doubt if copies of them have the same inner pattern, are the same, and have a null.
   */
  private static Plan byPatterns(List<Expr> operands, Plan subquery, OuterColumns outer) {
    int width = operands.size();
    List<Expr> outerValues = new ArrayList<>();
    List<Expr> innerValues = new ArrayList<>();
    for (Expr column : Relations.columns(subquery)) {
      List<Expr> sides =
          Exprs.children(
              Coercion.compare(Expr.Comparison.EQUAL, operands.get(innerValues.size()), column));
      // These are also computed for rows that the query drops. The search for a match fails on
      // others.
      outerValues.add(new Deferral(outer).orNull(sides.getFirst()));
      innerValues.add(sides.getLast());
    }
    Plan innerPatterns = Relations.aggregate(subquery, pattern(innerValues), List.of());
    Plan outerPatterns =
        Relations.distinct(Relations.project(Decorrelation.ANY_OUTER_ROW, pattern(outerValues)));
    List<Expr> innerCopy =
        withNulls(innerValues, Relations.shift(Relations.columns(outerPatterns), width));
    Plan innerCopies =
        Relations.aggregate(
            Relations.join(
                subquery, outerPatterns, Plan.JoinKind.INNER, List.of(anyNull(innerCopy))),
            Relations.concat(pattern(innerValues), innerCopy),
            List.of());
    List<Expr> tried = Relations.columns(innerPatterns);
    return Relations.join(
        innerPatterns,
        innerCopies,
        Plan.JoinKind.SEMI,
        Relations.same(
            Relations.concat(tried, withNulls(outerValues, tried)),
            Relations.shift(Relations.columns(innerCopies), width)));
  }

  private static List<Expr> pattern(List<Expr> values) {
    return values.stream().<Expr>map(Expr.IsNull::new).toList();
  }

  private static List<Expr> withNulls(List<Expr> values, List<Expr> pattern) {
    return IntStream.range(0, values.size())
        .<Expr>mapToObj(
            at ->
                new Expr.Case(
                    pattern.get(at), new Expr.Literal(null, values.get(at).type()), values.get(at)))
        .toList();
  }

  private static Expr anyNull(List<Expr> values) {
    return new Expr.Logic(Expr.Connective.OR, pattern(values));
  }
}
