package dev.mayfly.operators.window;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.List;

/**
 * The least or the greatest value of a frame whose start moves. It keeps the values that no later
 * one beats, best first. They can be the whole frame, so they are on a tape too.
 */
final class SlidingExtreme extends Sliding {
  private final int direction;
  private final Tape candidates;
  private final Tape.Cursor best;
  private final Tape.Cursor newest;
  private final Batch single;

  SlidingExtreme(
      Aggregation aggregation, Frame frame, Partition partition, Setup setup, long memory)
      throws IOException {
    super(frame, ((Expr.Column) aggregation.argument()).index(), partition, setup);
    this.direction = aggregation.function() == Aggregation.Function.MAX ? 1 : -1;
    this.candidates = new Tape(List.of(aggregation.type()), setup, memory, 2);
    this.best = candidates.cursor();
    this.newest = candidates.cursor();
    this.single = new Batch(List.of(aggregation.type()));
  }

  private boolean isEmpty() {
    return candidates.first() == candidates.end();
  }

  private boolean beats(Vector values, int row, Tape.Cursor other) {
    return direction
            * Integer.signum(Comparing.compareStrictly(values, row, other.column(0), other.row()))
        > 0;
  }

  @Override
  void clear() {
    candidates.dropBefore(candidates.end());
  }

  @Override
  boolean enter(Vector values, int row) throws IOException {
    while (!isEmpty()) {
      newest.moveTo(candidates.end() - 1);
      if (!beats(values, row, newest)) {
        break;
      } else if (!partition.mayMove()) {
        return false;
      }
      candidates.removeLast();
    }
    single.clear();
    single.column(0).appendFrom(values, row);
    single.setSize(1);
    candidates.append(single);
    return true;
  }

  /** The oldest value is still a candidate exactly if it equals the best one. */
  @Override
  void leave(Vector values, int row) throws IOException {
    best.moveTo(candidates.first());
    if (Comparing.compareStrictly(values, row, best.column(0), best.row()) == 0) {
      candidates.dropBefore(candidates.first() + 1);
    }
  }

  @Override
  public void write(Vector out) throws IOException {
    if (isEmpty()) {
      out.appendNull();
    } else {
      best.moveTo(candidates.first());
      out.appendFrom(best.column(0), best.row());
    }
  }

  @Override
  public void save(StateWriter out) throws IOException {
    super.save(out);
    candidates.save(out);
  }
}
