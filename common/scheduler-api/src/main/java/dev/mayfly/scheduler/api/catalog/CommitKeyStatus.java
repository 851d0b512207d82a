package dev.mayfly.scheduler.api.catalog;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a client learns of a key before it plans. With neither of the first two fields, it submits
 * its job, which still ends as a repeat if the key is spent by then.
 *
 * @param repeat the commit that the same statement has made under the key
 * @param running the caller's own job that is running the same statement under the key
 * @param resumable the caller's own job that has failed under the key, if its work is kept
 * @param clockMs what the key's last try, by the caller or a colleague, took for the present
 * @param found as {@link SendNotes#found}, from the first such tries that have failed for good
 * @param sequence that of the catalog's last commit, or zero
 * @param wasLost whether that last try belongs to a history that was lost
 */
public record CommitKeyStatus(
    @Nullable CommitStatus repeat,
    @Nullable String running,
    @Nullable String resumable,
    @Nullable Long clockMs,
    Map<String, String> found,
    long sequence,
    boolean wasLost) {
  /** A scheduler of 0.5.0 keeps no notes. */
  public CommitKeyStatus {
    found = Objects.requireNonNullElse(found, Map.of());
  }

  public CommitKeyStatus(
      @Nullable CommitStatus repeat, @Nullable String running, @Nullable String resumable) {
    this(repeat, running, resumable, null, Map.of(), 0, false);
  }

  public CommitKeyStatus triedAt(@Nullable Long timeMs, Map<String, String> notes, boolean lost) {
    return new CommitKeyStatus(repeat, running, resumable, timeMs, notes, sequence, lost);
  }

  public CommitKeyStatus at(long lastCommit) {
    return new CommitKeyStatus(repeat, running, resumable, clockMs, found, lastCommit, wasLost);
  }

  /** A new key for a whole file or transaction would write the rest of it twice. */
  public static final String ADVICE = "; send only what is missing, under a new key";

  /** How the refusal of a key ends if it was spent with another hash. */
  public static final String ANOTHER_STATEMENT = " on another statement" + ADVICE;

  /**
   * How the refusal of a key ends if it was spent on this very statement, so many of whose tables
   * have gone, while its rows stand in any others.
   */
  public static String tablesGone(long count) {
    return (count == 1 ? ", whose table has" : ", " + count + " of whose tables have")
        + " since been dropped or replaced"
        + ADVICE;
  }
}
