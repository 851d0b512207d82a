package dev.mayfly.protocol;

/** What happens to a column's values, and to their rows, on one way from a table to a result. */
public record Passage(int bits) {
  public static final Passage UNTOUCHED = new Passage(0);

  /** Rows are dropped for their own values. */
  public static final Passage FILTERED = new Passage(1);

  /** Rows are dropped for the sake of other rows, as by a join or a rank. */
  public static final Passage TESTED = new Passage(2);

  /** Other rows join them. */
  public static final Passage UNITED = new Passage(4);

  /** Other rows may have taken the place of dropped ones. */
  public static final Passage REPLACED = new Passage(8);

  /** The value is aggregated over one table alone, so the result is that of none of its rows. */
  public static final Passage SUMMARY = new Passage(16);

  /** The value is changed, but always counts, as in a sum. */
  public static final Passage COMBINED = new Passage(32);

  /** The value gives way only to a greater one, or only to a lesser one. */
  public static final Passage EXTREME = new Passage(64);

  /** The value may give way to any other. */
  public static final Passage COMPUTED = new Passage(128);

  /** Rows below a bound are dropped, as by a retention. */
  public static final Passage EXPIRED = new Passage(256);

  /** Other rows join them after that. They are seldom in the place of the expired ones. */
  public static final Passage RENEWED = new Passage(512);

  /** Through code of which nothing is known. */
  public static final Passage UNKNOWN = TESTED.then(UNITED).then(COMPUTED);

  /** This and then another. */
  public Passage then(Passage next) {
    boolean replaces =
        (hasAny(FILTERED, TESTED) && next.hasAny(UNITED))
            || (hasAny(UNITED) && next.hasAny(TESTED));
    boolean renews = hasAny(EXPIRED) && next.hasAny(UNITED);
    return new Passage(
        bits | next.bits | (replaces ? REPLACED.bits : 0) | (renews ? RENEWED.bits : 0));
  }

  /** Whether it has only the bits that are named here. */
  public boolean isValid() {
    return bits >= 0 && bits < 2 * RENEWED.bits;
  }

  /** Whether any of these happens. */
  public boolean hasAny(Passage... kinds) {
    for (Passage kind : kinds) {
      if ((bits & kind.bits) != 0) {
        return true;
      }
    }
    return false;
  }
}
