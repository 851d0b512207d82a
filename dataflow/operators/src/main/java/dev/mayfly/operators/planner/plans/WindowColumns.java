package dev.mayfly.operators.planner.plans;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.WindowCall;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/** Finds and moves the columns that a window reads. */
public final class WindowColumns {
  private final IntUnaryOperator change;

  private WindowColumns(IntUnaryOperator change) {
    this.change = change;
  }

  public static BitSet readBy(Plan.Window window) {
    BitSet read = new BitSet();
    var _ =
        over(
            window.input(),
            window,
            column -> {
              read.set(column);
              return column;
            });
    return read;
  }

  /** The same window over an input that has its columns in other places. */
  public static Plan.Window over(Plan input, Plan.Window window, IntUnaryOperator change) {
    WindowColumns columns = new WindowColumns(change);
    return new Plan.Window(
        input,
        window.keys().stream().map(change::applyAsInt).toList(),
        Plans.renumber(window.order(), change),
        Plans.renumber(window.ties(), change),
        window.calls().stream().map(columns::move).toList(),
        window.origin());
  }

  private WindowCall move(WindowCall call) {
    return switch (call) {
      case WindowCall.Size size -> new WindowCall.Size(move(size.frame()));
      case WindowCall.DenseRank _ -> call;
      case WindowCall.Pick c ->
          new WindowCall.Pick(
              move(c.frame()), change.applyAsInt(c.column()), c.type(), c.position());
      case WindowCall.PickNotNull c ->
          new WindowCall.PickNotNull(
              move(c.frame()), change.applyAsInt(c.column()), c.type(), c.last());
      case WindowCall.Aggregate(WindowCall.Frame frame, Aggregation of) ->
          new WindowCall.Aggregate(
              move(frame), of.withArgument(Plans.renumber(of.argument(), change)));
      case WindowCall.Distinct c ->
          new WindowCall.Distinct(
              (WindowCall.Aggregate) move(c.ofAll()),
              change.applyAsInt(c.previous()),
              change.applyAsInt(c.next()));
      case WindowCall.Concatenation c ->
          new WindowCall.Concatenation(
              move(c.frame()), change.applyAsInt(c.column()), c.type(), c.separator(), c.once());
    };
  }

  private WindowCall.Frame move(WindowCall.Frame frame) {
    return new WindowCall.Frame(move(frame.start()), move(frame.end()));
  }

  private WindowCall.Edge move(WindowCall.Edge edge) {
    return edge instanceof WindowCall.Value(int column, boolean after)
        ? new WindowCall.Value(change.applyAsInt(column), after)
        : edge;
  }
}
