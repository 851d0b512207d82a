package dev.mayfly.operators.window;

import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.pipeline.Setup;
import java.io.IOException;

/**
 * An aggregate of a frame's different values. Each row says where its value was last and is next,
 * so no set of values is kept, however wide the frame is.
 */
final class SlidingDistinct extends SlidingAggregate {
  private final WindowCall.Distinct call;

  SlidingDistinct(WindowCall.Distinct call, Frame frame, Partition partition, Setup setup)
      throws IOException {
    super(call.ofAll().aggregation(), frame, partition, setup);
    this.call = call;
  }

  @Override
  boolean enter(Vector values, int row) {
    return holdsAnother(entering, call.previous()) || super.enter(values, row);
  }

  @Override
  void leave(Vector values, int row) {
    if (!holdsAnother(leaving, call.next())) {
      super.leave(values, row);
    }
  }

  private boolean holdsAnother(Tape.Cursor at, int column) {
    Vector places = at.column(column);
    return !places.isNull(at.row()) && holds(partition.start() + places.getLong(at.row()));
  }
}
