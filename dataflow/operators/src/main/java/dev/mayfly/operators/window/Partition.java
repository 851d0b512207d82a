package dev.mayfly.operators.window;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.List;

/**
 * The partition that is being worked on, and its current row. Rows are numbered from the start of
 * the task. It also rations the work of one step, since a frame may pass millions of rows at once.
 */
final class Partition {
  private static final int MOVES_PER_STEP = 16 * Batch.ROWS;

  private final Tape tape;
  private final List<SortKey> keys;
  private final Tape.Cursor current;
  private final Tape.Cursor ahead;
  private long end;
  private long row;
  private boolean complete;
  private int movesLeft;

  Partition(Tape tape, List<Integer> keyColumns, Setup setup) throws IOException {
    this.tape = tape;
    this.keys = keyColumns.stream().map(column -> new SortKey(column, false, false)).toList();
    this.current = tape.cursor();
    this.ahead = tape.cursor();
    StateReader saved = setup.saved();
    if (saved != null) {
      end = saved.readLong();
      row = saved.readLong();
      complete = saved.readBoolean();
    }
  }

  void save(StateWriter out) throws IOException {
    out.writeLong(end);
    out.writeLong(row);
    out.writeBoolean(complete);
  }

  long start() {
    return tape.first();
  }

  long end() {
    return end;
  }

  long row() {
    return row;
  }

  /** A cursor at the current row. */
  Tape.Cursor current() {
    return current;
  }

  Tape.Cursor newCursor() {
    return tape.cursor();
  }

  void startStep() {
    movesLeft = MOVES_PER_STEP;
  }

  /** Takes one move from the step's ration, or returns false if it is used up. */
  boolean mayMove() {
    return movesLeft-- > 0;
  }

  /** Returns whether there is a current row, and its whole partition is on the tape. */
  boolean isReady(boolean inputEnded) throws IOException {
    if (row == tape.end()) {
      return false;
    }
    current.moveTo(row);
    while (!complete && end < tape.end()) {
      ahead.moveTo(end);
      complete = ahead.compare(keys, current) != 0;
      end += complete ? 0 : 1;
    }
    return complete || inputEnded;
  }

  void nextRow() {
    if (++row == end) {
      tape.dropBefore(end);
      complete = false;
    }
  }
}
