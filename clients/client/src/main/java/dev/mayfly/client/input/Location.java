package dev.mayfly.client.input;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ObjectInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One reading of a location without braces: which keys it matches, and which of those are data.
 *
 * @param spelled what every match starts with. The user typed it, so nothing in it is hidden.
 * @param reaches whether it could match a key in a folder, which is given with its last slash
 */
public record Location(String spelled, Predicate<String> matches, Predicate<String> reaches) {
  /** The key of that name, or the contents of the folder. */
  public static Location literal(String name) {
    String folder = name.endsWith("/") ? name : name + "/";
    return new Location(
        name,
        key -> key.equals(name) || key.startsWith(folder),
        other -> other.startsWith(folder) || folder.startsWith(other));
  }

  static Location glob(String text) {
    Glob glob = Glob.of(text);
    return new Location(glob.prefix(), glob::matches, glob::reaches);
  }

  /**
   * The keys that decide what a location, with any braces, holds in either reading: those that it
   * matches, and the markers and logs that say which of those count.
   */
  static Predicate<String> mayCover(String text) {
    List<Location> readings = new ArrayList<>(List.of(literal(text)));
    List<Location> globs = new ArrayList<>();
    try {
      for (String name : Glob.alternatives(text)) {
        readings.add(literal(name));
        if (Glob.isGlob(name)) {
          globs.add(glob(name));
        }
      }
    } catch (BadInputException onlyAName) {
      // It can be read only as it is spelled.
    }
    readings.addAll(globs);
    return key ->
        readings.stream().anyMatch(reading -> reading.matches.test(key))
            || CommitMarkers.folderJudgedBy(key)
                .filter(folder -> globs.stream().anyMatch(glob -> glob.mayMatchIn(folder)))
                .isPresent()
            || ManagedTables.tableLoggedBy(key)
                .filter(root -> readings.stream().anyMatch(reading -> reading.reaches.test(root)))
                .isPresent();
  }

  /** What each reading of each name in a location matches. */
  static List<Pattern> patternsOf(String text) {
    List<Pattern> patterns = new ArrayList<>(List.of(literalPattern(text)));
    try {
      for (String name : Glob.alternatives(text)) {
        patterns.add(literalPattern(name));
        globPattern(name).ifPresent(patterns::add);
      }
    } catch (BadInputException onlyAName) {
      // It can be read only as it is spelled.
    }
    return patterns;
  }

  private static Optional<Pattern> globPattern(String name) {
    try {
      return Optional.of(name).filter(Glob::isGlob).map(glob -> Glob.of(glob).pattern());
    } catch (BadInputException onlyAName) {
      return Optional.empty();
    }
  }

  private static Pattern literalPattern(String name) {
    return Pattern.compile(
        Pattern.quote(name) + (name.endsWith("/") ? ".*" : "(?:/.*)?"), Pattern.DOTALL);
  }

  /** Whether it could match a file that lies directly in a folder. */
  private boolean mayMatchIn(String folder) {
    return reaches.test(folder) && spelled.indexOf('/', folder.length()) < 0;
  }

  /**
   * Whether this key would be a member of the table. No tool leaves manifests as litter, so an
   * output counts whatever its name, unless it is a result that is only there to be printed.
   */
  public boolean takes(String key) {
    return shows(key)
        || (matches.test(key)
            && ManifestKey.parse(key).isPresent()
            && (!key.startsWith(Layout.PRINTED) || spelled.startsWith(Layout.PRINTED)));
  }

  /** Whether it matches a key in which no name is hidden. */
  boolean shows(String key) {
    return matches.test(key) && !HiddenNames.isHidden(key, spelled.length());
  }

  /** Those of its matches that are hidden, but are no markers and may be meant as data. */
  List<ObjectInfo> doubtful(List<ObjectInfo> matched) {
    Set<String> endings =
        matched.stream()
            .map(ObjectInfo::key)
            .filter(this::shows)
            .map(HiddenNames::ending)
            .collect(Collectors.toSet());
    return matched.stream()
        .filter(
            file ->
                !takes(file.key())
                    && file.size() > 0
                    && HiddenNames.mayHoldRows(file.key(), spelled.length(), endings)
                    && ManifestKey.parse(file.key()).isEmpty())
        .toList();
  }
}
