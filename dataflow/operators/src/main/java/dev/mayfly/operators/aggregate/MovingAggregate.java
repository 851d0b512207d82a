package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Arrays;

/** One aggregate of values that come and go one at a time, as in a window's frame. */
public final class MovingAggregate {
  /** No sum could take these back, so they are counted beside it. */
  private static final double[] NOT_FINITE = {
    Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY
  };

  private final Aggregation aggregation;
  private final Accumulator accumulator;
  private final boolean sumsDoubles;
  private final int[] group = {0};
  private final Vector single;

  /** The result, or nothing if the values have changed since it was computed. */
  private final Vector result;

  /** How many values are each of {@link #NOT_FINITE}. */
  private final long[] notFinite = new long[NOT_FINITE.length];

  private long count;

  /** Starts with no values, or with what {@link #save} wrote. */
  public MovingAggregate(Aggregation aggregation, Setup setup) throws IOException {
    this(aggregation, setup, true);
  }

  /** One from which no value is taken back, and whose state is therefore all that it knows. */
  public static MovingAggregate growing(Aggregation aggregation, Setup setup) throws IOException {
    return new MovingAggregate(aggregation, setup, false);
  }

  private MovingAggregate(Aggregation aggregation, Setup setup, boolean shrinks)
      throws IOException {
    this.aggregation = aggregation;
    this.accumulator = Accumulator.of(aggregation);
    this.single = new Vector(aggregation.argument().type());
    this.result = new Vector(aggregation.type());
    this.sumsDoubles =
        shrinks
            && single.type().isFloating()
            && accumulator instanceof Reversible
            && !aggregation.function().counts();
    accumulator.grow(1);
    StateReader saved = setup.saved();
    if (saved != null) {
      accumulator.merge(group, 1, saved.readRows(accumulator.stateTypes()), 0);
      count = saved.readLong();
      for (int kind = 0; kind < notFinite.length; kind++) {
        notFinite[kind] = saved.readLong();
      }
    }
  }

  public void save(StateWriter out) throws IOException {

    Batch state = new Batch(accumulator.stateTypes());
    writeState(state, 0);
    state.setSize(1);
    out.writeRows(state, 0);
    out.writeLong(count);
    for (long each : notFinite) {
      out.writeLong(each);
    }
  }

  /** Appends its partial state, from a column on. */
  public void writeState(Batch states, int column) {
    Selection only = new Selection();
    only.selectRange(0, 1);
    accumulator.writeStates(only, states, column);
  }

  /** Adds each row's partial state to one that is {@link #growing}. */
  public void merge(Batch states, int column) {
    accumulator.merge(new int[states.size()], states.size(), states, column);
    result.clear();
  }

  public void clear() {
    accumulator.reset(0);
    Arrays.fill(notFinite, 0);
    count = 0;
    result.clear();
  }

  public void add(Vector values, int row) {
    if (tally(values, row, 1)) {
      single.clear();
      single.appendFrom(values, row);
      accumulator.add(group, 1, single);
    }
  }

  /** Takes back a value. Extremes and approximate counts cannot. */
  public void remove(Vector values, int row) {
    if (tally(values, row, -1)) {
      ((Reversible) accumulator).remove(0, values, row);
    }
    if (count == 0) {
      clear();
    }
  }

  /** Counts a value in or out, and returns whether it is one for the accumulator. */
  private boolean tally(Vector values, int row, int change) {
    if (values.isNull(row)) {
      return false;
    }
    count += change;
    result.clear();
    if (!sumsDoubles || Double.isFinite(values.getDouble(row))) {
      return true;
    }
    double value = values.getDouble(row);
    notFinite[Double.isNaN(value) ? 0 : value > 0 ? 1 : 2] += change;
    return false;
  }

  public void write(Vector out) {
    if (result.size() == 0) {
      compute();
    }
    out.appendFrom(result, 0);
  }

  private void compute() {
    double beyond = 0;
    for (int kind = 0; kind < notFinite.length; kind++) {
      beyond += notFinite[kind] > 0 ? NOT_FINITE[kind] : 0;
    }
    if (beyond == 0 || (count == 1 && aggregation.function() == Aggregation.Function.VAR_SAMP)) {
      try {
        accumulator.writeResult(0, result);
      } catch (ArithmeticException e) {
        throw new BadInputException(
            Reason.NUMERIC_VALUE_OUT_OF_RANGE.because(
                "A window's aggregate overflowed: " + e.getMessage()));
      }
    } else if (result.isText()) {
      result.appendString("NaN");
    } else {
      result.appendDouble(accumulator instanceof Variance ? Double.NaN : beyond);
    }
  }
}
