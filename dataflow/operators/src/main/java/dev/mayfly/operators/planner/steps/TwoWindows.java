package dev.mayfly.operators.planner.steps;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.api.plan.WindowCall.Edge;
import dev.mayfly.api.plan.WindowCall.Frame;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Writes a window's calls as two windows that ranges can share. The first numbers the rows. A row
 * that a call wants is marked by its number, and the second window totals the marks: it counts them
 * for a dense rank, and takes the one marked value for a first, a last or an nth value.
 */
final class TwoWindows {
  private static final WindowCall NUMBER = size(new WindowCall.Rows(1));

  private final List<Type> types;
  private final List<WindowCall> first = new ArrayList<>();
  private final List<Expr> marks = new ArrayList<>();
  private final List<Total> totals = new ArrayList<>();

  /** Each call's value, given the columns of the second window's calls. */
  private final List<Function<List<Expr>, Expr>> results = new ArrayList<>();

  private record Total(Aggregation.Function function, Frame frame) {}

  /** Takes the calls of a window whose rows have these types. */
  TwoWindows(List<Type> types, List<WindowCall> calls) {
    this.types = types;
    calls.forEach(call -> results.add(rewrite(call)));
  }

  private static WindowCall size(Edge end) {
    return new WindowCall.Size(new Frame(Edge.FIRST, end));
  }

  private Function<List<Expr>, Expr> rewrite(WindowCall call) {
    if (call instanceof WindowCall.DenseRank) {
      Expr before = ofFirst(size(new WindowCall.Peers(false)));
      Frame soFar = new Frame(Edge.FIRST, new WindowCall.Peers(true));
      int total = mark(plus(before, 1), Exprs.TRUE, new Total(Aggregation.Function.COUNT, soFar));
      return second -> second.get(total);
    }
    if (call instanceof WindowCall.Pick(Frame frame, int column, Type type, long position)
        && frame.start().equals(Edge.FIRST)
        && (position >= 0 || frame.end().equals(Edge.LAST))
        && position < Integer.MAX_VALUE
        && !type.isNested()) {
      Expr size = ofFirst(size(frame.end()));
      Expr number = position >= 0 ? Exprs.literal(position + 1) : plus(size, position + 1);
      int total =
          mark(
              number,
              new Expr.Column(column, type),
              new Total(Aggregation.Function.MAX, Frame.WHOLE));
      Expr reached = Exprs.compare(Expr.Comparison.GREATER_OR_EQUAL, size, number);
      return second -> onlyIf(reached, second.get(total));
    }
    Expr value = ofFirst(call);
    return _ -> value;
  }

  private static Expr plus(Expr number, long more) {
    return Exprs.arithmetic(Expr.Operator.ADD, number, Exprs.literal(more));
  }

  private static Expr onlyIf(Expr condition, Expr value) {
    return new Expr.Case(condition, value, new Expr.Literal(null, value.type()));
  }

  private Expr ofFirst(WindowCall call) {
    if (!first.contains(call)) {
      first.add(call);
    }
    return new Expr.Column(types.size() + first.indexOf(call), call.type());
  }

  /**
   * Totals a value of the rows with a number, and returns that call's place in the second window.
   */
  private int mark(Expr number, Expr value, Total total) {
    marks.add(onlyIf(Exprs.compare(Expr.Comparison.EQUAL, ofFirst(NUMBER), number), value));
    totals.add(total);
    return totals.size() - 1;
  }

  /** The calls of the first window. */
  List<WindowCall> first() {
    return List.copyOf(first);
  }

  /** The columns to add after those. There are none if the first window does it all. */
  List<Expr> marks() {
    return List.copyOf(marks);
  }

  List<WindowCall> second() {
    List<WindowCall> calls = new ArrayList<>();
    for (Total total : totals) {
      int column = types.size() + first.size() + calls.size();
      Expr mark = new Expr.Column(column, marks.get(calls.size()).type());
      calls.add(new WindowCall.Aggregate(total.frame(), Aggregation.of(total.function(), mark)));
    }
    return calls;
  }

  /** The rows' own columns and the calls that were asked for, given all the columns at the end. */
  List<Expr> result(List<Expr> columns) {
    List<Expr> second = columns.subList(columns.size() - totals.size(), columns.size());
    return Plans.concat(
        columns.subList(0, types.size()),
        results.stream().map(result -> result.apply(second)).toList());
  }
}
