package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.util.Arrays;
import java.util.List;

/** The bits that any of a group's values has. */
final class BitwiseOr implements SelfMerging {
  private long[] bits = {};
  private boolean[] seen = {};

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BIGINT);
  }

  @Override
  public void grow(int capacity) {
    bits = Arrays.copyOf(bits, capacity);
    seen = Arrays.copyOf(seen, capacity);
  }

  @Override
  public void reset(int group) {
    bits[group] = 0;
    seen[group] = false;
  }

  @Override
  public void add(int[] groups, int rows, Vector values) {
    for (int row = 0; row < rows; row++) {
      bits[groups[row]] |= values.getLong(row);
      seen[groups[row]] |= !values.isNull(row);
    }
  }

  @Override
  public void writeResult(int group, Vector result) {
    result.append(seen[group] ? bits[group] : null);
  }

  @Override
  public long usedBytes(int groups) {
    return 9L * groups;
  }
}
