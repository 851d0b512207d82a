package dev.mayfly.api.data;

/**
 * A value that is sound, but beyond what the engine can compute. SQL's {@code try} does not take it
 * for a bad value.
 */
public final class UnsupportedValueException extends ArithmeticException {
  private static final long serialVersionUID = 1;

  public UnsupportedValueException(String message) {
    super(message);
  }
}
