package dev.mayfly.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What analysts have spent today, and what they may.
 *
 * @param day the date in UTC
 * @param defaultCap in dollars, for each analyst who has no cap of their own
 * @param analysts those who have spent anything or have their own cap, by name
 */
public record SpendingStatus(String day, @Nullable Double defaultCap, List<Account> analysts) {
  /** The same, with what each has spent rounded up to a cent. */
  public SpendingStatus inCents() {
    return new SpendingStatus(
        day,
        defaultCap,
        analysts.stream()
            .map(
                each ->
                    new Account(each.analyst(), Math.ceil(100 * each.dollars()) / 100, each.cap()))
            .toList());
  }

  /** One analyst's dollars, running tasks included, and the cap that holds for them. */
  public record Account(String analyst, double dollars, @Nullable Double cap) {}

  /**
   * Sets a cap.
   *
   * @param analyst empty for the default
   * @param dollars null to remove it
   */
  public record Cap(String analyst, @Nullable Double dollars) {}
}
