package dev.mayfly.operators.join;

import org.jspecify.annotations.Nullable;

/**
 * The rows of each key of a join's table. A key's links lie side by side, since following one row
 * to the next would wait for memory at every step. While no key repeats, a link is just its row.
 */
final class Chains {
  private static final int ROWS_PER_STEP = 1 << 16;

  /**
   * At each key's number plus one: its count of rows, and once arranged its first link plus one.
   */
  private final int[] heads;

  /** Each row's key, until they are arranged. */
  private int[] keys;

  /** For each link its row, or the complement of that if it is a key's last. */
  private int @Nullable [] links;

  private int added;
  private int arranged;
  private boolean repeats;

  Chains(int rows) {
    heads = new int[rows + 1];
    keys = new int[rows];
  }

  /** Takes the numbers of the next rows' keys. */
  void add(int[] numbers, int count) {
    int earlier = 0;
    for (int index = 0; index < count; index++) {
      earlier |= heads[numbers[index] + 1]++;
    }
    repeats |= earlier != 0;
    System.arraycopy(numbers, 0, keys, added, count);
    added += count;
  }

  /** Once all rows are added, takes a bounded step and returns whether it was the last. */
  boolean arrange() {
    int end = Math.min(added, arranged + ROWS_PER_STEP);
    if (repeats) {
      link(links == null ? makeRoom() : links, end);
    } else {
      for (int row = arranged; row < end; row++) {
        heads[keys[row] + 1] = row + 1;
      }
    }
    arranged = end;
    keys = end == added ? new int[0] : keys;
    return end == added;
  }

  /** Leaves each head just past its key's links, and flags the last of those. */
  private int[] makeRoom() {
    links = new int[added];
    for (int key = 1, end = 0; end < added; key++) {
      end += heads[key];
      heads[key] = end + 1;
      links[end - 1] = -1;
    }
    return links;
  }

  private void link(int[] all, int end) {
    for (int row = arranged; row < end; row++) {
      all[--heads[keys[row] + 1] - 1] ^= row;
    }
  }

  /** Replaces keys' numbers with their first links. An absent key has {@link JoinTable#END}. */
  void enter(int[] numbers, int count) {
    for (int index = 0; index < count; index++) {
      numbers[index] = heads[numbers[index] + 1] - 1;
    }
  }

  boolean areSingle() {
    return !repeats;
  }

  int next(int link) {
    return links == null || links[link] < 0 ? JoinTable.END : link + 1;
  }

  int row(int link) {
    return links == null ? link : links[link] ^ (links[link] >> 31);
  }
}
