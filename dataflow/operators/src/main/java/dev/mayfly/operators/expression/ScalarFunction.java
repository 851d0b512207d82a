package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Vector;

/**
 * A deterministic function of whole vectors. It reports a bad value with an ArithmeticException.
 */
@FunctionalInterface
public interface ScalarFunction {
  /** Fills the empty {@code result} with one value for each row. */
  void apply(Vector[] arguments, int rows, Vector result);

  /** A function of one row whose arguments are not null. It appends one value. */
  @FunctionalInterface
  interface OfRow {
    void apply(Vector[] arguments, int row, Vector result);
  }

  /** A function that is null wherever an argument is, and calls {@code function} elsewhere. */
  static ScalarFunction strict(OfRow function) {
    return (arguments, rows, result) -> {
      boolean hasNulls = false;
      for (Vector argument : arguments) {
        hasNulls |= argument.nulls() != null;
      }
      for (int row = 0; row < rows; row++) {
        if (hasNulls && anyIsNull(arguments, row)) {
          result.appendNull();
        } else {
          function.apply(arguments, row, result);
        }
      }
    };
  }

  private static boolean anyIsNull(Vector[] arguments, int row) {
    for (Vector argument : arguments) {
      if (argument.nulls() != null && argument.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  /** Makes the result null wherever an argument is. */
  static void propagateNulls(Vector[] arguments, int rows, Vector result) {
    for (Vector argument : arguments) {
      boolean[] nulls = argument.nulls();
      if (nulls == null) {
        continue;
      }
      if (result.isText() || result.highs() != null) {
        for (int row = 0; row < rows; row++) {
          if (nulls[row]) {
            result.setNull(row);
          }
        }
      } else {
        markNulls(nulls, rows, result.nullFlags(), result.longs());
      }
    }
  }

  private static void markNulls(boolean[] nulls, int rows, boolean[] marks, long[] values) {
    for (int row = 0; row < rows; row++) {
      marks[row] |= nulls[row];
    }
    for (int row = 0; row < rows; row++) {
      values[row] &= (nulls[row] ? 1 : 0) - 1;
    }
  }
}
