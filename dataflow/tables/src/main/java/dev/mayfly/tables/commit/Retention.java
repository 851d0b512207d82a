package dev.mayfly.tables.commit;

import java.io.Serializable;
import java.time.Duration;

/**
 * The snapshots that an expiry keeps.
 *
 * @param age all that are younger than this
 * @param last and this many of the current one and its ancestors, which is at least one
 */
public record Retention(Duration age, int last) implements Serializable {
  /** No count can say this, since a snapshot that was rolled back is no ancestor. */
  public static final Retention ALL = new Retention(Duration.ofDays(36_500), 1);

  /** Whether it leaves no deleted row, not even one that a delete file hides. */
  public boolean erases() {
    return age.isZero() && last == 1;
  }
}
