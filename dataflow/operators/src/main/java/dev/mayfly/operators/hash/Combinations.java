package dev.mayfly.operators.hash;

import dev.mayfly.api.data.Batch;
import dev.mayfly.formats.value.Dictionary;
import dev.mayfly.operators.expression.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Remembers keys' numbers by their places in dictionaries, while every key column comes from a
 * small one. Only a combination's first rows then need their text hashed and compared.
 */
final class Combinations {
  private static final int MOST = 1 << 16;

  private final Selection unknown = new Selection();
  private @Nullable Object table;
  private List<Dictionary> dictionaries = List.of();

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
    unknown.clear(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      numbers[row] = known[combinations[row]];
      if (numbers[row] == KeyTable.ABSENT) {
        unknown.add(row);
      }
    }
    if (unknown.size() == 0) {
      return numbers;
    }
    subset = subset == null ? keys.emptyCopy() : subset;
    int[] found = lookUp.apply(unknown.copy(keys, subset));
    for (int index = 0; index < unknown.size(); index++) {
      int row = unknown.rows()[index];
      numbers[row] = found[index];
      known[combinations[row]] = found[index];
    }
    return numbers;
  }

  private boolean combine(Object owner, Batch keys) {
    List<Dictionary> given = new ArrayList<>();
    long count = 1;
    for (int column = 0; column < keys.width(); column++) {
      if (!(keys.column(column).source() instanceof Dictionary dictionary)
          || count * dictionary.entries().size() > MOST) {
        return false;
      }
      given.add(dictionary);
      count *= dictionary.entries().size();
    }
    if (!owner.equals(table) || !given.equals(dictionaries)) {
      table = owner;
      dictionaries = given;
      known = new int[(int) count];
      Arrays.fill(known, KeyTable.ABSENT);
    }
    int rows = keys.size();
    if (numbers.length < rows) {
      numbers = new int[rows];
      combinations = new int[rows];
    }
    Arrays.fill(combinations, 0, rows, 0);
    for (int column = 0; column < keys.width(); column++) {
      int entries = given.get(column).entries().size();
      int[] picks = keys.column(column).picks();
      for (int row = 0; row < rows; row++) {
        combinations[row] = combinations[row] * entries + picks[row];
      }
    }
    return true;
  }
}
