package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.expression.Conditionals.Branch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * AND and OR. An operand is evaluated only on the rows that are still open, unless it can't fail
 * and costs less than copying those rows would. Such cheap operands go first, wherever they stand.
 *
 * <p>Each row has two bits, which say that no operand has decided it and that none was null. An
 * operand can only clear them.
 */
final class Logic implements Evaluator {
  private static final long UNKNOWN = 1;
  private static final long KNOWN = 3;

  /** By state. A comparison would become a branch that can't be predicted. */
  private static final boolean[] IS_UNKNOWN = {false, true, false, false};

  /** A cheap operand is evaluated on every row while at least one in this many is open. */
  private static final int ROWS_PER_OPEN = 4;

  private record Operand(Branch branch, boolean cheap) {}

  private final List<Operand> operands = new ArrayList<>();
  private final long decisive;
  private final Selection open = new Selection();
  private final Vector result = new Vector(Type.BOOLEAN);
  private long[] verdicts = {};

  Logic(Expr.Logic logic) {
    for (Expr operand : logic.operands()) {
      operands.add(new Operand(new Branch(operand), Comparing.isPlain(operand)));
    }
    operands.sort(Comparator.comparing(operand -> !operand.cheap()));
    decisive = logic.connective() == Expr.Connective.OR ? 1 : 0;
  }

  @Override
  public Vector evaluate(Batch input) {
    int rows = input.size();
    result.clear();
    result.resize(rows);
    long[] states = result.longs();
    Arrays.fill(states, 0, rows, KNOWN);
    int left = rows;
    for (Operand operand : operands) {
      if (left == rows || (operand.cheap() && left * ROWS_PER_OPEN >= rows)) {
        long[] each = judge(operand.branch().evaluate(input), rows);
        for (int row = 0; row < rows; row++) {
          states[row] &= each[row];
        }
      } else if (left > 0) {
        open.selectWhere(states, 1, rows);
        long[] each = judge(operand.branch().evaluate(input, open), left);
        for (int index = 0; index < left; index++) {
          states[open.rows()[index]] &= each[index];
        }
      }
      left = countOpen(states, rows);
    }
    finish(states, rows);
    return result;
  }

  /** Returns the state in which each value leaves a row. A null holds zero. */
  private long[] judge(Vector condition, int count) {
    verdicts = verdicts.length < count ? new long[count] : verdicts;
    long[] each = verdicts;
    long[] values = condition.longs();
    for (int index = 0; index < count; index++) {
      each[index] = -(values[index] ^ decisive) & KNOWN;
    }
    boolean[] nulls = condition.nulls();
    for (int index = 0; nulls != null && index < count; index++) {
      long ifNull = -(nulls[index] ? 1 : 0);
      each[index] = (each[index] & ~ifNull) | (UNKNOWN & ifNull);
    }
    return each;
  }

  private static int countOpen(long[] states, int rows) {
    long open = 0;
    for (int row = 0; row < rows; row++) {
      open += states[row] & 1;
    }
    return (int) open;
  }

  /** Turns the states into the result's values. */
  private void finish(long[] states, int rows) {
    long unknown = 0;
    for (int row = 0; row < rows; row++) {
      unknown |= states[row] ^ (states[row] >>> 1);
    }
    if ((unknown & 1) != 0) {
      boolean[] nulls = result.nullFlags();
      for (int row = 0; row < rows; row++) {
        nulls[row] = IS_UNKNOWN[(int) states[row] & 3];
      }
    }
    for (int row = 0; row < rows; row++) {
      // OR is true where it was decided, and AND where it was not and no operand was null.
      states[row] = ((states[row] >>> (1 - decisive)) & 1) ^ decisive;
    }
  }
}
