package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.expression.Comparing;
import java.util.List;

/** Orders rows by keys and then by every column, so that only identical rows tie. */
final class RowOrder {
  private final SortKey[] keys;

  RowOrder(List<SortKey> keys) {
    this.keys = keys.toArray(new SortKey[0]);
  }

  int compare(Batch left, int leftRow, Batch right, int rightRow) {
    for (SortKey key : keys) {
      Vector first = left.column(key.column());
      Vector second = right.column(key.column());
      int order = Boolean.compare(first.isNull(leftRow), second.isNull(rightRow));
      if (order != 0) {
        return key.nullsFirst() ? -order : order;
      }
      order = Comparing.compare(first, leftRow, second, rightRow);
      if (order != 0) {
        return key.descending() ? -order : order;
      }
    }
    int order = 0;
    for (int column = 0; order == 0 && column < left.width(); column++) {
      Vector first = left.column(column);
      Vector second = right.column(column);
      order = Boolean.compare(first.isNull(leftRow), second.isNull(rightRow));
      order = order != 0 ? order : Comparing.compareStrictly(first, leftRow, second, rightRow);
    }
    return order;
  }
}
