package dev.mayfly.operators.window;

import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.aggregate.MovingAggregate;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;

/** An aggregate that can take values back, or whose frame starts with the partition. */
sealed class SlidingAggregate extends Sliding permits SlidingDistinct {
  private final MovingAggregate aggregate;

  SlidingAggregate(Aggregation aggregation, Frame frame, Partition partition, Setup setup)
      throws IOException {
    super(frame, ((Expr.Column) aggregation.argument()).index(), partition, setup);
    this.aggregate = new MovingAggregate(aggregation, setup);
  }

  @Override
  void clear() {
    aggregate.clear();
  }

  @Override
  boolean enter(Vector values, int row) {
    aggregate.add(values, row);
    return true;
  }

  @Override
  void leave(Vector values, int row) {
    aggregate.remove(values, row);
  }

  @Override
  public void write(Vector out) {
    aggregate.write(out);
  }

  @Override
  public void save(StateWriter out) throws IOException {
    super.save(out);
    aggregate.save(out);
  }
}
