package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Fills some columns of a batch with the values of one row for each of that row's elements. It
 * {@linkplain SharedValue shares} the long ones, for as long as the batch has only that row's.
 */
public final class RepeatedRow {
  private record Place(int column, int row) {}

  private final Batch out;
  private final int first;
  private final int width;
  private final IntFunction<Vector> given;
  private final Map<Place, SharedValue> shared = new HashMap<>();
  private int lastRow;

  /**
   * Fills so many columns of a batch, from its column {@code first} on.
   *
   * @param given the values for each of them, counted from 0
   */
  public RepeatedRow(Batch out, int first, int width, IntFunction<Vector> given) {
    this.out = out;
    this.first = first;
    this.width = width;
    this.given = given;
  }

  /** Call whenever the given vectors get other rows. */
  public void forget() {
    shared.clear();
  }

  /** Whether the batch should end before this row, since it could not share a long value. */
  public boolean endsBefore(int row) {
    for (int column = 0; column < width && row != lastRow && out.size() > 0; column++) {
      if (out.column(first + column).source() != null
          || SharedValue.suits(given.apply(column), row)) {
        return true;
      }
    }
    return false;
  }

  /** Appends a row's values. The caller sets the batch's size. */
  public void append(int row) {
    lastRow = row;
    for (int column = 0; column < width; column++) {
      Vector from = given.apply(column);
      Vector to = out.column(first + column);
      SharedValue value =
          SharedValue.suits(from, row)
              ? shared.computeIfAbsent(new Place(column, row), _ -> SharedValue.of(from, row))
              : null;
      if (value != null && (to.size() == 0 || value.equals(to.source()))) {
        value.fill(to, to.size() + 1);
      } else {
        to.appendFrom(from, row);
      }
    }
  }

  /** The batch's bytes, once a later step has copied all that it shares. */
  public long bytes() {
    long bytes = 0;
    for (int column = 0; column < out.width(); column++) {
      Vector values = out.column(column);
      bytes +=
          values.source() instanceof SharedValue value
              ? value.bytes() * values.size()
              : values.usedBytes();
    }
    return bytes;
  }
}
