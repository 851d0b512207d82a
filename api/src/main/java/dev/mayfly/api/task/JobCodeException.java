package dev.mayfly.api.task;

/**
 * The job failed, at the place that the message names. The cause may pass, so the task is tried
 * three times, as it is for any exception but a {@link BadInputException}.
 */
public final class JobCodeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public JobCodeException(String message) {
    super(message);
  }

  public JobCodeException(String message, Throwable cause) {
    super(message, cause);
  }
}
