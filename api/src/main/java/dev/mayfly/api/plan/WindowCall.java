package dev.mayfly.api.plan;

import dev.mayfly.api.data.Type;
import java.io.Serializable;

/** What a {@link Plan.Window} computes for each row, from the rows of its partition. */
public sealed interface WindowCall extends Serializable {
  Type type();

  /** A place between two rows of a partition. It never moves back from one row to the next. */
  sealed interface Edge extends Serializable {
    Edge FIRST = new Rows(Long.MIN_VALUE / 2);
    Edge LAST = new Rows(Long.MAX_VALUE / 2);
  }

  /** Before the row that is this many after the current one, as far as the partition reaches. */
  record Rows(long offset) implements Edge {}

  /** Before or after the rows that tie with the current one in the window's order. */
  record Peers(boolean after) implements Edge {}

  /** Before or after the rows whose one order key equals this column of the current row. */
  record Value(int column, boolean after) implements Edge {}

  /** The rows between two edges, or none if the end comes first. */
  record Frame(Edge start, Edge end) implements Serializable {
    public static final Frame WHOLE = new Frame(Edge.FIRST, Edge.LAST);
  }

  /** The number of rows in the frame. */
  record Size(Frame frame) implements WindowCall {
    @Override
    public Type type() {
      return Type.BIGINT;
    }
  }

  /** The number of different order keys up to the current row. */
  record DenseRank() implements WindowCall {
    @Override
    public Type type() {
      return Type.BIGINT;
    }
  }

  /** A column of one row of the frame, or null. Position 0 is the first row, and -1 the last. */
  record Pick(Frame frame, int column, Type type, long position) implements WindowCall {}

  /** The frame's first or last value of a column that is not null. */
  record PickNotNull(Frame frame, int column, Type type, boolean last) implements WindowCall {}

  /**
   * An aggregate of a column. One that cannot slide needs a frame that starts with the partition.
   */
  record Aggregate(Frame frame, Aggregation aggregation) implements WindowCall {
    public Aggregate {
      Checks.require(
          aggregation.function() != Aggregation.Function.PERCENTILE,
          "A window cannot compute a percentile");
      Checks.require(
          aggregation.argument() instanceof Expr.Column, "A window aggregates only a column");
      Checks.require(
          aggregation.function().slides() || frame.start().equals(Edge.FIRST),
          "The frame of a bitwise aggregate, several extremes or an approximate count must start at"
              + " UNBOUNDED PRECEDING");
    }

    @Override
    public Type type() {
      return aggregation.type();
    }
  }

  /**
   * An aggregate of the frame's different values, which must be one that can take a value back.
   *
   * @param previous a column with the place in the partition, from 0, of the nearest earlier row
   *     that has the same value, or null
   * @param next the same for the nearest later row
   */
  record Distinct(Aggregate ofAll, int previous, int next) implements WindowCall {
    @Override
    public Type type() {
      return ofAll.type();
    }
  }

  /**
   * The frame's texts that are not null, with a separator between them, or all the elements of its
   * arrays.
   *
   * @param once whether only the partition's last row gets it, and the others get null
   */
  record Concatenation(Frame frame, int column, Type type, String separator, boolean once)
      implements WindowCall {}
}
