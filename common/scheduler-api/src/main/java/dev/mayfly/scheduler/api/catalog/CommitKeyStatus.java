package dev.mayfly.scheduler.api.catalog;

import org.jspecify.annotations.Nullable;

/**
 * What a client learns of a key before it plans. With neither of the first two fields, it submits
 * its job, which still ends as a repeat if the key is spent by then.
 *
 * @param repeat the commit that the same statement has made under the key
 * @param running the caller's own job that is running the same statement under the key
 * @param resumable the caller's own job that has failed under the key, if its work is kept
 * @param lastTry the caller's own last job of the same statement under the key
 * @param clockMs what the last such try, by the caller or a colleague, took for the present
 */
public record CommitKeyStatus(
    @Nullable CommitStatus repeat,
    @Nullable String running,
    @Nullable String resumable,
    @Nullable String lastTry,
    @Nullable Long clockMs) {
  public CommitKeyStatus(
      @Nullable CommitStatus repeat,
      @Nullable String running,
      @Nullable String resumable,
      @Nullable String lastTry) {
    this(repeat, running, resumable, lastTry, null);
  }

  public CommitKeyStatus triedAt(long timeMs) {
    return new CommitKeyStatus(repeat, running, resumable, lastTry, timeMs);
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
