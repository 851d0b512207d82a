package dev.mayfly.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The key {@code PATH/manifest-VERSION-JOB.json}, which {@link #toString} spells. The version has
 * ten digits, so keys sort by version.
 *
 * @param path a normalised output path
 */
public record ManifestKey(String path, long version, String job) {
  private static final long MAX_VERSION = 9_999_999_999L;
  private static final Pattern AFTER_PREFIX =
      Pattern.compile("(?!0{10})(\\d{10})-([\\w-]+)\\.json");

  public ManifestKey {
    if (version < 1 || version > MAX_VERSION) {
      throw new IllegalArgumentException(
          "a manifest's version is from 1 to " + MAX_VERSION + ", not " + version);
    }
  }

  /** Reads a key, if it names a manifest of any path. */
  public static Optional<ManifestKey> parse(String key) {
    return parse(key.substring(0, Math.max(0, key.lastIndexOf('/'))), key);
  }

  /** Reads a key, if it names a manifest of exactly this path. */
  public static Optional<ManifestKey> parse(String path, String key) {
    String prefix = prefix(path);
    if (!key.startsWith(prefix)) {
      return Optional.empty();
    }
    Matcher rest = AFTER_PREFIX.matcher(key.substring(prefix.length()));
    return rest.matches()
        ? Optional.of(new ManifestKey(path, Long.parseLong(rest.group(1)), rest.group(2)))
        : Optional.empty();
  }

  /** What every manifest key of a path starts with. */
  public static String prefix(String path) {
    return path + "/manifest-";
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s%010d-%s.json", prefix(path), version, job);
  }
}
