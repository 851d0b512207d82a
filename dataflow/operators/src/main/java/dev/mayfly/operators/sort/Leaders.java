package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.hash.KeyTable;
import java.util.Arrays;
import java.util.List;

/** The few least scores of each key. */
final class Leaders {
  private final KeyTable keys;
  private final KeyTable.Lookup lookup = new KeyTable.Lookup();
  private final int places;

  /**
   * For each key, a binary heap whose greatest score is first. Places not yet taken hold the worst.
   */
  private long[] heaps = {};

  Leaders(List<Type> keyTypes, int places) {
    this.keys = new KeyTable(keyTypes);
    this.places = places;
  }

  /** Each row's key as a number, in an array that is reused. */
  int[] number(Batch given) {
    int[] numbers = keys.add(given, lookup);
    int before = heaps.length;
    if (keys.size() * places > before) {
      heaps = Arrays.copyOf(heaps, Math.max(2 * before, keys.size() * places));
      Arrays.fill(heaps, before, heaps.length, Long.MAX_VALUE);
    }
    return numbers;
  }

  /** Whether the scores that are strictly less than this one fill all of a key's places. */
  boolean shutOut(int key, long score) {
    return heaps[key * places] < score;
  }

  void add(int key, long score) {
    int first = key * places;
    if (score >= heaps[first]) {
      return;
    }
    int at = 0;
    for (int child = 1; child < places; child = 2 * at + 1) {
      child += child + 1 < places && heaps[first + child + 1] > heaps[first + child] ? 1 : 0;
      if (heaps[first + child] <= score) {
        break;
      }
      heaps[first + at] = heaps[first + child];
      at = child;
    }
    heaps[first + at] = score;
  }

  long usedBytes() {
    return keys.usedBytes() + (long) Long.BYTES * heaps.length;
  }
}
