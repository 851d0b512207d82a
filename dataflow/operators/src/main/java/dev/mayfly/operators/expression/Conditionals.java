package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.function.GenericFunctions;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** NOT, IS NULL, and CASE, which evaluates an operand only on the rows that reach it. */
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
  static final class Branch {
    private final Evaluator evaluator;
    private final int[] columns;
    private @Nullable Batch picked;

    Branch(Expr expr) {
      evaluator = Evaluator.of(expr);
      columns = Exprs.columns(List.of(expr)).stream().toArray();
    }

    Vector evaluate(Batch input) {
      return evaluator.evaluate(input);
    }

    Vector evaluate(Batch input, Selection rows) {
      if (rows.size() == input.size()) {
        return evaluator.evaluate(input);
      }
      if (picked == null) {
        picked = input.select(columns).emptyCopy();
      }
      picked.clear();
      // The other columns only hold their places, so a branch keeps nothing for them.
      Vector[] subset = new Vector[input.width()];
      Arrays.setAll(subset, input::column);
      for (int index = 0; index < columns.length; index++) {
        picked.column(index).pickRows(subset[columns[index]], rows.rows(), rows.size());
        subset[columns[index]] = picked.column(index);
      }
      return evaluator.evaluate(new Batch(subset, rows.size()));
    }
  }

  static final class Case implements Evaluator {
    private final Evaluator condition;
    private final Branch then;
    private final Branch otherwise;
    private final Selection chosen = new Selection();
    private final Selection others = new Selection();
    private final Vector result;

    /** The values of one branch and then of the other, and each row's place among them. */
    private final Vector both;

    private int[] places = {};

    Case(Expr.Case choice) {
      condition = Evaluator.of(choice.condition());
      then = new Branch(choice.then());
      otherwise = new Branch(choice.otherwise());
      result = new Vector(choice.type());
      both = new Vector(choice.type());
    }

    @Override
    public Vector evaluate(Batch input) {
      long[] choices = condition.evaluate(input).longs();
      // The choices are all alike if each equals the next.
      if (input.size() > 0
          && Arrays.equals(choices, 0, input.size() - 1, choices, 1, input.size())) {
        return (choices[0] == 0 ? otherwise : then).evaluate(input);
      }
      chosen.selectWhere(choices, 1, input.size());
      others.selectWhere(choices, 0, input.size());

      Vector first = then.evaluate(input, chosen);
      Vector second = otherwise.evaluate(input, others);
      both.clear();
      both.appendRange(first, 0, chosen.size());
      both.appendRange(second, 0, others.size());
      places = places.length < input.size() ? new int[input.size()] : places;
      place(chosen, 0);
      place(others, chosen.size());
      result.clear();
      result.appendRows(both, places, 0, input.size());
      return result;
    }

    private void place(Selection rows, int first) {
      for (int index = 0; index < rows.size(); index++) {
        places[rows.rows()[index]] = first + index;
      }
    }
  }

  /** COALESCE or NULLIF: computes the first operand once, as one more column for a CASE to read. */
  static final class OnValue implements Evaluator {
    private final Evaluator value;
    private final Evaluator choice;

    OnValue(Expr.Call call) {
      Expr first = new Expr.Column(0, call.type());
      Expr second =
          Exprs.mapColumns(
              call.arguments().getLast(),
              column -> new Expr.Column(column.index() + 1, column.type()));
      value = Evaluator.of(call.arguments().getFirst());
      choice =
          new Case(
              call.name().equals(GenericFunctions.COALESCE)
                  ? new Expr.Case(new Expr.IsNull(first), second, first)
                  : new Expr.Case(
                      new Expr.Compare(Expr.Comparison.EQUAL, first, second),
                      new Expr.Literal(null, call.type()),
                      first));
    }

    @Override
    public Vector evaluate(Batch input) {
      Vector[] columns = new Vector[input.width() + 1];
      columns[0] = value.evaluate(input);
      for (int column = 0; column < input.width(); column++) {
        columns[column + 1] = input.column(column);
      }
      return choice.evaluate(new Batch(columns, input.size()));
    }
  }
}
