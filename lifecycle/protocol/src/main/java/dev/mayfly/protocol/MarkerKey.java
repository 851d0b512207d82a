package dev.mayfly.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The key of a small object by which the log and the bucket vouch for each other: {@code
 * _mayfly/markers/SEQUENCE-WRITER-NONCE}, which {@link #toString} spells.
 *
 * @param writer the cluster's id, and its level after an underscore, as {@link #writerOf} gives
 */
public record MarkerKey(long sequence, String writer, long nonce) {
  /** What every marker's key starts with. */
  public static final String PREFIX = Layout.ROOT + "markers/";

  private static final String SPARE = ".spare";

  private static final Pattern KEY = Pattern.compile(PREFIX + "(\\d{12})-(\\w+)-([0-9a-f]{16})");

  /** Markers up to this level do not state it. */
  private static final int LAST_UNSTATED_LEVEL = 5;

  /**
   * A release that knows no levels in markers takes a later one for another cluster's, and stops.
   */
  public static String writerOf(String cluster, int level) {
    return level > LAST_UNSTATED_LEVEL ? cluster + "_" + level : cluster;
  }

  /** A marker that no log intends, and that so stops every cluster on its bucket. */
  public static MarkerKey fence(long sequence, String cluster, long nonce) {
    return new MarkerKey(sequence, cluster, nonce | Long.MIN_VALUE);
  }

  /** The key of a second object with the bytes of a marker that holds commits. */
  public String spare() {
    return this + SPARE;
  }

  /** Reads the key of a marker, or of its spare. */
  public static Optional<MarkerKey> parseEither(String key) {
    return parse(key.endsWith(SPARE) ? key.substring(0, key.length() - SPARE.length()) : key);
  }

  public boolean isFence() {
    return nonce < 0;
  }

  /** Reads a key, if it is a marker's. */
  public static Optional<MarkerKey> parse(String key) {
    Matcher parts = KEY.matcher(key);
    return parts.matches()
        ? Optional.of(
            new MarkerKey(
                Long.parseLong(parts.group(1)),
                parts.group(2),
                Long.parseUnsignedLong(parts.group(3), 16)))
        : Optional.empty();
  }

  public String cluster() {
    return writer.replaceFirst("_\\d{1,6}$", "");
  }

  /** The level that its cluster had reached, or zero if it states none. */
  public int level() {
    String suffix = writer.substring(cluster().length());
    return suffix.isEmpty() ? 0 : Integer.parseInt(suffix.substring(1));
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s%012d-%s-%016x", PREFIX, sequence, writer, nonce);
  }
}
