package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.CommitKey;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job's client has said of it.
 *
 * @param text its query, or its class and arguments, for people to read. It may be empty
 * @param cut whether that was too long to keep whole
 * @param recipe what another client needs for the statement's next try. It may be empty
 */
public record JobSource(String text, boolean cut, String recipe) {
  /** How each {@link #clockKeyOf} starts. */
  public static final String CLOCK_KEYS = "the clock of ";

  /** The first line of a stored source. No SQL starts so. */
  private static final Pattern HEADING =
      Pattern.compile(
          "try (\\d{1,9})(?: of (\\w+)(?: at (?<clock>\\d{1,15}))?)?: (?<recipe>\\S*)\\n");

  /** That of a statement which 0.5.0 detached. It stays in the text, where that release looks. */
  private static final Pattern DETACHED = Pattern.compile("detached: \\{.*?\"tries\":(\\d{1,9})");

  /**
   * How the stored source starts if its client makes another try after a conflict.
   *
   * @param key the change's, which the log does not keep once its job has failed
   * @param clockMs what that change took for the present
   */
  public static String heading(
      int tryNumber, @Nullable CommitKey key, long clockMs, String recipe) {
    return "try "
        + tryNumber
        + (key == null ? "" : " of " + tagOf(key) + " at " + Math.max(0, clockMs))
        + ": "
        + recipe
        + "\n";
  }

  /** Tests whether a stored source is that of a try of a keyed change. */
  public static Predicate<String> isTryOf(CommitKey key) {
    String tag = tagOf(key);
    return stored -> {
      Matcher heading = HEADING.matcher(stored);
      return stored.contains(tag) && heading.lookingAt() && tag.equals(heading.group(2));
    };
  }

  /** What such a try took for the present, in milliseconds. */
  public static Optional<Long> clockIn(String stored) {
    Matcher heading = HEADING.matcher(stored);
    return Optional.ofNullable(heading.lookingAt() ? heading.group("clock") : null)
        .map(Long::valueOf);
  }

  /** The submit key that a keyed change closes if it fails with no job. The detail is its clock. */
  public static String clockKeyOf(CommitKey key) {
    return CLOCK_KEYS + tagOf(key);
  }

  private static String tagOf(CommitKey key) {
    byte[] both = (key.statementHash() + " " + key.key()).getBytes(StandardCharsets.UTF_8);
    return UUID.nameUUIDFromBytes(both).toString().replace("-", "");
  }

  /** Parts a stored source from its heading. */
  public static JobSource of(String stored, boolean cut) {
    Matcher heading = HEADING.matcher(stored);
    return heading.lookingAt()
        ? new JobSource(stored.substring(heading.end()), cut, heading.group("recipe"))
        : new JobSource(stored, cut, "");
  }

  /** Which try of its statement a stored source says that its job is. */
  public static Optional<Integer> tryNumberIn(String stored) {
    return Stream.of(HEADING.matcher(stored), DETACHED.matcher(stored))
        .filter(Matcher::lookingAt)
        .findFirst()
        .map(heading -> Integer.valueOf(heading.group(1)));
  }
}
