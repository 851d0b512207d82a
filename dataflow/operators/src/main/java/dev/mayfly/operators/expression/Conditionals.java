package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Logic and CASE, which evaluate an operand only on the rows that reach it. */
final class Conditionals {
  private Conditionals() {}

  static void not(Vector[] arguments, int rows, Vector result) {
    result.resize(rows);
    long[] in = arguments[0].longs();
    long[] out = result.longs();
    for (int row = 0; row < rows; row++) {
      out[row] = in[row] ^ 1;
    }
    ScalarFunction.propagateNulls(arguments, rows, result);
  }

  static void isNull(Vector[] arguments, int rows, Vector result) {
    result.resize(rows);
    boolean[] nulls = arguments[0].nulls();
    long[] out = result.longs();
    for (int row = 0; row < rows; row++) {
      out[row] = nulls != null && nulls[row] ? 1 : 0;
    }
  }

  /** Evaluates an expression on chosen rows, by copying those of the columns that it reads. */
  private static final class Branch {
    private final Evaluator evaluator;
    private final BitSet columns;
    private @Nullable Batch subset;

    Branch(Expr expr) {
      evaluator = Evaluator.of(expr);
      columns = Exprs.columns(List.of(expr));
    }

    Vector evaluate(Batch input, Selection rows) {
      if (rows.size() == input.size()) {
        return evaluator.evaluate(input);
      }
      if (subset == null) {
        subset = input.emptyCopy();
      }
      subset.clear();
      for (int column = columns.nextSetBit(0);
          column >= 0;
          column = columns.nextSetBit(column + 1)) {
        subset.column(column).pickRows(input.column(column), rows.rows(), rows.size());
      }
      subset.setSize(rows.size());
      return evaluator.evaluate(subset);
    }
  }

  static final class Logic implements Evaluator {
    private final List<Branch> operands = new ArrayList<>();
    private final long decisive;
    private final Selection open = new Selection();
    private final Vector result = new Vector(Type.BOOLEAN);
    private boolean[] unknown = {};

    Logic(Expr.Logic logic) {
      for (Expr operand : logic.operands()) {
        operands.add(new Branch(operand));
      }
      decisive = logic.connective() == Expr.Connective.OR ? 1 : 0;
    }

    @Override
    public Vector evaluate(Batch input) {
      open.selectRange(0, input.size());
      boolean mayBeNull = false;
      for (Branch operand : operands) {
        Vector values = operand.evaluate(input, open);
        boolean[] nulls = values.nulls();
        if (nulls != null) {
          noteUnknown(nulls, mayBeNull ? 0 : input.size());
          mayBeNull = true;
        }
        open.dropWhere(values, decisive);
      }
      result.clear();
      result.resize(input.size());
      long[] out = result.longs();
      int[] rows = open.rows();
      Arrays.fill(out, 0, input.size(), decisive);
      for (int index = 0; index < open.size(); index++) {
        out[rows[index]] = decisive ^ 1;
      }
      if (mayBeNull) {
        boolean[] nulls = result.nullFlags();
        for (int index = 0; index < open.size(); index++) {
          int row = rows[index];
          nulls[row] = unknown[row];
          out[row] &= unknown[row] ? 0 : 1;
        }
      }
      return result;
    }

    /** Notes the open rows for which an operand is null, after forgetting this many rows. */
    private void noteUnknown(boolean[] nulls, int forgotten) {
      unknown = unknown.length < forgotten ? new boolean[forgotten] : unknown;
      Arrays.fill(unknown, 0, forgotten, false);
      int[] rows = open.rows();
      for (int index = 0; index < open.size(); index++) {
        unknown[rows[index]] |= nulls[index];
      }
    }
  }

  static final class Case implements Evaluator {
    private final Evaluator condition;
    private final Branch then;
    private final Branch otherwise;
    private final Selection chosen = new Selection();
    private final Selection others = new Selection();
    private final Vector result;

    Case(Expr.Case choice) {
      condition = Evaluator.of(choice.condition());
      then = new Branch(choice.then());
      otherwise = new Branch(choice.otherwise());
      result = new Vector(choice.type());
    }

    @Override
    public Vector evaluate(Batch input) {
      long[] choices = condition.evaluate(input).longs();
      chosen.selectWhere(choices, 1, input.size());
      others.selectWhere(choices, 0, input.size());
      Vector first = then.evaluate(input, chosen);
      Vector second = otherwise.evaluate(input, others);
      result.clear();
      int taken = 0;
      for (int row = 0; row < input.size(); row++) {
        if (choices[row] != 0) {
          result.appendFrom(first, taken++);
        } else {
          result.appendFrom(second, row - taken);
        }
      }
      return result;
    }
  }
}
