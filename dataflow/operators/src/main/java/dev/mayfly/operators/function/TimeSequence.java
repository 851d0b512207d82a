package dev.mayfly.operators.function;

import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Times;

/** Makes an array of the dates or timestamps from one to another. One thread uses it. */
public final class TimeSequence {
  /** The function, of a start, an end, and the count and unit of a step. */
  public static final String NAME = "sequence by interval";

  private static final int LONGEST = 10_000;

  private final NestedBuilder built = new NestedBuilder();

  void append(Vector[] in, int row, Vector out) {
    long tick = in[0].type().equals(Type.DATE) ? Times.MICROS_PER_DAY : 1;
    long start = Math.multiplyExact(in[0].getLong(row), tick);
    long end = Math.multiplyExact(in[1].getLong(row), tick);
    long step = in[2].getLong(row);
    if (step == 0 || Long.compare(start, end) == Long.signum(step)) {
      throw new ArithmeticException("A sequence's step must lead from its start to its end");
    }
    TimeUnits unit = TimeUnits.parse(in[3].getString(row));
    long steps = unit.wholeBetween(start, end) / step;
    if (steps >= LONGEST) {
      throw new ArithmeticException("A sequence cannot have more than 10,000 elements");
    }
    Vector times = new Vector(in[0].type());
    built.clear();
    for (int index = 0; index <= (int) steps; index++) {
      times.appendLong(unit.add(start, index * step) / tick);
      built.add(times, index);
    }
    built.appendTo(out);
  }
}
