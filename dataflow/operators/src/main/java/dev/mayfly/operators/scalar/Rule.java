package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Functions;
import dev.mayfly.operators.function.Definition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How an operator or a function is built from between {@code fewest} and {@code most} operands. */
record Rule(int fewest, int most, Function<List<Expr>, Expr> build) {
  static final int MANY = Integer.MAX_VALUE;

  static Rule unary(UnaryOperator<Expr> build) {
    return new Rule(1, 1, in -> build.apply(in.getFirst()));
  }

  static Rule binary(BiFunction<Expr, Expr, Expr> build) {
    return new Rule(2, 2, in -> build.apply(in.getFirst(), in.getLast()));
  }

  /** A function of the engine that has one signature, or null if there is none of that name. */
  static @Nullable Rule ofEngine(String name) {
    Definition definition = Functions.find(name);
    return definition == null
        ? null
        : new Rule(definition.required(), definition.parameters().size(), in -> call(name, in));
  }

  static Expr call(String name, Expr... arguments) {
    return call(name, List.of(arguments));
  }

  /** Calls such a function, with its arguments converted. */
  static Expr call(String name, List<Expr> arguments) {
    if (name.startsWith("json_") && arguments.getFirst().type().isNested()) {
      return JsonRules.onNested(name, arguments);
    }
    Definition definition = Objects.requireNonNull(Functions.find(name));
    List<Expr> converted = new ArrayList<>();
    for (Expr argument : arguments) {
      Type wanted = definition.parameters().get(converted.size());
      Expr typed = Coercion.toward(argument, wanted);
      if (wanted.equals(Type.DOUBLE) && typed.type().isNumeric()) {
        typed = Exprs.cast(typed, wanted);
      }
      if (!definition.accepts(converted.size(), typed.type())) {
        throw new IllegalArgumentException("Expected " + wanted + " but got " + typed.type());
      }
      converted.add(typed);
    }
    return new Expr.Call(name, converted, definition.result());
  }

  /** Converts a value to a type that it widens to, or refuses it. */
  static Expr typed(Expr value, Type type) {
    Expr given = Coercion.toward(value, type);
    if (!Exprs.commonType(given.type(), type).equals(type)) {
      throw new IllegalArgumentException("Expected " + type + " but got " + given.type());
    }
    return Exprs.cast(given, type);
  }

  /** Applies an associative operator by halves. A chain of hundreds would overflow a stack. */
  static Expr byHalves(List<Expr> operands, BinaryOperator<Expr> operator) {
    int half = operands.size() / 2;
    return half == 0
        ? operands.getFirst()
        : operator.apply(
            byHalves(operands.subList(0, half), operator),
            byHalves(operands.subList(half, operands.size()), operator));
  }

  /**
   * Also calls the function with a sample as its first operand, if the others are constants. So a
   * bad pattern or format is refused before the job is submitted.
   */
  Rule triedOn(Expr sample) {
    return new Rule(
        fewest,
        most,
        in -> {
          List<Expr> trial = new ArrayList<>(in);
          trial.set(0, sample);
          if (trial.stream().allMatch(Expr.Literal.class::isInstance)) {
            Expr call = build.apply(trial);
            Objects.requireNonNull(Coercion.constant(call, call.type()));
          }
          return build.apply(in);
        });
  }

  Rule negated() {
    return new Rule(fewest, most, in -> new Expr.Not(build.apply(in)));
  }

  /** The text of an operand that must be a constant, such as a unit. */
  static String word(Expr expr) {
    if (expr instanceof Expr.Literal literal && literal.value() instanceof String text) {
      return text.toLowerCase(Locale.ROOT);
    }
    throw new IllegalArgumentException("Expected a unit in quotes, such as 'day'");
  }
}
