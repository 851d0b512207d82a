package dev.mayfly.scheduler.api.catalog;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * What a send of a keyed change leaves for later sends of its key, whoever makes them.
 *
 * @param key the {@link #tagOf tag} of its key, which the log does not keep once its job has failed
 * @param statement the tag of its statement's hash
 * @param clockMs what it took for the present
 * @param sequence that of the catalog's last commit before it was planned, or zero
 * @param found by the tag of each name that it writes, what that name meant, as {@code ID@VERSION}
 */
public record SendNotes(
    String key, String statement, long clockMs, long sequence, Map<String, String> found) {
  /** In an origin, how the key of each entry of {@link #found} starts. */
  public static final String FOUND = "found ";

  /** In an origin, the key of its {@link #sequence}. */
  public static final String SEQUENCE = "sequence";

  /** In a note, this stands for the id if only a time is known. The time stands for the version. */
  public static final String AS_OF = "as-of";

  /** In {@link #found}, this dates the rows under every name that has no note of its own. */
  public static final String REST = "rest";

  /** In {@link #found}, this has the first send's {@link #sequence}, which dates those names. */
  public static final String PLACE = "place";

  /** Those of a send with this origin. */
  public static SendNotes of(CommitKey key, long clockMs, Map<String, String> origin) {
    Map<String, String> found = new LinkedHashMap<>();
    origin.forEach(
        (name, note) -> {
          if (name.startsWith(FOUND)) {
            found.put(name.substring(FOUND.length()), note);
          }
        });
    long sequence = Long.parseLong(origin.getOrDefault(SEQUENCE, "0"));
    return new SendNotes(
        tagOf(key.key()), tagOf(key.statementHash()), Math.max(0, clockMs), sequence, found);
  }

  /** The note of whatever a name meant at a time. Zero leaves the time to the leader's clock. */
  public static String asOf(long timeMs) {
    return AS_OF + "@" + timeMs;
  }

  /** The same notes, as ones that the leader has known since some time. */
  public SendNotes loggedAt(long timeMs) {
    Map<String, String> dated = new TreeMap<>(found);
    dated.putIfAbsent(REST, asOf(0));
    dated.replaceAll((_, note) -> note.equals(asOf(0)) ? asOf(timeMs) : note);
    if (sequence > 0) {
      dated.putIfAbsent(PLACE, "@" + sequence);
    }
    return new SendNotes(key, statement, clockMs, sequence, dated);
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
}
