package dev.mayfly.operators.pipeline;

import dev.mayfly.api.data.Batch;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.state.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One link of a pipeline. It never saves or closes its input; the task does that. */
public interface Operator extends Closeable {
  /** Stands for "no rows yet". It has no columns, so check the size before anything else. */
  Batch NOTHING = new Batch(List.of());

  /** How long one call may keep at work that has no natural unit, such as reloading a table. */
  Duration SLICE = Duration.ofMillis(20);

  /**
   * Does a bounded piece of work. The batch is valid until the next call, and must not be changed.
   *
   * @param wanted a hint: fewer rows than usual are wanted, because they are slow to consume
   * @return rows, possibly none; null at the end and from then on
   */
  @Nullable Batch next(int wanted) throws Exception;

  /**
   * Once no more rows are wanted, takes a bounded step of what must be done all the same.
   *
   * @return false if nothing was left
   */
  default boolean finishUnasked() throws Exception {
    return false;
  }

  /**
   * Hears, before the first step, that the next operator has no use for rows that fail a test of
   * some columns. If the test is asked in a call of {@link #next} and answers, that call returns
   * only rows that it chose.
   */
  default void offer(List<Integer> columns, RowTest test) {}

  /** Says where a row of the last batch came from, for an error message. */
  String place(int row);

  /** The same, for a failure on some of the row's columns, which it may name. */
  default String place(int row, BitSet columns) {
    return place(row);
  }

  /** The file that the last batch's rows came from, or null. Unlike a place, it reads nothing. */
  default @Nullable String file() {
    return null;
  }

  /** Itself, past what counts its rows, for a next operator that needs more of it than those. */
  default Operator itself() {
    return this;
  }

  /** Roughly how many different groups its rows are of, or zero if it does not know. */
  default long expectedGroups() {
    return 0;
  }

  /**
   * Writes its state, and leaves its last batch as it is: the next operator may still need that.
   */
  default void save(StateWriter out) throws IOException {}

  @Override
  default void close() throws IOException {}

  /** The value of {@link System#nanoTime} at which a slice that starts now is over. */
  static long sliceEnd() {
    return System.nanoTime() + SLICE.toNanos();
  }

  /** What the planner ships for an operator. */
  interface Spec extends Serializable {
    /** Opens the operator, and reads what its {@link Operator#save} wrote. */
    Operator open(Operator input, Setup setup) throws Exception;

    /** Whether it fills a share of the task's memory. */
    default boolean needsMemory() {
      return false;
    }

    /** Whether each worker must fetch a table for it again before the task gets on. */
    default boolean reloads() {
      return false;
    }

    /** The memory that it is known to need, which is set aside before the rest is shared out. */
    default long reservedBytes() {
      return 0;
    }
  }
}
