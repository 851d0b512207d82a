package dev.mayfly.scheduler.api.catalog;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a try of a keyed change leaves for later sends of its key, whoever makes them. The log keeps
 * its {@link #text} in the heading of its job's source, or in a closing if it had no job.
 *
 * @param statement the {@link #tagOf tag} of its statement's hash
 * @param clockMs what it took for the present
 * @param sequence that of the catalog's last commit before it was planned, or zero
 * @param found by the tag of each name that it writes, what that name meant
 */
public record KeyTry(String statement, long clockMs, long sequence, Map<String, String> found) {
  /** In an origin, how the key of each entry of {@link #found} starts. */
  public static final String FOUND = "found ";

  /** In an origin, the key of its {@link #sequence}. */
  public static final String SEQUENCE = "sequence";

  /** In a note, this stands for the id if only a time is known. The time stands for the version. */
  public static final String AS_OF = "as-of";

  /** In {@link #found}, this stands for every name that has no note of its own. */
  public static final String REST = "rest";

  private static final Pattern START = Pattern.compile("(\\w+),(\\d{1,15}),(\\d{1,18})");
  private static final Pattern NOTE = Pattern.compile(",(\\w+)=([\\w-]*@\\d{1,18})");

  /** That of a try with this origin. */
  public static KeyTry of(CommitKey key, long clockMs, Map<String, String> origin) {
    Map<String, String> found = new LinkedHashMap<>();
    origin.forEach(
        (name, note) -> {
          if (name.startsWith(FOUND)) {
            found.put(name.substring(FOUND.length()), note);
          }
        });
    long sequence = Long.parseLong(origin.getOrDefault(SEQUENCE, "0"));
    return new KeyTry(tagOf(key.statementHash()), Math.max(0, clockMs), sequence, found);
  }

  /** The note of whatever a name meant at a time. Zero leaves the time to the leader's clock. */
  public static String asOf(long timeMs) {
    return AS_OF + "@" + timeMs;
  }

  /** The same try, as one that the log has known since some time. */
  public KeyTry loggedAt(long timeMs) {
    Map<String, String> dated = new TreeMap<>(found);
    dated.putIfAbsent(REST, asOf(0));
    dated.replaceAll((_, note) -> note.equals(asOf(0)) ? asOf(timeMs) : note);
    return with(dated);
  }

  /** A short word that stands for a name. */
  public static String tagOf(EntryName name) {
    return tagOf(name.schema().length() + " " + name);
  }

  /** The same for any text. */
  public static String tagOf(String text) {
    UUID hash = UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    return Long.toHexString(hash.getMostSignificantBits() ^ hash.getLeastSignificantBits());
  }

  /** Its notes, divided so that the {@link #text} of each part has room for all of its own. */
  public List<KeyTry> inParts(int mostCharacters) {
    List<KeyTry> parts = new ArrayList<>();
    Map<String, String> part = new LinkedHashMap<>();
    for (Map.Entry<String, String> note : new TreeMap<>(found).entrySet()) {
      part.put(note.getKey(), note.getValue());
      if (part.size() > 1 && with(part).text("", Integer.MAX_VALUE).length() > mostCharacters) {
        part.remove(note.getKey());
        parts.add(with(part));
        part = new LinkedHashMap<>(Map.of(note.getKey(), note.getValue()));
      }
    }
    parts.add(with(part));
    return parts;
  }

  private KeyTry with(Map<String, String> notes) {
    return new KeyTry(statement, clockMs, sequence, notes);
  }

  /** Whether both may be {@link #inParts parts} of one try, and so saw the same catalog. */
  public boolean sawTheSameAs(KeyTry other) {
    return clockMs == other.clockMs && sequence == other.sequence;
  }

  /** One word, with as many notes as fit, and one for the {@link #REST} if some do not. */
  public String text(int mostCharacters) {
    String whole = text("", Integer.MAX_VALUE);
    return whole.length() <= mostCharacters
        ? whole
        : text("," + REST + "=" + asOf(0), mostCharacters);
  }

  private String text(String first, int mostCharacters) {
    StringBuilder text = new StringBuilder(statement + "," + clockMs + "," + sequence + first);
    found.forEach(
        (name, note) -> {
          String more = "," + name + "=" + note;
          if (text.length() + more.length() <= mostCharacters) {
            text.append(more);
          }
        });
    return text.toString();
  }

  /** Reads a {@link #text}, which any user may have made up. */
  public static Optional<KeyTry> parse(String text) {
    Matcher start = START.matcher(text);
    if (!start.lookingAt()) {
      return Optional.empty();
    }
    Map<String, String> found = new TreeMap<>();
    NOTE.matcher(text).results().forEach(note -> found.put(note.group(1), note.group(2)));
    return Optional.of(
        new KeyTry(
            start.group(1), Long.parseLong(start.group(2)), Long.parseLong(start.group(3)), found));
  }
}
