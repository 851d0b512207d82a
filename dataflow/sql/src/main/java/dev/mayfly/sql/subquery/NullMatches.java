package dev.mayfly.sql.subquery;

import dev.mayfly.api.plan.Aggregation;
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
final class NullMatches {
  /** Each further one could double the copies of a row. */
  private static final int MOST_SINGLE_KEYS = 6;

  /** Each key after the single ones tests all of those for nulls, so their work is quadratic. */
  private static final int MOST_KEYS = 24;

  private NullMatches() {}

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
   * the first few columns have a place each in the pattern. The next ones share one, and if one is
   * null, so count all of them that any row has a null in. So all but the first few are compared
   * again for each such pair.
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
    int single = Math.min(width, MOST_SINGLE_KEYS);
    List<Expr> outerKeys = outerValues.subList(0, keys);
    List<Expr> innerKeys = innerValues.subList(0, keys);
    Plan innerPatterns = Relations.aggregate(subquery, pattern(innerKeys), List.of());
    Plan outerPatterns =
        Relations.distinct(
            ofOuterRows(Relations.concat(pattern(outerKeys), List.of(anyNull(outerValues)))));
    int places = innerPatterns.schema().size();
    if (keys > single) {
      Plan nullable =
          nullable(subquery, innerKeys.subList(single, keys), outerKeys.subList(single, keys));
      innerPatterns = Relations.join(innerPatterns, nullable, Plan.JoinKind.INNER, List.of());
      outerPatterns = Relations.join(outerPatterns, nullable, Plan.JoinKind.INNER, List.of());
    }
    List<Expr> met = Relations.shift(Relations.columns(outerPatterns), width);
    Plan innerCopies =
        Relations.aggregate(
            Relations.join(
                subquery,
                outerPatterns,
                Plan.JoinKind.INNER,
                List.of(Scalars.apply("or", met.get(places), anyNull(innerValues)))),
            Relations.concat(
                Relations.concat(pattern(innerKeys), withNulls(innerKeys, met)),
                innerValues.subList(single, width)),
            List.of());

    List<Expr> tried = Relations.columns(innerPatterns);
    List<Expr> copy = Relations.shift(Relations.columns(innerCopies), tried.size());
    List<Expr> probe = Relations.concat(tried.subList(0, places), withNulls(outerKeys, tried));
    List<Expr> conditions = new ArrayList<>(Relations.same(probe, copy));
    for (int at = single; at < width; at++) {
      Expr inner = copy.get(copy.size() - width + at);
      conditions.add(Scalars.apply("is not false", Scalars.apply("=", outerValues.get(at), inner)));
    }
    return Relations.join(innerPatterns, innerCopies, Plan.JoinKind.SEMI, conditions);
  }

  private static Plan ofOuterRows(List<Expr> values) {
    return Relations.project(Decorrelation.ANY_OUTER_ROW, values);
  }

  /**
   * One row that says of each key whether either side has a null in it, or none if one is empty.
   */
  private static Plan nullable(Plan subquery, List<Expr> innerKeys, List<Expr> outerKeys) {
    Plan both =
        Relations.join(
            anyTrue(Relations.project(subquery, areNull(innerKeys))),
            anyTrue(ofOuterRows(areNull(outerKeys))),
            Plan.JoinKind.INNER,
            List.of());
    List<Expr> found = Relations.columns(both);
    int width = found.size() / 2;
    return Relations.project(
        both,
        IntStream.range(1, width)
            .mapToObj(at -> Scalars.apply("or", found.get(at), found.get(width + at)))
            .toList());
  }

  /** Its first column is a key, since an aggregate with none would be taken for each outer row. */
  private static Plan anyTrue(Plan flags) {
    return Relations.aggregate(
        flags,
        List.of(Exprs.TRUE),
        Relations.columns(flags).stream()
            .map(flag -> Aggregation.of(Aggregation.Function.MAX, flag))
            .toList());
  }

  private static List<Expr> pattern(List<Expr> keys) {
    return keys.size() <= MOST_SINGLE_KEYS
        ? areNull(keys)
        : Relations.concat(
            areNull(keys.subList(0, MOST_SINGLE_KEYS)),
            List.of(anyNull(keys.subList(MOST_SINGLE_KEYS, keys.size()))));
  }

  /**
   * The keys, less those that either their own pattern or the other one has as null.
   *
   * @param other starts with a pattern, and ends with what {@link #nullable} says
   */
  private static List<Expr> withNulls(List<Expr> keys, List<Expr> other) {
    List<Expr> own = pattern(keys);
    List<Expr> masked = new ArrayList<>();
    for (Expr key : keys) {
      int at = masked.size();
      Expr isNull =
          at < MOST_SINGLE_KEYS
              ? other.get(at)
              : Scalars.apply(
                  "and",
                  other.get(other.size() - keys.size() + at),
                  Scalars.apply("or", other.get(MOST_SINGLE_KEYS), own.getLast()));
      masked.add(new Expr.Case(isNull, new Expr.Literal(null, key.type()), key));
    }
    return masked;
  }

  private static List<Expr> areNull(List<Expr> values) {
    return values.stream().<Expr>map(Expr.IsNull::new).toList();
  }

  private static Expr anyNull(List<Expr> values) {
    return values.size() == 1
        ? new Expr.IsNull(values.getFirst())
        : new Expr.Logic(Expr.Connective.OR, areNull(values));
  }
}
