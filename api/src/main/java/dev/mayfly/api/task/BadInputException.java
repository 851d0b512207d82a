package dev.mayfly.api.task;

import dev.mayfly.api.data.ValueException;
import org.jspecify.annotations.Nullable;

/**
 * The job or its data is wrong in a way that another try cannot fix, so the job fails at once. The
 * message names the cause and the place.
 */
public final class BadInputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadInputException(String message) {
    super(message);
  }

  public BadInputException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  public BadInputException(ValueException cause) {
    super(cause.getMessage(), cause);
  }
}
