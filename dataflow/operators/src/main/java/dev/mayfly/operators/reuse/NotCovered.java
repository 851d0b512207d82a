package dev.mayfly.operators.reuse;

/** A table's parts can't be kept. The message ends the sentence "It is read in full, since". */
final class NotCovered extends RuntimeException {
  private static final long serialVersionUID = 1;

  final String reason;

  NotCovered(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }
}
