package dev.mayfly.gateway.protocol;

/** Ends a statement with an error that its client is told. */
public final class StatementException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient StatementError error;

  public StatementException(StatementError error) {
    super(error.message());
    this.error = error;
  }

  public StatementError error() {
    return error;
  }
}
