package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Numbers;
import dev.mayfly.operators.expression.Selection;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/** Divides an exact sum by a count. Its state is the count's and then the sum's. */
final class Average implements Reversible {
  private final Count count = new Count();
  private final Sum sum;

  Average(Sum sum) {
    this.sum = sum;
  }

  @Override
  public List<Type> stateTypes() {
    List<Type> types = new ArrayList<>(count.stateTypes());
    types.addAll(sum.stateTypes());
    return types;
  }

  @Override
  public void grow(int capacity) {
    count.grow(capacity);
    sum.grow(capacity);
  }

  @Override
  public void reset(int group) {
    count.reset(group);
    sum.reset(group);
  }

  @Override
  public void add(int[] groups, int rows, Vector values) {
    count.add(groups, rows, values);
    sum.add(groups, rows, values);
  }

  @Override
  public void remove(int group, Vector values, int row) {
    count.remove(group, values, row);
    sum.remove(group, values, row);
  }

  @Override
  public void merge(int[] groups, int rows, Batch states, int column) {
    count.merge(groups, rows, states, column);
    sum.merge(groups, rows, states, column + 1);
  }

  @Override
  public void writeStates(Selection groups, Batch states, int column) {
    count.writeStates(groups, states, column);
    sum.writeStates(groups, states, column + 1);
  }

  @Override
  public void writeResult(int group, Vector result) {
    if (count.get(group) == 0 || !sum.isFinite(group)) {
      sum.writeResult(group, result);
      return;
    }
    Type type = result.type();
    BigDecimal total = sum.exact(group);
    BigDecimal divisor = BigDecimal.valueOf(count.get(group));
    RoundingMode rounding = type.isIntegral() ? RoundingMode.DOWN : RoundingMode.HALF_UP;
    if (type.isExact()) {
      Numbers.append(result, total.divide(divisor, type.scale(), rounding));
    } else {
      result.appendDouble(Numbers.quotient(total, divisor));
    }
  }

  @Override
  public long usedBytes(int groups) {
    return count.usedBytes(groups) + sum.usedBytes(groups);
  }
}
