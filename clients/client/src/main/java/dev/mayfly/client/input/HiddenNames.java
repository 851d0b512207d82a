package dev.mayfly.client.input;

import dev.mayfly.protocol.OutputSites;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells what tools leave beside a table from rows whose name happens to start with an underscore.
 */
final class HiddenNames {
  private static final Pattern MARKER =
      Pattern.compile(
          """
          (?ix) _\\$folder\\$$ | (?<![^/]) (
            \\.[^/]*/ | \\._ | __MACOSX/
            | _+(success|(common_)?metadata|manifest|schema|tmp|temp)([./]|$) | _+logs?/
            | _+(readme(\\.(txt|log))?|done|ready)$
            | _+(committed|started|success|metadata|manifest|schema)[^./]*$
            | _+(temporary|tmp|temp|(impala_insert_)?staging|checkpoints?|symlink_format_manifest)
              (?![a-z])[^/]*/
          )\
          """);

  /** A format's extension, or a number after an underscore, as in {@code _2027-01-04}. */
  private static final Pattern LIKE_DATA =
      Pattern.compile(
          "(?i)\\.(csv|tsv|tab|jsonl?|ndjson|parquet|gz|gzip|zst|zstd)$|(?<![^/])_[^/]*\\d(?!.*\\.crc$)");

  /** Hadoop writes a file under this name, and renames it once it is whole. */
  private static final String COPYING = "._COPYING_";

  private HiddenNames() {}

  /** Whether some name in a key is hidden, from an index on. */
  static boolean isHidden(String key, int from) {
    // A pattern's search costs a microsecond for each of thousands of keys, and these tests far
    // less.
    boolean mayMatch =
        key.startsWith("_")
            || key.startsWith(".")
            || key.contains("/_")
            || key.contains("/.")
            || key.contains("_$");
    return (mayMatch && OutputSites.HIDDEN.matcher(key).find(from))
        || (from < key.length() && key.endsWith(COPYING));
  }

  /** What follows the last dot of a file's name, in lower case. It is empty if there is no dot. */
  static String ending(String key) {
    int dot = key.lastIndexOf('.');
    return dot > key.lastIndexOf('/') ? key.substring(dot).toLowerCase(Locale.ROOT) : "";
  }

  /**
   * Whether a hidden key could be meant as part of a table.
   *
   * @param endings those of the table's other files, since with a format any name may be data
   */
  static boolean mayHoldRows(String key, int from, Set<String> endings) {
    return !key.endsWith(COPYING)
        && !MARKER.matcher(key).find(from)
        && (LIKE_DATA.matcher(key).find(from) || endings.contains(ending(key)));
  }
}
