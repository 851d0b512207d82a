package dev.mayfly.client.files;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ObjectInfo;
import java.util.function.Predicate;

/**
 * One reading of a location: which keys it matches, and which of those are data.
 *
 * @param spelled what every match starts with. The user typed it, so nothing in it is hidden.
 */
record Location(String spelled, Predicate<String> matches) {
  /** The key of that name, or the contents of the folder. */
  static Location literal(String name) {
    String folder = name.endsWith("/") ? name : name + "/";
    return new Location(name, key -> key.equals(name) || key.startsWith(folder));
  }

  static Location glob(String text) {
    Glob glob = Glob.of(text);
    return new Location(glob.prefix(), glob::matches);
  }

  /** The keys that a location matches in either reading. */
  static Predicate<String> mayCover(String text) {
    Predicate<String> literally = literal(text).matches();
    try {
      return literally.or(glob(text).matches());
    } catch (BadInputException onlyAName) {
      return literally;
    }
  }

  /** Whether a file with this key would be part of the table. */
  boolean takes(String key) {
    return matches.test(key) && !HiddenNames.isHidden(key, spelled.length());
  }

  /** Whether it matches a file that is hidden, but is no marker and may be meant as data. */
  boolean doubts(ObjectInfo file) {
    return matches.test(file.key())
        && !takes(file.key())
        && file.size() > 0
        && HiddenNames.mayHoldRows(file.key(), spelled.length())
        && ManifestKey.parse(file.key()).isEmpty();
  }
}
