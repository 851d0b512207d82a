package dev.mayfly.api.data;

import java.util.Optional;

/** A value can't be computed or stored, for a reason that SQL clients know by name. */
public class ValueException extends ArithmeticException {
  private static final long serialVersionUID = 1;

  /** The reasons, under Trino's names. */
  public enum Reason {
    DIVISION_BY_ZERO,
    NUMERIC_VALUE_OUT_OF_RANGE,
    INVALID_CAST_ARGUMENT,
    INVALID_FUNCTION_ARGUMENT,
    SUBQUERY_MULTIPLE_ROWS,
    CONSTRAINT_VIOLATION;

    /** A failure for this reason, to throw. */
    public ValueException because(String message) {
      return new ValueException(this, message);
    }

    /** A function that gives no reason has refused its arguments. */
    public static Reason of(ArithmeticException failure) {
      return failure instanceof ValueException named ? named.reason : INVALID_FUNCTION_ARGUMENT;
    }

    /** The reason of a failure or of its cause, if a value is to blame. */
    public static Optional<Reason> behind(Throwable failure) {
      Throwable blamed = failure instanceof ArithmeticException ? failure : failure.getCause();
      return blamed instanceof ArithmeticException value
          ? Optional.of(of(value))
          : Optional.empty();
    }
  }

  private final Reason reason;

  protected ValueException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }
}
