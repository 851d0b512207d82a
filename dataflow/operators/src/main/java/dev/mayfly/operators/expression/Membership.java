package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.hash.KeyTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates {@code value IN (constants)} with one lookup, however long the list is. */
final class Membership implements ScalarFunction {
  /** Fewer numbers are compared one by one faster. */
  private static final int FEWEST_NUMBERS = 5;

  private final KeyTable members;
  private final KeyTable.Lookup lookup = new KeyTable.Lookup();

  private Membership(Vector constants) {
    members = new KeyTable(List.of(constants.type()));
    members.add(new Batch(new Vector[] {constants}, constants.size()), lookup);
  }

  /** Returns null unless this is such a list, as the OR of its equalities. */
  static @Nullable Evaluator of(Expr.Logic logic) {
    List<Expr> operands = logic.operands();
    if (logic.connective() != Expr.Connective.OR
        || operands.isEmpty()
        || !(operands.getFirst() instanceof Expr.Compare first)) {
      return null;
    }
    Expr value = first.left();
    Vector constants = new Vector(value.type());
    for (Expr operand : operands) {
      if (!(operand instanceof Expr.Compare compare
          && compare.comparison() == Expr.Comparison.EQUAL
          && compare.right() instanceof Expr.Literal literal
          && compare.left().equals(value)
          && append(literal, constants))) {
        return null;
      }
    }
    return constants.isText() || constants.size() >= FEWEST_NUMBERS
        ? Application.of(new Membership(constants), List.of(value), Type.BOOLEAN)
        : null;
  }

  /** Appends a constant if the values that equal it are just those that are held the same way. */
  private static boolean append(Expr.Literal literal, Vector constants) {
    Type type = constants.type();
    if (literal.value() == null
        || type.isFloating()
        || type.isNested()
        || literal.type().scale() != type.scale()) {
      return false;
    }
    Vector constant = new Vector(literal.type());
    constant.append(literal.value());
    constants.appendFrom(constant, 0);
    return true;
  }

  @Override
  public void apply(Vector[] arguments, int rows, Vector result) {
    int[] numbers = members.find(new Batch(arguments, rows), lookup);
    result.resize(rows);
    long[] out = result.longs();
    for (int row = 0; row < rows; row++) {
      out[row] = ((long) KeyTable.ABSENT - numbers[row]) >>> 63;
    }
    ScalarFunction.propagateNulls(arguments, rows, result);
  }
}
