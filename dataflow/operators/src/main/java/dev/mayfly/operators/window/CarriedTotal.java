package dev.mayfly.operators.window;

import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.aggregate.MovingAggregate;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.function.Consumer;

/** An aggregate from a partition's start, of a range's own rows and of other ranges' totals. */
final class CarriedTotal extends Sliding {
  private final MovingAggregate aggregate;
  private final Consumer<MovingAggregate> addOthers;

  /** Whether the aggregate has the other ranges' totals of this partition. */
  private boolean hasOthers;

  CarriedTotal(
      Aggregation aggregation,
      Frame frame,
      Partition partition,
      Setup setup,
      Consumer<MovingAggregate> addOthers)
      throws IOException {
    super(frame, ((Expr.Column) aggregation.argument()).index(), partition, setup);
    this.aggregate = MovingAggregate.growing(aggregation, setup);
    this.addOthers = addOthers;
    this.hasOthers = setup.saved() != null && setup.saved().readBoolean();
  }

  @Override
  void clear() {
    aggregate.clear();
    hasOthers = false;
  }

  @Override
  boolean enter(Vector values, int row) {
    if (Neighbours.isOwn(entering)) {
      aggregate.add(values, row);
    }
    return true;
  }

  @Override
  void leave(Vector values, int row) {
    throw new IllegalStateException("No row leaves a frame that starts with its partition");
  }

  @Override
  public void write(Vector out) {
    if (!hasOthers) {
      addOthers.accept(aggregate);
      hasOthers = true;
    }
    aggregate.write(out);
  }

  @Override
  public void save(StateWriter out) throws IOException {
    super.save(out);
    aggregate.save(out);
    out.writeBoolean(hasOthers);
  }
}
