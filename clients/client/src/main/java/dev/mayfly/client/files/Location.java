package dev.mayfly.client.files;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * One reading of a location: which keys it matches, and which of those are data.
 *
 * @param spelled what every match starts with. The user typed it, so nothing in it is hidden.
 */
record Location(String spelled, Predicate<String> matches) {
  /** A name that starts with {@code .} or {@code _}, but not a partition such as {@code _day=3}. */
  private static final Pattern HIDDEN =
      Pattern.compile("(?<![^/])(\\.|_(?![^/]*=))|_\\$folder\\$$");

  /** The key of that name, or the contents of the folder. */
  static Location literal(String name) {
    String folder = name.endsWith("/") ? name : name + "/";
    return new Location(name, key -> key.equals(name) || key.startsWith(folder));
  }

  static Location glob(String text) {
    Glob glob = Glob.of(text);
    return new Location(glob.prefix(), glob::matches);
  }

  /** Whether a file with this key would be part of the table. */
  boolean takes(String key) {
    return matches.test(key) && !HIDDEN.matcher(key).find(spelled.length());
  }
}
