package dev.mayfly.sql.subquery;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * How a subquery's plan reads the row of the query around it, until it has become a join.
 *
 * @param depth how many subqueries are around that query
 */
public record OuterColumns(int depth) {
  private static final String PREFIX = "outer ";

  /** An expression over the outer row, as the subquery writes it. */
  public Expr seenFromInside(Expr expr) {
    return Exprs.mapColumns(
        expr, column -> new Expr.Call(prefix() + column.index(), List.of(), column.type()));
  }

  /** Whether an expression reads the row of any query around its own. */
  public static boolean anyIn(Expr expr) {
    return (expr instanceof Expr.Call call && call.name().startsWith(PREFIX))
        || Exprs.children(expr).stream().anyMatch(OuterColumns::anyIn);
  }

  /** Replaces each outer column with the column that now holds it. */
  Expr bind(Expr expr, IntUnaryOperator place) {
    int index = indexOf(expr);
    return index >= 0
        ? new Expr.Column(place.applyAsInt(index), expr.type())
        : Exprs.mapChildren(expr, child -> bind(child, place));
  }

  boolean areIn(Expr expr) {
    return readBy(expr).findAny().isPresent();
  }

  boolean areIn(List<Expr> exprs) {
    return exprs.stream().anyMatch(this::areIn);
  }

  /** The outer columns that a plan reads, in order. */
  List<Integer> readBy(Plan plan) {
    return exprs(plan).flatMap(this::readBy).distinct().sorted().toList();
  }

  private Stream<Integer> readBy(Expr expr) {
    int index = indexOf(expr);
    return index >= 0 ? Stream.of(index) : Exprs.children(expr).stream().flatMap(this::readBy);
  }

  private int indexOf(Expr expr) {
    return expr instanceof Expr.Call call && call.name().startsWith(prefix())
        ? Integer.parseInt(call.name().substring(prefix().length()))
        : -1;
  }

  private String prefix() {
    return PREFIX + depth + " ";
  }

  private static Stream<Expr> exprs(Plan plan) {
    return switch (plan) {
      case Plan.Filter p -> Stream.concat(Stream.of(p.condition()), exprs(p.input()));
      case Plan.Project p -> Stream.concat(p.exprs().stream(), exprs(p.input()));
      case Plan.Join p ->
          Stream.concat(Stream.of(p.condition()), Stream.concat(exprs(p.left()), exprs(p.right())));
      case Plan.Aggregate p -> Stream.concat(inputsOf(p).stream(), exprs(p.input()));
      case Plan.UnionAll p -> p.inputs().stream().flatMap(OuterColumns::exprs);
      case Plan.Sort p -> exprs(p.input());
      case Plan.Window p -> exprs(p.input());
      case Plan.Unnest p -> exprs(p.input());
      case Plan.Shared p -> exprs(p.input());
      case Plan.Scan _, Plan.Values _, Plan.FlatMap _, Plan.Fold _ -> Stream.empty();
    };
  }

  /** The keys, and then the arguments. */
  static List<Expr> inputsOf(Plan.Aggregate aggregate) {
    return Relations.concat(
        aggregate.keys(), aggregate.aggregations().stream().map(Aggregation::argument).toList());
  }
}
