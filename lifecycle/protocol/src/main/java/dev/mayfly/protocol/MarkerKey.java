package dev.mayfly.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The key of an empty object by which the log and the bucket vouch for each other: {@code
 * _mayfly/markers/SEQUENCE-CLUSTER-NONCE}, which {@link #toString} spells.
 */
public record MarkerKey(long sequence, String cluster, long nonce) {
  /** What every marker's key starts with. */
  public static final String PREFIX = Layout.ROOT + "markers/";

  private static final Pattern KEY = Pattern.compile(PREFIX + "(\\d{12})-(\\w+)-([0-9a-f]{16})");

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

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s%012d-%s-%016x", PREFIX, sequence, cluster, nonce);
  }
}
