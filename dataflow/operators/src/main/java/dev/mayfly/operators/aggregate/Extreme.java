package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import dev.mayfly.operators.expression.Comparing;
import java.util.Arrays;
import java.util.List;

/**
 * The least or the greatest value. Each improvement is appended to a vector, which is compacted
 * when most of it is out of date, so one piece of code serves text and numbers.
 */
final class Extreme implements SelfMerging {
  private static final int SLACK_BYTES = 4096;

  private final Type type;
  private final int direction;
  private Vector values;
  private long[] scratch = {};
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
    if (Accumulator.isOneGroup(groups, rows) && given.highs() == null) {
      from = bestRow(given, rows);
      to = from + 1;
    }
    for (int row = from; row < to; row++) {
      int group = groups[row];
      if (!given.isNull(row)
          && (places[group] == 0 || beats(given, row, values, places[group] - 1))) {
        values.appendFrom(given, row);
        places[group] = values.size();
      }
    }
    if (values.usedBytes() > compactAt) {
      compact();
    }
  }

  /** The row with the extreme value, which is null only if they all are. */
  private int bestRow(Vector given, int rows) {
    long[] ranks = ranks(given, rows);
    // Inverting the bits reverses the order.
    long flip = direction >> 31;
    int best = 0;
    while (best + 1 < rows && given.isNull(best)) {
      best++;
    }
    long most = ranks[best] ^ flip;
    boolean[] nulls = given.nulls();
    boolean text = given.isText();
    for (int row = best + 1; row < rows; row++) {
      long rank = ranks[row] ^ flip;
      // A null would often have the best rank, and a branch on that can't be predicted.
      long ifNull = nulls == null ? 0 : -(nulls[row] ? 1 : 0);
      rank = (rank & ~ifNull) | (Long.MIN_VALUE & ifNull);
      if (rank > most
          || (text && rank == most && !given.isNull(row) && beats(given, row, given, best))) {
        best = row;
        most = rank;
      }
    }
    return best;
  }

  /** Numbers in the order of the values. Strings with the same first eight bytes tie. */
  private long[] ranks(Vector given, int rows) {
    if (!given.isText() && !type.isFloating()) {
      return given.longs();
    }
    scratch = scratch.length < rows ? new long[rows] : scratch;
    if (given.isText()) {
      byte[] bytes = given.bytes();
      int[] offsets = given.offsets();
      for (int row = 0; row < rows; row++) {
        int length = Math.min(Long.BYTES, offsets[row + 1] - offsets[row]);
        scratch[row] = Long.reverseBytes(Words.first(bytes, offsets[row], length)) + Long.MIN_VALUE;
      }
    } else {
      for (int row = 0; row < rows; row++) {
        long bits = Double.doubleToLongBits(given.getDouble(row));
        scratch[row] = bits ^ (bits >> 63 >>> 1);
      }
    }
    return scratch;
  }

  private boolean beats(Vector left, int leftRow, Vector right, int rightRow) {
    return direction * Integer.signum(Comparing.compareStrictly(left, leftRow, right, rightRow))
        > 0;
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

  @Override
  public long grownBytes(int group) {
    return places[group] == 0 ? 0 : values.bytesOf(places[group] - 1);
  }
}
