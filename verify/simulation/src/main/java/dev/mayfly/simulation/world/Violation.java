package dev.mayfly.simulation.world;

/** An invariant does not hold. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Invariant invariant;

  public Violation(Invariant invariant, String problem) {
    super(problem);
    this.invariant = invariant;
  }

  public Invariant invariant() {
    return invariant;
  }
}
