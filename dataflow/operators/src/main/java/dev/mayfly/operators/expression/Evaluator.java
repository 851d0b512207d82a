package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.function.GenericFunctions;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.nested.LambdaCall;
import dev.mayfly.operators.nested.NestedComparison;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/** A compiled expression. It reuses its result, so one thread uses it. */
public interface Evaluator {
  /** The most text that an expression may make for one batch. */
  int MOST_BYTES = 256 << 20;

  /**
   * Returns a vector with a value for each row, valid until the next call.
   *
   * @throws ArithmeticException on an overflow, a division by zero or a value that will not convert
   */
  Vector evaluate(Batch input);

  /**
   * Evaluates, and turns a failure into one that names the place of the row that caused it. Rows
   * whose texts are too long only together are taken one by one.
   *
   * @throws ArithmeticException if their results are long too, so that fewer rows must be given
   */
  default Vector evaluate(Batch input, IntFunction<String> place) {
    try {
      return evaluate(input);
    } catch (ArithmeticException whole) {
      Batch single = input.emptyCopy();
      Vector results = null;
      for (int row = 0; row < input.size(); row++) {
        single.clear();
        single.appendRange(input, row, row + 1);
        try {
          Vector result = evaluate(single);
          results = results == null ? new Vector(result.type()) : results;
          results.appendFrom(result, 0);
        } catch (ArithmeticException e) {
          String where = e instanceof Attempts.NotedFailure ? "" : ", at " + place.apply(row);
          throw new BadInputException(e.getMessage() + where, e);
        }
        if (input.size() > 1 && results.usedBytes() > Batch.BYTES) {
          throw whole;
        }
      }
      if (results == null) {
        throw whole;
      }
      return results;
    }
  }

  /** Throws what {@link #of} would, so that a job fails before it is submitted. */
  static void check(Expr expr) {
    Objects.requireNonNull(new Attempts(() -> null).compile(expr));
  }

  /**
   * Compiles an expression.
   *
   * @throws IllegalArgumentException if the engine lacks a function or a cast that it needs
   */
  static Evaluator of(Expr expr) {
    return OncePerValue.around(expr, forEachRow(expr));
  }

  private static Evaluator forEachRow(Expr expr) {
    // Not a pattern switch: linking one would cost every cold worker tens of milliseconds.
    if (expr instanceof Expr.Column column) {
      return input -> input.column(column.index());
    } else if (expr instanceof Expr.Literal literal) {
      return new Constant(literal);
    } else if (expr instanceof Expr.Arithmetic e) {
      return Application.of(new Arithmetic(e), List.of(e.left(), e.right()), e.type());
    } else if (expr instanceof Expr.Compare e) {
      return Application.of(
          NestedComparison.isNeededBy(e) ? NestedComparison.bind(e) : new Comparing(e.comparison()),
          e.left().type().isNested()
              ? List.of(Canonical.of(e.left()), Canonical.of(e.right()))
              : List.of(e.left(), e.right()),
          e.type());
    } else if (expr instanceof Expr.Logic logic) {
      Evaluator membership = Membership.of(logic);
      return membership == null ? new Logic(logic) : membership;
    } else if (expr instanceof Expr.Case choice) {
      return new Conditionals.Case(choice);
    } else if (expr instanceof Expr.Not e) {
      return Application.of(Conditionals::not, List.of(e.operand()), e.type());
    } else if (expr instanceof Expr.IsNull e) {
      return Application.of(Conditionals::isNull, List.of(e.operand()), e.type());
    } else if (expr instanceof Expr.Cast e) {
      return Application.of(
          Casts.bind(e.operand().type(), e.type()), List.of(e.operand()), e.type());
    }
    Expr.Call call = (Expr.Call) expr;
    if (call.name().equals(GenericFunctions.COALESCE)
        || call.name().equals(GenericFunctions.NULL_IF)) {
      return new Conditionals.OnValue(call);
    }
    if (call.name().startsWith(LambdaCall.PREFIX)) {
      return new LambdaCall(call);
    }
    if (AnyValue.isMark(call)) {
      return of(call.arguments().getFirst());
    }
    if (Try.isCalledBy(call)) {
      return new Try(call);
    }
    if (Attempts.catches(call)) {
      return Attempts.catching(call);
    }
    return Application.of(Functions.bind(call), call.arguments(), call.type());
  }
}
