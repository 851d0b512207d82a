package dev.mayfly.operators.window;

import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.sort.RowOrder;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.List;

/** The rows {@code [start, end)} of the current row's frame. Both edges only move forward. */
final class Frame {
  private final Partition partition;
  private final List<SortKey> order;
  private final Edge start;
  private final Edge end;

  Frame(WindowCall.Frame frame, Partition partition, List<SortKey> order, Setup setup)
      throws IOException {
    this.partition = partition;
    this.order = order;
    this.start = new Edge(frame.start(), Computation.savedNumber(setup));
    this.end = new Edge(frame.end(), Computation.savedNumber(setup));
  }

  void save(StateWriter out) throws IOException {
    out.writeLong(start.at);
    out.writeLong(end.at);
  }

  /** Moves to the current row's frame, or returns false if the step's moves run out first. */
  boolean advance() throws IOException {
    return start.advance() && end.advance();
  }

  long start() {
    return start.at;
  }

  long end() {
    return Math.max(start.at, end.at);
  }

  private final class Edge {
    private final WindowCall.Edge edge;
    private final Tape.Cursor cursor = partition.newCursor();
    private long at;

    Edge(WindowCall.Edge edge, long at) {
      this.edge = edge;
      this.at = at;
    }

    boolean advance() throws IOException {
      if (edge instanceof WindowCall.Rows rows) {
        at = Math.clamp(partition.row() + rows.offset(), partition.start(), partition.end());
        return true;
      }
      for (at = Math.max(at, partition.start()); at < partition.end() && passes(at); at++) {
        if (!partition.mayMove()) {
          return false;
        }
      }
      return true;
    }

    /** Whether a row lies before the edge. */
    private boolean passes(long row) throws IOException {
      cursor.moveTo(row);
      Tape.Cursor current = partition.current();
      if (edge instanceof WindowCall.Value value) {
        SortKey key = order.getFirst();
        return RowOrder.compare(
                key,
                cursor.column(key.column()),
                cursor.row(),
                current.column(value.column()),
                current.row())
            < (value.after() ? 1 : 0);
      }
      return cursor.compare(order, current) < (((WindowCall.Peers) edge).after() ? 1 : 0);
    }
  }
}
