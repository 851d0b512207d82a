package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Dictionary;

/**
 * Spreads a page's values among its nulls, which it does not store. An entry is null if its level
 * is under the column's. No loop has a branch on that, since it is often unpredictable.
 */
final class Nulls {
  private static final boolean[] FLAGS = {false, true};

  private final int defined;
  private int[] picks = {};

  Nulls(int defined) {
    this.defined = defined;
  }

  private int onesIfNull(int level) {
    return (level - defined) >> 31;
  }

  int countValues(int[] levels, int count) {
    int nulls = 0;
    for (int entry = 0; entry < count; entry++) {
      nulls -= onesIfNull(levels[entry]);
    }
    return count - nulls;
  }

  /** Returns the entry that holds a value, given how many values come before it. */
  int entryOf(int value, int[] levels) {
    int entry = 0;
    for (int before = value; levels[entry] < defined || before-- > 0; ) {
      entry++;
    }
    return entry;
  }

  /** Turns a vector of the values into one of all {@code count} entries. */
  void spread(Vector vector, int[] levels, int count) {
    int values = vector.size();
    if (vector.source() instanceof Dictionary dictionary) {
      spreadPicks(vector, dictionary, levels, count);
      return;
    }
    vector.resize(count);
    long[] highs = vector.highs();
    if (highs != null) {
      spread(highs, values, levels, count);
    }
    if (vector.isText()) {
      spreadOffsets(vector.offsets(), values, levels, count);
    } else {
      spread(vector.longs(), values, levels, count);
    }
    boolean[] flags = vector.nullFlags();
    for (int entry = 0; entry < count; entry++) {
      flags[entry] = FLAGS[onesIfNull(levels[entry]) & 1];
    }
  }

  private void spread(long[] longs, int values, int[] levels, int count) {
    for (int entry = count - 1, next = values; entry >= 0; entry--) {
      int ifValue = ~onesIfNull(levels[entry]);
      next += ifValue;
      longs[entry] = longs[next] & ifValue;
    }
  }

  private void spreadOffsets(int[] offsets, int values, int[] levels, int count) {
    for (int entry = count - 1, next = values; entry >= 0; entry--) {
      offsets[entry + 1] = offsets[next];
      next += ~onesIfNull(levels[entry]);
    }
  }

  /** A dictionary of text ends in a null. */
  private void spreadPicks(Vector vector, Dictionary dictionary, int[] levels, int count) {
    picks = picks.length < count ? new int[count] : picks;
    int[] ofValues = vector.picks();
    int last = vector.size() - 1;
    int ofNull = dictionary.entries().size() - 1;
    for (int entry = 0, next = 0; entry < count; entry++) {
      int ifNull = onesIfNull(levels[entry]);
      picks[entry] = (ofValues[Math.min(next, last)] & ~ifNull) | (ofNull & ifNull);
      next += 1 + ifNull;
    }
    vector.pick(dictionary, picks, count);
  }
}
