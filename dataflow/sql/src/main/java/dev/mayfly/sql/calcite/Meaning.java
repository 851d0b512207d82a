package dev.mayfly.sql.calcite;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.sql.aggregate.Bound;
import dev.mayfly.sql.aggregate.Direction;
import java.util.List;
import org.apache.calcite.rel.RelNode;

/** What an opaque operator stands for. */
public sealed interface Meaning {
  record Constant(Expr value) implements Meaning {}

  /** A scalar operator or function. */
  record Call(String name) implements Meaning {}

  /** Trino's {@code CASE x}. Its operands are x, each WHEN, each THEN, and the ELSE. */
  record SimpleCase() implements Meaning {}

  /** The item that others read, which is its operand. With no operand, it reads that item. */
  record Shared() implements Meaning {}

  /** The column that USING makes of two, by a function of both. */
  record Merged(String function) implements Meaning {}

  /** Its operand, which Calcite is told is BOOLEAN. */
  record Condition() implements Meaning {}

  /**
   * The condition of a join with {@code json_each} or UNNEST, whose table only names the columns.
   * Its operands are the JSON or a row of the arrays and maps, and the join's own condition.
   *
   * @param numbered whether it has WITH ORDINALITY
   */
  record Members(boolean ofJson, boolean numbered) implements Meaning {
    public String function() {
      return ofJson ? "JSON_EACH" : "UNNEST";
    }
  }

  /** A lambda, whose operand is its body. */
  record Lambda(int parameters) implements Meaning {}

  /** A parameter of a lambda, by its place among those of all lambdas around it. */
  record Variable(int index) implements Meaning {}

  /** A value of the query around this one: the subquery's argument of that index. */
  record Parameter(int index) implements Meaning {}

  /**
   * A subquery. Its first operands are compared with its rows, and the others are its arguments.
   *
   * @param comparison for IN and ANY
   */
  record Subquery(Form form, Expr.Comparison comparison, int compared, RelNode query)
      implements Meaning {}

  /**
   * A window function. Its operands are the arguments, the partition's keys, the order's keys, and
   * an amount and a unit for each end of the frame.
   *
   * @param rows whether the frame is of ROWS, and not a RANGE
   */
  record Window(
      String function,
      boolean distinct,
      boolean ignoreNulls,
      int arguments,
      int keys,
      List<Direction> order,
      boolean rows,
      Bound.Side start,
      Bound.Side end)
      implements Meaning {}

  /** The ways to use a subquery. IN is ANY of an equality. */
  enum Form {
    SCALAR,
    EXISTS,
    ANY
  }
}
