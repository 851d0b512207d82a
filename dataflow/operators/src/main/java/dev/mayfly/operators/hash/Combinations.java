package dev.mayfly.operators.hash;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Dictionary;
import dev.mayfly.operators.expression.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Remembers keys' numbers in an array, while every key column has few possible values: the entries
 * of a small dictionary, or numbers that lie close together. Only a combination's first row then
 * needs to be hashed and compared.
 */
final class Combinations {
  private static final int MOST = 1 << 16;

  /** Marks a combination while its first row is looked up. */
  private static final int ASKED = -2;

  /** A column's possible values: a dictionary's entries, or else the numbers from the least. */
  private record Axis(@Nullable Dictionary dictionary, long least, int size) {}

  private final Selection unknown = new Selection();
  private @Nullable Object table;
  private List<Axis> axes = List.of();

  /** Whether the table's numbers have turned out to lie too far apart. */
  private boolean scattered;

  /** By combination: its key's number, or {@link KeyTable#ABSENT}. */
  private int[] known = {};

  private int[] combinations = {};
  private int[] numbers = {};
  private @Nullable Batch subset;

  /** Returns each row's number in a table, from {@code lookUp} where it is not remembered. */
  int[] number(Object owner, Batch keys, Function<Batch, int[]> lookUp) {
    if (!combine(owner, keys)) {
      return lookUp.apply(keys);
    }
    if (known.length == 1 && known[0] != KeyTable.ABSENT) {
      Arrays.fill(numbers, 0, keys.size(), known[0]);
      return numbers;
    }
    if (recall(keys.size())) {
      return numbers;
    }
    unknown.clear(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      if (known[combinations[row]] == KeyTable.ABSENT) {
        known[combinations[row]] = ASKED;
        unknown.add(row);
      }
    }
    subset = subset == null ? keys.emptyCopy() : subset;
    int[] found = lookUp.apply(unknown.copy(keys, subset));
    for (int index = 0; index < unknown.size(); index++) {
      known[combinations[unknown.rows()[index]]] = found[index];
    }
    recall(keys.size());
    return numbers;
  }

  /** Fills in each row's number, and returns whether none is absent. */
  private boolean recall(int rows) {
    int signs = 0;
    for (int row = 0; row < rows; row++) {
      numbers[row] = known[combinations[row]];
      signs |= numbers[row];
    }
    return signs >= 0;
  }

  private boolean combine(Object owner, Batch keys) {
    if (!owner.equals(table)) {
      table = owner;
      known = new int[0];
      scattered = false;
    }
    if (scattered || keys.size() == 0) {
      return false;
    }
    for (int column = 0; column < keys.width(); column++) {
      Vector vector = keys.column(column);
      if (vector.isText()
          ? !(vector.source() instanceof Dictionary)
          : vector.nulls() != null || vector.highs() != null) {
        return false;
      }
    }
    if (numbers.length < keys.size()) {
      numbers = new int[keys.size()];
      combinations = new int[keys.size()];
    }
    return (known.length > 0 && place(keys)) || (startOver(keys) && place(keys));
  }

  /** Works out each row's combination, and returns whether all lie on the axes. */
  private boolean place(Batch keys) {
    Arrays.fill(combinations, 0, keys.size(), 0);
    for (int column = 0; column < keys.width(); column++) {
      Vector vector = keys.column(column);
      Axis axis = axes.get(column);
      if (!Objects.equals(vector.source(), axis.dictionary())) {
        return false;
      } else if (vector.isText()) {
        placePicks(vector.picks(), axis.size(), keys.size());
      } else if (!placeNumbers(vector.longs(), axis.least(), axis.size(), keys.size())) {
        return false;
      }
    }
    return true;
  }

  private void placePicks(int[] picks, int size, int rows) {
    for (int row = 0; row < rows; row++) {
      combinations[row] = combinations[row] * size + picks[row];
    }
  }

  private boolean placeNumbers(long[] values, long least, int size, int rows) {
    long signs = 0;
    for (int row = 0; row < rows; row++) {
      long offset = values[row] - least;
      signs |= offset | (size - 1 - offset);
      combinations[row] = combinations[row] * size + (int) offset;
    }
    return signs >= 0;
  }

  /** Forgets what is known, for axes that hold these keys, unless they would be too long. */
  private boolean startOver(Batch keys) {
    List<Axis> next = new ArrayList<>();
    long count = 1;
    for (int column = 0; column < keys.width(); column++) {
      Vector vector = keys.column(column);
      next.add(
          vector.source() instanceof Dictionary dictionary
              ? new Axis(dictionary, 0, dictionary.entries().size())
              : around(vector.longs(), keys.size(), known.length == 0 ? null : axes.get(column)));
      count *= next.getLast().size();
      if (count > MOST) {
        scattered = next.stream().anyMatch(axis -> axis.dictionary() == null);
        return false;
      }
    }
    axes = next;
    known = new int[(int) count];
    Arrays.fill(known, KeyTable.ABSENT);
    return true;
  }

  /** An axis that grows gets room to spare, so that it does so only a few times. */
  private static Axis around(long[] values, int rows, @Nullable Axis before) {
    long least = before == null ? values[0] : before.least();
    long greatest = before == null ? values[0] : before.least() + before.size() - 1;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
    }
    if (Long.compareUnsigned(greatest - least, MOST) >= 0) {
      return new Axis(null, 0, MOST + 1);
    }
    int size = (int) (greatest - least) + 1;
    int spare = before == null || size == before.size() ? 0 : size / 4;
    return new Axis(null, least - spare, size + 2 * spare);
  }
}
