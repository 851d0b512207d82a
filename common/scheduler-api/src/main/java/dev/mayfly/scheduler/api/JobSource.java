package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
      Pattern.compile("try (\\d{1,9})(?: of (\\w+) (?<notes>[^\\s:]+))?: (?<recipe>\\S*)\\n");

  /** That of a statement which 0.5.0 detached. It stays in the text, where that release looks. */
  private static final Pattern DETACHED = Pattern.compile("detached: \\{.*?\"tries\":(\\d{1,9})");

  /** How the stored source starts if its client makes another try after a conflict. */
  public static String heading(int tryNumber, String recipe) {
    return "try " + tryNumber + ": " + recipe + "\n";
  }

  /**
   * The same for a keyed change, whose key the log does not keep once its job has failed.
   *
   * @param notes a {@link KeyTry#text}
   */
  public static String heading(int tryNumber, CommitKey key, String notes, String recipe) {
    return "try " + tryNumber + " of " + tagOf(key) + " " + notes + ": " + recipe + "\n";
  }

  /** Reads a stored source, if it is that of a try of any statement under a key. */
  public static Function<String, Optional<KeyTry>> tryOf(CommitKey key) {
    String tag = tagOf(key);
    return stored -> {
      Matcher heading = HEADING.matcher(stored);
      return stored.contains(tag) && heading.lookingAt() && tag.equals(heading.group(2))
          ? KeyTry.parse(heading.group("notes"))
          : Optional.empty();
    };
  }

  /**
   * How the submit keys start that a keyed change closes if it fails with no job. The detail is a
   * {@link KeyTry#text}.
   */
  public static String clockKeyOf(CommitKey key) {
    return CLOCK_KEYS + tagOf(key) + " ";
  }

  private static String tagOf(CommitKey key) {
    return KeyTry.tagOf(key.key());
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
