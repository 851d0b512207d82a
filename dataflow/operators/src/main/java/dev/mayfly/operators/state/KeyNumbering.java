package dev.mayfly.operators.state;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.hash.Spread;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes one number of a row's numeric keys, as digits make one, and without the byte that its
 * bucket implies. Once rows are sorted by it, the steps between them are as short as the keys are
 * dense.
 */
public final class KeyNumbering {
  /**
   * One key column.
   *
   * @param shift how many of its lowest bits are left out
   * @param span the distance from its least value to its greatest, unsigned
   */
  private record Digit(int column, int shift, long least, long span) {
    static Digit of(Batch rows, int column, int shift) {
      long[] values = rows.column(column).longs();
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      for (int row = 0, count = rows.size(); row < count; row++) {
        least = Math.min(least, values[row]);
        greatest = Math.max(greatest, values[row]);
      }
      return new Digit(column, shift, least >> shift, (greatest >> shift) - (least >> shift));
    }

    int bits() {
      return Tiers.bits(span);
    }
  }

  /** The widest comes first. */
  private final List<Digit> digits;

  /** The columns that chose the rows' lane, or none if a digit can't count on that. */
  private final int[] laneKeys;

  private final int lane;

  private KeyNumbering(List<Digit> digits, int[] laneKeys, int lane) {
    this.digits = digits;
    this.laneKeys = laneKeys;
    this.lane = lane;
  }

  /**
   * Numbers some rows by as many of their {@code keys} as fit.
   *
   * @param dealtBy the columns by which a partitioner brought them together
   */
  public static KeyNumbering of(Batch rows, int[] keys, int[] dealtBy, Spread spread) {
    Batch dealt = rows.select(dealtBy);
    int first = Spread.firstNumber(dealt);
    // The byte is worked out from the other keys, so none of those may be the same column.
    boolean implied =
        first != Spread.NO_NUMBER
            && IntStream.of(dealtBy).filter(key -> key == dealtBy[first]).count() == 1;
    int lane = implied ? onlyLane(spread.hash(dealt), rows.size()) : -1;
    List<Digit> digits = new ArrayList<>();
    for (int key : IntStream.of(keys).distinct().toArray()) {
      if (isPlain(rows.column(key))) {
        Digit digit = Digit.of(rows, key, lane >= 0 && key == dealtBy[first] ? Byte.SIZE : 0);
        boolean widest = digits.isEmpty() || digit.bits() > digits.getFirst().bits();
        digits.add(widest ? 0 : digits.size(), digit);
      }
    }
    while (digits.size() > 1 && bitsOf(digits) >= Long.SIZE) {
      digits.removeLast();
    }
    boolean shifted = false;
    for (Digit digit : digits) {
      shifted |= digit.shift() > 0;
    }
    return new KeyNumbering(digits, shifted ? dealtBy : new int[0], Math.max(0, lane));
  }

  /** Whether each of a column's values is one word. */
  static boolean isPlain(Vector column) {
    return !column.isText() && column.highs() == null;
  }

  /** Negative if they have several. */
  private static int onlyLane(long[] hashes, int rows) {
    long differences = 0;
    for (int row = 0; row < rows; row++) {
      differences |= hashes[row] ^ hashes[0];
    }
    return Spread.laneOf(differences) == 0 ? Spread.laneOf(hashes[0]) : -1;
  }

  private static int bitsOf(List<Digit> digits) {
    int bits = 0;
    for (Digit digit : digits) {
      bits += digit.bits();
    }
    return bits;
  }

  /** No number has more. */
  public int bits() {
    return bitsOf(digits);
  }

  /** What the widest key would take in rows that are not sorted by it. */
  public int widestBits() {
    return digits.isEmpty() ? 0 : digits.getFirst().bits() + digits.getFirst().shift();
  }

  boolean covers(int column) {
    for (Digit digit : digits) {
      if (digit.column() == column) {
        return true;
      }
    }
    return false;
  }

  /** Gives each row its number. They must be among those that it was made for. */
  public void number(Batch rows, long[] numbers) {
    for (int place = 0; place < digits.size(); place++) {
      Digit digit = digits.get(place);
      long[] values = rows.column(digit.column()).longs();
      long base = place == 0 ? 0 : digit.span() + 1;
      for (int row = 0, count = rows.size(); row < count; row++) {
        numbers[row] = numbers[row] * base + (values[row] >> digit.shift()) - digit.least();
      }
    }
  }

  /** Fills in the columns that it covers, once the other keys are there. It spoils the numbers. */
  void restore(long[] numbers, Batch rows, Spread spread) {
    int count = rows.size();
    for (Digit digit : digits.subList(1, digits.size()).reversed()) {
      long[] values = rows.column(digit.column()).longs();
      long base = digit.span() + 1;
      for (int row = 0; row < count; row++) {
        long above = numbers[row] / base;
        values[row] = (numbers[row] - above * base + digit.least()) << digit.shift();
        numbers[row] = above;
      }
    }
    Digit first = digits.getFirst();
    long[] values = rows.column(first.column()).longs();
    for (int row = 0; row < count; row++) {
      values[row] = (numbers[row] + first.least()) << first.shift();
    }
    if (laneKeys.length > 0) {
      spread.complete(rows.select(laneKeys), lane);
    }
  }

  void write(BitStream out) {
    out.writeNumber(digits.size());
    for (Digit digit : digits) {
      out.writeNumber(digit.column());
      out.writeNumber(digit.shift());
      out.writeNumber(digit.least());
      out.writeNumber(digit.span());
    }
    out.writeNumber(laneKeys.length);
    for (int key : laneKeys) {
      out.writeNumber(key);
    }
    out.writeNumber(lane);
  }

  static KeyNumbering read(BitStream in) {
    List<Digit> digits = new ArrayList<>();
    for (long count = in.readNumber(); count > 0; count--) {
      digits.add(
          new Digit(
              (int) in.readNumber(), (int) in.readNumber(), in.readNumber(), in.readNumber()));
    }
    int[] laneKeys = new int[(int) in.readNumber()];
    for (int index = 0; index < laneKeys.length; index++) {
      laneKeys[index] = (int) in.readNumber();
    }
    return new KeyNumbering(digits, laneKeys, (int) in.readNumber());
  }
}
