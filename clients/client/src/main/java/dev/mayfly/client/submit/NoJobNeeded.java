package dev.mayfly.client.submit;

/** Stops a submit whose planner has found nothing to do. That is a success, and no refusal. */
public class NoJobNeeded extends RuntimeException {
  private static final long serialVersionUID = 1;
}
