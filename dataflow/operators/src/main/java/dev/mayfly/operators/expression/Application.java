package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates operands for every row, and applies a function to them. */
final class Application implements Evaluator {
  /** A constant is copied for each row, with no check that a batch of those fits in memory. */
  private static final int MAX_CONSTANT_BYTES = 1024;

  private final ScalarFunction function;
  private final Evaluator[] operands;
  private final Vector[] arguments;
  private final Vector result;
  private final @Nullable ByEntry byEntry;

  private Application(ScalarFunction function, List<Expr> operands, Type type) {
    this.function = function;
    this.operands = new Evaluator[operands.size()];
    for (int index = 0; index < operands.size(); index++) {
      this.operands[index] = Evaluator.of(operands.get(index));
    }
    this.arguments = new Vector[operands.size()];
    this.byEntry = ByEntry.of(function, this.operands);
    this.result = new Vector(type);
  }

  /** A function of constants is applied once, unless it fails: perhaps no row will reach it. */
  static Evaluator of(ScalarFunction function, List<Expr> operands, Type type) {
    Application application = new Application(function, operands, type);
    for (Evaluator operand : application.operands) {
      if (!(operand instanceof Constant)) {
        return application;
      }
    }
    try {
      Vector value = application.evaluate(new Batch(new Vector[0], 1));
      return value.usedBytes() <= MAX_CONSTANT_BYTES ? new Constant(value) : application;
    } catch (ArithmeticException e) {
      return application;
    }
  }

  @Override
  public Vector evaluate(Batch input) {
    for (int index = 0; index < operands.length; index++) {
      arguments[index] = operands[index].evaluate(input);
    }
    result.clear();
    if (byEntry == null || !byEntry.apply(arguments, input.size(), result)) {
      function.apply(arguments, input.size(), result);
    }
    return result;
  }
}
