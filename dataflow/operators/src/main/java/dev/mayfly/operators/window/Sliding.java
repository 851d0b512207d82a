package dev.mayfly.operators.window;

import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;

/** A call that is told of each value as it enters the frame, and again as it leaves. */
abstract class Sliding implements Computation {
  final Partition partition;
  private final Frame frame;
  private final int column;
  final Tape.Cursor entering;
  final Tape.Cursor leaving;

  /** It holds the rows {@code [left, entered)}. */
  private long left;

  private long entered;

  Sliding(Frame frame, int column, Partition partition, Setup setup) throws IOException {
    this.partition = partition;
    this.frame = frame;
    this.column = column;
    this.entering = partition.newCursor();
    this.leaving = partition.newCursor();
    this.left = Computation.savedNumber(setup);
    this.entered = Computation.savedNumber(setup);
  }

  /** Whether a row has entered the frame, and not yet left it. */
  final boolean holds(long row) {
    return row >= left && row < entered;
  }

  /** Forgets every value. */
  abstract void clear();

  /** Takes a value that is not null, or returns false if the step's moves run out first. */
  abstract boolean enter(Vector values, int row) throws IOException;

  /** Drops the oldest value. */
  abstract void leave(Vector values, int row) throws IOException;

  @Override
  public final boolean advance() throws IOException {
    if (!frame.advance()) {
      return false;
    }
    if (left < frame.start() && entered <= frame.start()) {
      clear();
      left = frame.start();
      entered = left;
    }
    for (; left < frame.start(); left++) {
      if (!partition.mayMove()) {
        return false;
      }
      leaving.moveTo(left);
      if (!leaving.column(column).isNull(leaving.row())) {
        leave(leaving.column(column), leaving.row());
      }
    }
    for (; entered < frame.end(); entered++) {
      entering.moveTo(entered);
      Vector values = entering.column(column);
      if (!partition.mayMove()
          || !(values.isNull(entering.row()) || enter(values, entering.row()))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void save(StateWriter out) throws IOException {
    frame.save(out);
    out.writeLong(left);
    out.writeLong(entered);
  }
}
