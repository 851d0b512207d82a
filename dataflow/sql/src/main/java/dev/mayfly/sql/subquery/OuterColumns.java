package dev.mayfly.sql.subquery;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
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

  /** Whether some row can make an expression fail. */
  boolean mayFail(Expr expr) {
    return !Plans.cannotFail(bind(expr, index -> index));
  }

  boolean mayFail(Plan plan) {
    return exprs(plan).anyMatch(this::mayFail);
  }

  /** Whether some row can make a step fail, its inputs aside. */
  boolean mayFailItself(Plan step) {
    return ownExprs(step).anyMatch(this::mayFail);
  }

  private static Stream<Expr> exprs(Plan plan) {
    return Plans.steps(plan).stream().flatMap(OuterColumns::ownExprs);
  }

  private static Stream<Expr> ownExprs(Plan step) {
    return switch (step) {
      case Plan.Filter p -> Stream.of(p.condition());
      case Plan.Project p -> p.exprs().stream();
      case Plan.Join p -> Stream.of(p.condition());
      case Plan.Aggregate p -> inputsOf(p).stream();
      default -> Stream.empty();
    };
  }

  /** The keys, and then the arguments. */
  static List<Expr> inputsOf(Plan.Aggregate aggregate) {
    return Relations.concat(
        aggregate.keys(), aggregate.aggregations().stream().map(Aggregation::argument).toList());
  }
}
