package dev.mayfly.operators.window;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.aggregate.MovingAggregate;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An aggregate from a partition's start, of a range's own rows and of other ranges' totals. */
final class CarriedTotal extends Sliding {
  /**
   * The notes of other ranges that concern the current row, each null if there are none.
   *
   * @param column where this aggregate's state is in them
   * @param later those that count from this row on, to the end of its partition
   * @param excess counts among the earlier ones of rows that are not in this row's frame
   */
  record Others(
      int column,
      Supplier<@Nullable Batch> earlier,
      Supplier<@Nullable Batch> later,
      Supplier<@Nullable Batch> excess) {}

  private final MovingAggregate aggregate;
  private final Others others;

  /** Whether the aggregate has the other ranges' totals of this partition. */
  private boolean hasEarlier;

  private boolean hasLater;

  /** The sum of the excess counts, which are the same for all rows that have any. */
  private long excess = -1;

  CarriedTotal(
      Aggregation aggregation, Frame frame, Partition partition, Setup setup, Others others)
      throws IOException {
    super(frame, ((Expr.Column) aggregation.argument()).index(), partition, setup);
    this.aggregate = MovingAggregate.growing(aggregation, setup);
    this.others = others;
    this.hasEarlier = setup.saved() != null && setup.saved().readBoolean();
    this.hasLater = setup.saved() != null && setup.saved().readBoolean();
  }

  @Override
  void clear() {
    aggregate.clear();
    hasEarlier = false;
    hasLater = false;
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
    hasEarlier = hasEarlier || merge(others.earlier().get());
    hasLater = hasLater || merge(others.later().get());
    aggregate.write(out);
    Batch counts = others.excess().get();
    if (counts != null) {
      if (excess < 0) {
        excess = Arrays.stream(counts.column(others.column()).longs(), 0, counts.size()).sum();
      }
      out.setLong(out.size() - 1, out.getLong(out.size() - 1) - excess);
    }
  }

  private boolean merge(@Nullable Batch notes) {
    if (notes != null) {
      aggregate.merge(notes, others.column());
    }
    return notes != null;
  }

  @Override
  public void save(StateWriter out) throws IOException {
    super.save(out);
    aggregate.save(out);
    out.writeBoolean(hasEarlier);
    out.writeBoolean(hasLater);
  }
}
