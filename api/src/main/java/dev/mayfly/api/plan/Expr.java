package dev.mayfly.api.plan;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.io.Serializable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A typed, deterministic scalar expression with SQL's nulls. Nothing is converted implicitly here:
 * {@link Exprs} builds expressions with the casts that they need.
 */
public sealed interface Expr extends Serializable {
  Type type();

  /** A column of the input. */
  record Column(int index, Type type) implements Expr {}

  /** A constant, of a class that {@link Vector#append} takes for the type. */
  record Literal(@Nullable Object value, Type type) implements Expr {
    public Literal {
      Vector checked = new Vector(type);
      checked.append(value);
      value = checked.get(0);
    }

    /** One constant may stand for another only if their maps also have the same order. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Literal that
          && type.equals(that.type)
          && Objects.equals(value, that.value)
          && (!type.isNested() || String.valueOf(value).equals(String.valueOf(that.value)));
    }

    @Override
    public int hashCode() {
      return Objects.hash(value, type);
    }
  }

  /** The operators of {@link Arithmetic}. */
  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO
  }

  /**
   * Arithmetic. A DOUBLE result has DOUBLE operands, or is the nearest to a quotient of exact ones.
   * An integral result has integral operands and divides towards zero. A DECIMAL result has
   * integral or DECIMAL operands of any scale, and is rounded half up to its own. Exact overflow
   * and every division by zero fail the job.
   */
  record Arithmetic(Operator operator, Expr left, Expr right, Type type) implements Expr {
    public Arithmetic {
      boolean quotient =
          operator == Operator.DIVIDE && type.equals(Type.DOUBLE) && left.type().isExact();
      for (Type operand : List.of(left.type(), right.type())) {
        Checks.require(
            (type.kind() == Type.Kind.DECIMAL || quotient)
                ? operand.isExact()
                : type.isIntegral()
                    ? operand.isIntegral()
                    : type.equals(Type.DOUBLE) && operand.equals(type),
            "Cannot %s %s and %s into %s",
            operator,
            left.type(),
            right.type(),
            type);
      }
    }
  }

  /** The operators of {@link Compare}. NOT_DISTINCT is an equality that is never null. */
  enum Comparison {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    NOT_DISTINCT
  }

  /**
   * Compares values of one type, or exact numbers of any types. Strings compare by code point. The
   * two zeros of DOUBLE are equal, and NaN equals itself and exceeds all else. Nested values
   * compare member by member. A null one can make an equality null, and fails the job if an order
   * depends on it.
   */
  record Compare(Comparison comparison, Expr left, Expr right) implements Expr {
    public Compare {
      Checks.require(
          left.type().equals(right.type()) || (left.type().isExact() && right.type().isExact()),
          "Cannot compare %s with %s",
          left.type(),
          right.type());
    }

    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** The operators of {@link Logic}. */
  enum Connective {
    AND,
    OR
  }

  /** Three-valued AND or OR. An operand cannot fail on a row that an earlier one has decided. */
  record Logic(Connective connective, List<Expr> operands) implements Expr {
    public Logic {
      operands = List.copyOf(operands);
      operands.forEach(Checks::requireCondition);
    }

    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** Three-valued negation. */
  record Not(Expr operand) implements Expr {
    public Not {
      Checks.requireCondition(operand);
    }

    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** Whether a value is null. */
  record IsNull(Expr operand) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** {@code then} where the condition is true, else {@code otherwise}; only that one is run. */
  record Case(Expr condition, Expr then, Expr otherwise) implements Expr {
    public Case {
      Checks.requireCondition(condition);
      Checks.require(
          then.type().equals(otherwise.type()),
          "The branches of a CASE are %s and %s",
          then.type(),
          otherwise.type());
    }

    @Override
    public Type type() {
      return then.type();
    }
  }

  /**
   * A conversion. Numbers are rounded half up, but a DOUBLE goes to the nearest even integer on a
   * tie. One that does not fit fails the job. A time that gains a zone gets UTC, and one that loses
   * its zone is what the clocks there show.
   */
  record Cast(Expr operand, Type type) implements Expr {}

  /**
   * An operand of a function such as {@code transform}. It reads nothing of the input: its body's
   * columns are its parameters, and then the operands that follow it in the call.
   */
  record Lambda(List<Type> parameters, Expr body) implements Expr {
    public Lambda {
      parameters = List.copyOf(parameters);
    }

    @Override
    public Type type() {
      return body.type();
    }
  }

  /** A call of one of the engine's scalar functions, by its lower-case name. */
  record Call(String name, List<Expr> arguments, Type type) implements Expr {
    public Call {
      arguments = List.copyOf(arguments);
    }
  }
}
