package dev.mayfly.operators.row;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.expression.Selection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Comparisons of one column of exact numbers or times with constants, as the values {@code [least,
 * greatest]} that meet them all. One pass then finds the rows, with no vector of truth values.
 */
record Interval(long least, long greatest) {
  /** Returns null unless the conditions are of that kind, and some value meets them. */
  static @Nullable Interval of(List<Expr> conditions) {
    long least = Long.MIN_VALUE;
    long greatest = Long.MAX_VALUE;
    for (Expr condition : conditions) {
      if (!(condition instanceof Expr.Compare compare)
          || compare.comparison() == Expr.Comparison.NOT_EQUAL) {
        return null;
      }
      Long bound = bound(compare);
      if (bound == null || bound == Long.MIN_VALUE || bound == Long.MAX_VALUE) {
        return null;
      }
      int strict = Comparing.holds(compare.comparison(), 0) ? 0 : 1;
      if (!Comparing.holds(compare.comparison(), -1)) {
        least = Math.max(least, bound + strict);
      }
      if (!Comparing.holds(compare.comparison(), 1)) {
        greatest = Math.min(greatest, bound - strict);
      }
    }
    return least > greatest ? null : new Interval(least, greatest);
  }

  /** The constant on the right, as the column on the left would hold it. */
  private static @Nullable Long bound(Expr.Compare compare) {
    Type type = compare.left().type();
    Type other = compare.right().type();
    if (!(compare.left() instanceof Expr.Column)
        || !Exprs.columns(List.of(compare.right())).isEmpty()
        || !(type.isExact() ? other.isExact() : type.hasDate() && other.equals(type))) {
      return null;
    }
    try {
      Vector value = Evaluator.of(compare.right()).evaluate(new Batch(new Vector[0], 1));
      if (value.isNull(0)) {
        return null;
      }
      return type.isExact()
          ? value.getDecimal(0).movePointRight(type.scale()).longValueExact()
          : value.getLong(0);
    } catch (ArithmeticException failsOrHasMoreDigits) {
      return null;
    }
  }

  /** Writes the places of the rows that lie in it, and returns their number. All must be narrow. */
  int select(Vector column, int rows, int[] places) {
    int found = 0;
    for (int first = 0; first < rows; first += Long.SIZE) {
      found =
          Selection.addPlaces(
              holds(column.longs(), first, Math.min(rows, first + Long.SIZE)),
              first,
              places,
              found);
    }
    boolean[] nulls = column.nulls();
    return nulls == null ? found : withoutNulls(nulls, places, found);
  }

  /** Returns a bit for each row, from signs, since a comparison would become a branch. */
  private long holds(long[] values, int first, int end) {
    long width = greatest - least + Long.MIN_VALUE;
    long shift = Long.MIN_VALUE - least;
    long bits = 0;
    for (int row = first; row < end; row++) {
      long offset = values[row] + shift;
      long room = width - offset;
      bits |= (~(room ^ ((width ^ offset) & (room ^ width))) >>> 63) << row;
    }
    return bits;
  }

  private static int withoutNulls(boolean[] nulls, int[] places, int count) {
    int kept = 0;
    for (int index = 0; index < count; index++) {
      places[kept] = places[index];
      kept += nulls[places[kept]] ? 0 : 1;
    }
    return kept;
  }
}
