package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.SendNotes;
import org.jspecify.annotations.Nullable;

/**
 * What a statement's other tries and sends need to know of one job.
 *
 * @param number the first try has 1
 * @param recipe from which any planner makes the next try, or nothing if only the sender can. The
 *     scheduler only hands it back
 * @param send null unless it is a change with a key
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record StatementTry(int number, byte[] recipe, @Nullable SendNotes send) {
  /** The first level at which the log takes this. Before that it is in a {@link TryHeading}. */
  public static final int LEVEL = 7;

  /** The history of jobs keeps the recipes of those that have failed. */
  public static final int MOST_RECIPE_BYTES = 32 << 10;
}
