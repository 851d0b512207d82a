package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.catalog.SendNotes;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How a cluster below level 7 logs a {@link StatementTry}: as the first line of its job's source,
 * or as the closing of a submit key if the send had no job. Any user may have made such a text up.
 */
public final class TryHeading {
  /** How the submit keys of such closings start. */
  public static final String CLOSINGS = "the clock of ";

  /** How much of a source its heading may take. */
  private static final int ROOM = 6 << 10;

  /** No SQL starts so. */
  private static final Pattern HEADING =
      Pattern.compile(
          "try (\\d{1,9})(?: of (?<key>\\p{XDigit}{1,16}) (?<notes>[^\\s:]+))?:"
              + " (?<recipe>\\S*)\\n");

  /** That of a statement which 0.5.0 detached. It stays in the text, where that release looks. */
  private static final Pattern DETACHED = Pattern.compile("detached: \\{.*?\"tries\":(\\d{1,9})");

  private static final Pattern CLOSED = Pattern.compile(CLOSINGS + "(\\p{XDigit}{1,16}) ");
  private static final Pattern START = Pattern.compile("(\\w+),(\\d{1,15}),(\\d{1,18})");
  private static final Pattern NOTE = Pattern.compile(",(\\w+)=([\\w-]*@\\d{1,18})");

  private TryHeading() {}

  /** It has as many notes as fit, and then the recipe if that does. */
  public static String of(StatementTry made) {
    SendNotes send = made.send();
    String notes = send == null ? "" : text(send, ROOM);
    String recipe = Base64.getEncoder().encodeToString(made.recipe());
    return "try "
        + made.number()
        + (send == null ? "" : " of " + send.key() + " " + notes)
        + ": "
        + (notes.length() + recipe.length() <= ROOM ? recipe : "")
        + "\n";
  }

  /** The request that logs the notes of a send which had no job. */
  public static CloseRequest closing(SendNotes send, long nowMs) {
    // A key is closed once, so other notes take another.
    String key =
        CLOSINGS + send.key() + " " + SendNotes.tagOf(new TreeMap<>(send.found()).toString());
    return new CloseRequest(key, nowMs, Closing.refused(text(send, Closing.MOST_DETAIL)));
  }

  private static String text(SendNotes send, int mostCharacters) {
    var text = new StringBuilder(send.statement() + "," + send.clockMs() + "," + send.sequence());
    send.found()
        .forEach(
            (name, note) -> {
              String more = "," + name + "=" + note;
              if (text.length() + more.length() <= mostCharacters) {
                text.append(more);
              }
            });
    return text.toString();
  }

  /** Which try of its statement a stored source says that its job is. */
  public static Optional<Integer> numberIn(String source) {
    return Stream.of(HEADING.matcher(source), DETACHED.matcher(source))
        .filter(Matcher::lookingAt)
        .findFirst()
        .map(heading -> Integer.valueOf(heading.group(1)));
  }

  /** The notes in a stored source. */
  public static Optional<SendNotes> notesIn(String source) {
    Matcher heading = HEADING.matcher(source);
    return heading.lookingAt() && heading.group("key") != null
        ? parse(heading.group("key"), heading.group("notes"))
        : Optional.empty();
  }

  /** The notes in the closing of a submit key. */
  public static Optional<SendNotes> notesIn(String submitKey, Closing closing) {
    Matcher closed = CLOSED.matcher(submitKey);
    return closed.lookingAt() ? parse(closed.group(1), closing.detail()) : Optional.empty();
  }

  private static Optional<SendNotes> parse(String key, String text) {
    Matcher start = START.matcher(text);
    if (!start.lookingAt()) {
      return Optional.empty();
    }
    Map<String, String> found = new TreeMap<>();
    NOTE.matcher(text).results().forEach(note -> found.put(note.group(1), note.group(2)));
    return Optional.of(
        new SendNotes(
            key,
            start.group(1),
            Long.parseLong(start.group(2)),
            Long.parseLong(start.group(3)),
            found));
  }

  /** Parts a stored source from its heading. */
  public static JobSource apart(String source, boolean cut) {
    Matcher heading = HEADING.matcher(source);
    return heading.lookingAt()
        ? new JobSource(source.substring(heading.end()), cut, heading.group("recipe"))
        : new JobSource(source, cut, "");
  }
}
