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
  /** Each further one could double the copies of a row. */
  private static final int MOST_KEYS = 6;

  private Doubts() {}

  /** Subqueries of which one has a row if a comparison is null, and none if all are false. */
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
   * are in doubt if copies of them have the same inner pattern, are the same, and have a null. Only
   * the first few columns make the pattern. The others are compared for each such pair.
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
    int keys = Math.min(width, MOST_KEYS);
    List<Expr> outerKeys = outerValues.subList(0, keys);
    List<Expr> innerKeys = innerValues.subList(0, keys);
    Plan innerPatterns = Relations.aggregate(subquery, pattern(innerKeys), List.of());
    Plan outerPatterns =
        Relations.distinct(
            Relations.project(
                Decorrelation.ANY_OUTER_ROW,
                Relations.concat(pattern(outerKeys), List.of(anyNull(outerValues)))));
    List<Expr> met = Relations.shift(Relations.columns(outerPatterns), width);
    Plan innerCopies =
        Relations.aggregate(
            Relations.join(
                subquery,
                outerPatterns,
                Plan.JoinKind.INNER,
                List.of(Scalars.apply("or", met.getLast(), anyNull(innerValues)))),
            Relations.concat(
                Relations.concat(pattern(innerKeys), withNulls(innerKeys, met)),
                innerValues.subList(keys, width)),
            List.of());
    List<Expr> tried = Relations.columns(innerPatterns);
    List<Expr> copy = Relations.shift(Relations.columns(innerCopies), keys);
    List<Expr> conditions =
        new ArrayList<>(Relations.same(Relations.concat(tried, withNulls(outerKeys, tried)), copy));
    for (int at = keys; at < width; at++) {
      conditions.add(
          Scalars.apply(
              "is not false", Scalars.apply("=", outerValues.get(at), copy.get(keys + at))));
    }
    return Relations.join(innerPatterns, innerCopies, Plan.JoinKind.SEMI, conditions);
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
