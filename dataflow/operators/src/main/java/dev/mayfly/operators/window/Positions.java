package dev.mayfly.operators.window;

import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.List;

/** The calls that count rows or pick one. */
final class Positions {
  private Positions() {}

  /** The number of rows in a frame. */
  record Size(Frame frame) implements Computation {
    @Override
    public boolean advance() throws IOException {
      return frame.advance();
    }

    @Override
    public void write(Vector out) {
      out.appendLong(frame.end() - frame.start());
    }

    @Override
    public void save(StateWriter out) throws IOException {
      frame.save(out);
    }
  }

  /** A column of the row at a position in a frame. */
  record Pick(WindowCall.Pick call, Frame frame, Tape.Cursor cursor) implements Computation {
    @Override
    public boolean advance() throws IOException {
      return frame.advance();
    }

    @Override
    public void write(Vector out) throws IOException {
      long row = call.position() + (call.position() < 0 ? frame.end() : frame.start());
      copy(frame, row, cursor, call.column(), out);
    }

    @Override
    public void save(StateWriter out) throws IOException {
      frame.save(out);
    }
  }

  /** Appends a row's value, or null if the row is outside the frame. */
  private static void copy(Frame frame, long row, Tape.Cursor cursor, int column, Vector out)
      throws IOException {
    if (row < frame.start() || row >= frame.end()) {
      out.appendNull();
    } else {
      cursor.moveTo(row);
      out.appendFrom(cursor.column(column), cursor.row());
    }
  }

  /** The first or the last value of a frame that is not null. */
  static final class PickNotNull implements Computation {
    private final WindowCall.PickNotNull call;
    private final Frame frame;
    private final Partition partition;
    private final Tape.Cursor searcher;
    private final Tape.Cursor reader;
    private long searched;

    /** One more than the number of the last row with a value that the search has passed. */
    private long found;

    PickNotNull(WindowCall.PickNotNull call, Frame frame, Partition partition, Setup setup)
        throws IOException {
      this.call = call;
      this.frame = frame;
      this.partition = partition;
      this.searcher = partition.newCursor();
      this.reader = partition.newCursor();
      this.searched = Computation.savedNumber(setup);
      this.found = Computation.savedNumber(setup);
    }

    @Override
    public boolean advance() throws IOException {
      if (!frame.advance()) {
        return false;
      }
      searched = Math.max(searched, frame.start());
      while (searched < frame.end() && (call.last() || found <= frame.start())) {
        if (!partition.mayMove()) {
          return false;
        }
        searcher.moveTo(searched++);
        found = searcher.column(call.column()).isNull(searcher.row()) ? found : searched;
      }
      return true;
    }

    @Override
    public void write(Vector out) throws IOException {
      copy(frame, found - 1, reader, call.column(), out);
    }

    @Override
    public void save(StateWriter out) throws IOException {
      frame.save(out);
      out.writeLong(searched);
      out.writeLong(found);
    }
  }

  /** Counts the changes of the order keys. */
  static final class DenseRank implements Computation {
    private final Partition partition;
    private final List<SortKey> order;
    private final Tape.Cursor previous;
    private long rank;

    DenseRank(Partition partition, List<SortKey> order, Setup setup) throws IOException {
      this.partition = partition;
      this.order = order;
      this.previous = partition.newCursor();
      this.rank = Computation.savedNumber(setup);
    }

    @Override
    public boolean advance() {
      return true;
    }

    @Override
    public void write(Vector out) throws IOException {
      if (partition.row() == partition.start()) {
        rank = 1;
      } else {
        previous.moveTo(partition.row() - 1);
        rank += previous.compare(order, partition.current()) == 0 ? 0 : 1;
      }
      out.appendLong(rank);
    }

    @Override
    public void save(StateWriter out) throws IOException {
      out.writeLong(rank);
    }
  }
}
