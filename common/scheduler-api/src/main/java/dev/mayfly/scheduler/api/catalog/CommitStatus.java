package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What came of a job's transaction.
 *
 * @param job the job that committed, which for a repeat is another. Null if none did
 * @param rows how many rows that commit wrote or changed. Null if it changed only definitions
 * @param committedAt when it was sealed, or zero
 * @param written the tables that it gave rows to, with their new versions
 * @param files how many files its loads have taken. Null if it had no load
 */
public record CommitStatus(
    Outcome outcome,
    @Nullable String job,
    @Nullable Long rows,
    long committedAt,
    List<Read> written,
    @Nullable Long files) {
  /** A scheduler of 0.5.0 names no tables. */
  public CommitStatus {
    written = Objects.requireNonNullElse(written, List.of());
  }

  public CommitStatus(
      Outcome outcome, @Nullable String job, @Nullable Long rows, long committedAt) {
    this(outcome, job, rows, committedAt, List.of(), null);
  }

  /** The first two are successes. The others are failures that changed nothing. */
  public enum Outcome {
    COMMITTED,
    /** The same statement had already committed under its key. */
    REPEAT,
    /** Another commit got in its way. Plan it again, and submit it under another submit key. */
    CONFLICT,
    /** Its user lacks a right. */
    DENIED,
    /** Its key was spent on another statement, or on rows that have since gone. */
    KEY_SPENT
  }
}
