package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.CommitStatus;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Why a submit key was closed, so that no job can start under it. The log keeps its {@link #text}
 * as the hash of a cancelled reservation, so that spelling is a format.
 */
public record Closing(Cause cause, String detail) {
  /** The most characters of a detail, which must fit in a request's hash. */
  public static final int MOST_DETAIL = 185;

  public static final Closing NOTHING_TO_DO = new Closing(Cause.NOTHING_TO_DO, "");

  /** What became of the statement. Each says what the detail is. */
  public enum Cause {
    /** It could not be planned or admitted, for this reason. */
    REFUSED,
    /** It would have changed nothing. */
    NOTHING_TO_DO,
    /** This user cancelled it. */
    CANCELLED,
    /** Another send of its key is running it, as this job. */
    JOINED,
    /** Another send of its key has committed it: that job, and then any count of rows. */
    REPEAT
  }

  /** A long reason is cut. */
  public static Closing refused(String why) {
    return new Closing(
        Cause.REFUSED,
        why.length() <= MOST_DETAIL
            ? why
            : why.substring(0, why.offsetByCodePoints(MOST_DETAIL, -1)) + "…");
  }

  public static Closing cancelledBy(String user) {
    return new Closing(Cause.CANCELLED, user);
  }

  public static Closing joining(String job) {
    return new Closing(Cause.JOINED, job);
  }

  /** The job is null if it is no longer known. */
  public static Closing repeating(@Nullable String job, @Nullable Long rows) {
    return new Closing(Cause.REPEAT, job == null ? "" : job + (rows == null ? "" : " " + rows));
  }

  /** Reads a {@link #text}. The hash of a real request gives nothing. */
  public static Optional<Closing> parse(String text) {
    String[] parts = text.split(" ", 2);
    return Stream.of(Cause.values())
        .filter(cause -> cause.name().equals(parts[0]))
        .findFirst()
        .map(cause -> new Closing(cause, parts.length == 1 ? "" : parts[1]));
  }

  public String text() {
    return detail.isEmpty() ? cause.name() : cause + " " + detail;
  }

  /** What its statement has committed, if this makes that a success. */
  public Optional<CommitStatus> success() {
    Matcher commit = Pattern.compile("(\\S+)(?: (\\d{1,18}))?").matcher(detail);
    String job = commit.matches() ? commit.group(1) : null;
    Long rows = job == null || commit.group(2) == null ? null : Long.valueOf(commit.group(2));
    return switch (cause) {
      case NOTHING_TO_DO ->
          Optional.of(new CommitStatus(CommitStatus.Outcome.COMMITTED, null, null, 0));
      case REPEAT -> Optional.of(new CommitStatus(CommitStatus.Outcome.REPEAT, job, rows, 0));
      case REFUSED, CANCELLED, JOINED -> Optional.empty();
    };
  }
}
