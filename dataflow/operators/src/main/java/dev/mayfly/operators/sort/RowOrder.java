package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.expression.Comparing;
import java.util.List;

/** Orders rows by keys and then by every column, so that only identical rows tie. */
public final class RowOrder {
  private final SortKey[] keys;

  RowOrder(List<SortKey> keys) {
    this.keys = keys.toArray(new SortKey[0]);
  }

  int compareKeys(Batch left, int leftRow, Batch right, int rightRow) {
    for (SortKey key : keys) {
      int order =
          compare(key, left.column(key.column()), leftRow, right.column(key.column()), rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  int compare(Batch left, int leftRow, Batch right, int rightRow) {
    int order = compareKeys(left, leftRow, right, rightRow);
    for (int column = 0; order == 0 && column < left.width(); column++) {
      Vector first = left.column(column);
      Vector second = right.column(column);
      order = Boolean.compare(first.isNull(leftRow), second.isNull(rightRow));
      order = order != 0 ? order : Comparing.compareStrictly(first, leftRow, second, rightRow);
    }
    return order;
  }

  /** A value that has a lesser score than another comes before it. */
  static long score(SortKey key, Vector values, int row) {
    if (values.isNull(row)) {
      return key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    long score = Comparing.score(values, row);
    return key.descending() ? ~score : score;
  }

  /** Compares two values in the direction of one key. */
  public static int compare(SortKey key, Vector left, int leftRow, Vector right, int rightRow) {
    int order = Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
    if (order != 0) {
      return key.nullsFirst() ? -order : order;
    }
    order = Comparing.compare(left, leftRow, right, rightRow);
    return key.descending() ? -order : order;
  }
}
