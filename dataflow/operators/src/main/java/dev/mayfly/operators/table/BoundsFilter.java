package dev.mayfly.operators.table;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.formats.RowFilter;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Evaluator;
import java.util.List;
import java.util.function.Function;

/**
 * Works out from columns' bounds whether conditions can hold. It knows comparisons, null tests,
 * logic and conversions that keep the order. Anything else may have any value.
 *
 * @param conditions over the columns of {@code table}
 */
public record BoundsFilter(Schema table, List<Expr> conditions) implements RowFilter {
  @Override
  public boolean mayKeep(Function<String, Bounds> columns) {
    for (Expr condition : conditions) {
      if (!mayBe(true, condition, columns)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean reads(String column) {
    return Exprs.columns(conditions).stream().anyMatch(index -> table.name(index).equals(column));
  }

  @Override
  public boolean seeks(String column) {
    return conditions.stream().anyMatch(condition -> seeks(column, condition));
  }

  private boolean seeks(String column, Expr condition) {
    if (condition instanceof Expr.Logic logic && logic.connective() == Expr.Connective.OR) {
      return logic.operands().stream().allMatch(each -> seeks(column, each));
    }
    return condition instanceof Expr.Compare compare
        && compare.comparison() == Expr.Comparison.EQUAL
        && (pins(column, compare.left(), compare.right())
            || pins(column, compare.right(), compare.left()));
  }

  private boolean pins(String column, Expr side, Expr other) {
    return side instanceof Expr.Column own
        && table.name(own.index()).equals(column)
        && Exprs.columns(List.of(other)).isEmpty();
  }

  private boolean mayBe(boolean wanted, Expr condition, Function<String, Bounds> columns) {
    if (condition instanceof Expr.Not not) {
      return mayBe(!wanted, not.operand(), columns);
    } else if (condition instanceof Expr.Logic logic) {
      return (logic.connective() == Expr.Connective.OR) == wanted
          ? logic.operands().stream().anyMatch(each -> mayBe(wanted, each, columns))
          : logic.operands().stream().allMatch(each -> mayBe(wanted, each, columns));
    } else if (condition instanceof Expr.IsNull test) {
      Bounds operand = bounds(test.operand(), columns);
      return wanted ? operand.mayHaveNulls() : operand.mayHaveValues();
    } else if (condition instanceof Expr.Compare compare) {
      Bounds left = bounds(compare.left(), columns);
      return mayCompare(wanted, compare.comparison(), left, bounds(compare.right(), columns));
    }
    Bounds flag = bounds(condition, columns);
    Vector range = flag.range();
    return flag.mayHaveValues()
        && (range == null || wanted == (range.getLong(wanted ? 1 : 0) != 0));
  }

  private static boolean mayCompare(
      boolean wanted, Expr.Comparison comparison, Bounds left, Bounds right) {
    if (comparison == Expr.Comparison.NOT_DISTINCT
        && (left.mayHaveNulls() || right.mayHaveNulls())) {
      return true;
    }
    Vector first = left.range();
    Vector second = right.range();
    if (first == null || second == null) {
      return left.mayHaveValues() && right.mayHaveValues();
    }
    int lowest = Integer.signum(Comparing.compare(first, 0, second, 1));
    int highest = Integer.signum(Comparing.compare(first, 1, second, 0));
    // Bounds that are the wrong way round say nothing.
    boolean possible = lowest > highest;
    for (int order = lowest; order <= highest; order++) {
      possible |= Comparing.holds(comparison, order) == wanted;
    }
    return possible;
  }

  private Bounds bounds(Expr expr, Function<String, Bounds> columns) {
    try {
      if (expr instanceof Expr.Column column) {
        return columns.apply(table.name(column.index()));
      } else if (Exprs.columns(List.of(expr)).isEmpty()) {
        Vector value = Evaluator.of(expr).evaluate(new Batch(new Vector[0], 2));
        return value.isNull(0) ? Bounds.ONLY_NULLS : new Bounds(value, true, false);
      } else if (expr instanceof Expr.Cast cast && keepsOrder(cast.operand().type(), cast.type())) {
        Bounds before = bounds(cast.operand(), columns);
        Vector range = before.range();
        if (range != null) {
          Expr ofRange = new Expr.Cast(new Expr.Column(0, range.type()), cast.type());
          range = Evaluator.of(ofRange).evaluate(new Batch(new Vector[] {range}, 2));
        }
        return new Bounds(range, before.mayHaveValues(), before.mayHaveNulls());
      }
      return Bounds.UNKNOWN;
    } catch (ArithmeticException e) {
      // The filter will fail on it, if a row gets that far.
      return Bounds.UNKNOWN;
    }
  }

  /**
   * Whether a conversion never turns a greater value into a lesser one. That holds for instants
   * only in UTC, as files have them.
   */
  public static boolean keepsOrder(Type from, Type to) {

    return (from.isExact() && to.isNumeric())
        || (from.hasDate() && to.hasDate())
        || (from.equals(Type.REAL) && to.equals(Type.DOUBLE));
  }
}
