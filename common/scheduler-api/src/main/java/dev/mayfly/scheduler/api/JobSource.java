package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import java.util.Optional;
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
      Pattern.compile("try (\\d{1,9})(?: of (?<key>\\w+) (?<notes>[^\\s:]+))?: (?<recipe>\\S*)\\n");

  private static final Pattern CLOSED = Pattern.compile(CLOCK_KEYS + "(?<key>\\w+) ");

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

  /** Reads a stored source, if it is that of a try of any statement under the key with this tag. */
  public static Optional<KeyTry> tryIn(String stored, String tag) {
    if (!stored.contains(tag)) {
      return Optional.empty();
    }
    Matcher heading = HEADING.matcher(stored);
    return heading.lookingAt() && tag.equals(heading.group("key"))
        ? KeyTry.parse(heading.group("notes"))
        : Optional.empty();
  }

  /** The tag of the key of which a job is a try, if it is one. */
  public static Optional<String> keyTagIn(String submitKey, String stored) {
    return Stream.of(CLOSED.matcher(submitKey), HEADING.matcher(stored))
        .filter(Matcher::lookingAt)
        .findFirst()
        .map(found -> found.group("key"))
        .filter(tag -> tag.matches("\\p{XDigit}{1,16}"));
  }

  /**
   * How the submit keys start that a keyed change closes if it fails with no job. The detail is a
   * {@link KeyTry#text}.
   */
  public static String clockKeyOf(String tag) {
    return CLOCK_KEYS + tag + " ";
  }

  public static String tagOf(CommitKey key) {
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
