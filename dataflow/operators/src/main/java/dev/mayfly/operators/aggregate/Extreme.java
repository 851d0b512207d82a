package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Selection;
import java.util.Arrays;
import java.util.List;

/**
 * The least or the greatest value. Each improvement is appended to a vector, which is compacted
 * when most of it is out of date, so one piece of code serves text and numbers.
 */
final class Extreme implements Accumulator {
  private static final int SLACK_BYTES = 4096;

  private final Type type;
  private final int direction;
  private Vector values;
  private long compactAt = SLACK_BYTES;

  /** Each group's row of {@link #values} plus one, or zero if it has none. */
  private int[] places = {};

  /** A {@code direction} of 1 keeps the greatest, and -1 the least. */
  Extreme(Type type, int direction) {
    this.type = type;
    this.direction = direction;
    this.values = new Vector(type);
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(type);
  }

  @Override
  public void grow(int capacity) {
    places = Arrays.copyOf(places, capacity);
  }

  @Override
  public void reset(int group) {
    places[group] = 0;
  }

  @Override
  public void add(int[] groups, int rows, Vector given) {
    int from = 0;
    int to = rows;
    if (Accumulator.isOneGroup(groups, rows) && isOrderedAsLongs(given)) {
      from = bestRow(given, rows);
      to = from + 1;
    }
    for (int row = from; row < to; row++) {
      int group = groups[row];
      if (!given.isNull(row) && (places[group] == 0 || improves(given, row, places[group] - 1))) {
        values.appendFrom(given, row);
        places[group] = values.size();
      }
    }
    if (values.usedBytes() > compactAt) {
      compact();
    }
  }

  private boolean isOrderedAsLongs(Vector given) {
    return !given.isText() && type.kind() != Type.Kind.DOUBLE && given.highs() == null;
  }

  /** The row with the extreme value, which is null only if they all are. */
  private int bestRow(Vector given, int rows) {
    long[] longs = given.longs();
    // Inverting the bits reverses the order.
    long flip = direction >> 31;
    int best = 0;
    while (best + 1 < rows && given.isNull(best)) {
      best++;
    }
    long most = longs[best] ^ flip;
    boolean[] nulls = given.nulls();
    for (int row = best + 1; row < rows; row++) {
      if ((longs[row] ^ flip) > most && (nulls == null || !nulls[row])) {
        best = row;
        most = longs[row] ^ flip;
      }
    }
    return best;
  }

  private boolean improves(Vector given, int row, int place) {
    return direction * Integer.signum(Comparing.compareStrictly(given, row, values, place)) > 0;
  }

  private void compact() {
    Vector current = new Vector(type);
    for (int group = 0; group < places.length; group++) {
      if (places[group] != 0) {
        current.appendFrom(values, places[group] - 1);
        places[group] = current.size();
      }
    }
    values = current;
    compactAt = 2 * values.usedBytes() + places.length + SLACK_BYTES;
  }

  @Override
  public void merge(int[] groups, int rows, Batch states, int column) {
    add(groups, rows, states.column(column));
  }

  @Override
  public void writeStates(Selection groups, Batch states, int column) {
    for (int index = 0; index < groups.size(); index++) {
      writeResult(groups.rows()[index], states.column(column));
    }
  }

  @Override
  public void writeResult(int group, Vector result) {
    if (places[group] == 0) {
      result.appendNull();
    } else {
      result.appendFrom(values, places[group] - 1);
    }
  }

  @Override
  public long usedBytes(int groups) {
    return 4L * groups + values.usedBytes();
  }
}
