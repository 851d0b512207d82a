package dev.mayfly.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The key {@code PATH/manifest-VERSION-JOB.json}, which {@link #toString} spells. The version has
 * ten digits, so keys sort by version.
 *
 * @param path a normalised output path
 * @param job its id, after {@code removed-} for a tombstone, so that a listing tells the two apart
 */
public record ManifestKey(String path, long version, String job) {
  public static final long MAX_VERSION = 9_999_999_999L;
  private static final String REMOVED = "removed-";

  /** A job that changes the catalog writes no manifest, and one in its name could prune a table. */
  private static final String NAME = "/manifest-";

  private static final Pattern AFTER_PREFIX =
      Pattern.compile("(?!0{10})(\\d{10})-(?!" + Layout.CATALOG_JOB + ")([\\w-]+)\\.json");

  public ManifestKey {
    if (version < 1 || version > MAX_VERSION) {
      throw new IllegalArgumentException(
          "a manifest's version is from 1 to " + MAX_VERSION + ", not " + version);
    }
  }

  /** The version that says that a job has removed the output, with every version before it. */
  public static ManifestKey tombstone(String path, long version, String job) {
    return new ManifestKey(path, version, REMOVED + job);
  }

  public boolean isTombstone() {
    return job.startsWith(REMOVED);
  }

  /** Whether a job wrote this manifest or tombstone. */
  public boolean isBy(String id) {
    return job.equals(id) || writer().equals(id);
  }

  /** Whether its files lie in a job's folder, which a job shares with those that resume it. */
  public boolean hasFolderOf(String id) {
    return Layout.founderOf(writer()).equals(Layout.founderOf(id));
  }

  /** The id of the job that wrote it. */
  public String writer() {
    return isTombstone() ? job.substring(REMOVED.length()) : job;
  }

  /** Leaves out of a listing the tombstones, and the manifests that they have ended. */
  public static <T> List<T> withoutRemoved(List<T> listed, Function<T, String> keyOf) {
    Map<String, Long> removedUpTo = new HashMap<>();
    listed.stream()
        .flatMap(each -> parse(keyOf.apply(each)).stream())
        .filter(ManifestKey::isTombstone)
        .forEach(key -> removedUpTo.merge(key.path, key.version, Math::max));
    return listed.stream()
        .filter(
            each ->
                parse(keyOf.apply(each))
                    .filter(key -> key.version <= removedUpTo.getOrDefault(key.path, 0L))
                    .isEmpty())
        .toList();
  }

  /** The paths that lie inside none of the others. An output hides those inside it from tables. */
  public static List<String> outermost(Set<String> paths) {
    return paths.stream()
        .filter(
            path ->
                IntStream.range(0, path.length())
                    .filter(at -> path.charAt(at) == '/')
                    .noneMatch(slash -> paths.contains(path.substring(0, slash))))
        .toList();
  }

  /** Reads a key, if it names a manifest of any path. */
  public static Optional<ManifestKey> parse(String key) {
    int slash = key.lastIndexOf('/');
    return key.startsWith(NAME, slash) ? parse(key.substring(0, slash), key) : Optional.empty();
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
    return path + NAME;
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s%010d-%s.json", prefix(path), version, job);
  }
}
