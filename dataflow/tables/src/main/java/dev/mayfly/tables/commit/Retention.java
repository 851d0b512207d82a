package dev.mayfly.tables.commit;

import java.io.Serializable;
import java.time.Duration;

/**
 * The snapshots that an expiry keeps.
 *
 * @param age all that are younger than this
 * @param last and this many of the current one and its ancestors, which is at least one
 * @param declared whether it is the table's own. It then also keeps every snapshot that has been
 *     the current one within that age, or a mistake in a quiet table would be beyond repair at once
 */
public record Retention(Duration age, int last, boolean declared) implements Serializable {
  /** No count can say this, since a snapshot that was rolled back is no ancestor. */
  public static final Retention ALL = new Retention(Duration.ofDays(36_500), 1);

  public Retention(Duration age, int last) {
    this(age, last, false);
  }

  public static Retention declared(Duration age) {
    return new Retention(age, 1, true);
  }

  /** Whether it leaves no deleted row, not even one that a delete file hides. */
  public boolean erases() {
    return age.isZero() && last == 1;
  }
}
