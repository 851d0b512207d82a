package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * An exact sum: machine words that take nearly every addition, and a BigDecimal for what they
 * cannot hold. Its state ends with that rest, as text that is nearly always empty.
 */
abstract class Sum implements Reversible {
  private static final int REST_BYTES = 200;

  private final Map<Integer, BigDecimal> rests = new HashMap<>();

  /** Whether a group has had a value. It may be left false while the sum is not zero. */
  boolean[] seen = {};

  /** The exact sum of a group that has had values, all finite. */
  abstract BigDecimal exact(int group);

  /** Whether the sum is a number, rather than an infinity or NaN. */
  boolean isFinite(int group) {
    return true;
  }

  @Override
  public void grow(int capacity) {
    seen = Arrays.copyOf(seen, capacity);
  }

  @Override
  public void reset(int group) {
    seen[group] = false;
    if (hasRest(group)) {
      rests.remove(group);
    }
  }

  @Override
  public long usedBytes(int groups) {
    return groups + (long) REST_BYTES * rests.size();
  }

  final boolean hasRests() {
    return !rests.isEmpty();
  }

  final boolean hasRest(int group) {
    return !rests.isEmpty() && rests.containsKey(group);
  }

  final BigDecimal rest(int group) {
    return rests.getOrDefault(group, BigDecimal.ZERO);
  }

  final void addRest(int group, BigDecimal value) {
    rests.merge(group, value, BigDecimal::add);
  }

  final void mergeRests(int[] groups, int rows, Vector texts) {
    int[] offsets = texts.offsets();
    for (int row = 0; offsets[row] < offsets[rows]; row++) {
      if (offsets[row] < offsets[row + 1]) {
        addRest(groups[row], new BigDecimal(texts.getString(row)));
      }
    }
  }

  final void writeRests(Selection groups, Vector texts) {
    if (rests.isEmpty()) {
      texts.appendEmpty(groups.size());
      return;
    }
    for (int index = 0; index < groups.size(); index++) {
      BigDecimal rest = rests.get(groups.rows()[index]);
      texts.appendString(rest == null ? "" : rest.toString());
    }
  }
}
