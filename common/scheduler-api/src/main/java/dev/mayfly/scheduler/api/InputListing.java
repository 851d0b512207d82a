package dev.mayfly.scheduler.api;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies what a plan reads, beside the outputs that its request names.
 *
 * @param names a hash of the files' keys and sizes, and of the versions of the catalog's tables
 * @param etags a hash of the files' ETags
 * @param files how many there are, which only serves messages. Below zero if that is not known
 * @param bytes their total size, likewise
 */
public record InputListing(String names, String etags, long files, long bytes) {
  /** The form of each hash. */
  public static final String HASH = "\\w{1,64}";

  /** What 0.4.0 stored after the hashes is passed over. */
  private static final Pattern TEXT =
      Pattern.compile("(" + HASH + ")\\.(" + HASH + ")\\.(?:#(\\d{1,18}),(\\d{1,18})|.*)");

  /** Reads a {@link #text}. */
  public static Optional<InputListing> parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    boolean counted = parts.group(3) != null;
    return Optional.of(
        new InputListing(
            parts.group(1),
            parts.group(2),
            counted ? Long.parseLong(parts.group(3)) : -1,
            counted ? Long.parseLong(parts.group(4)) : -1));
  }

  /** What the log stores. */
  public String text() {
    return names + "." + etags + ".#" + files + "," + bytes;
  }

  /** How this differs from an earlier job's listing, if it does. */
  public Optional<String> changeSince(InputListing earlier) {
    if (names.equals(earlier.names)) {
      return etags.equals(earlier.etags)
          ? Optional.empty()
          : Optional.of("an input file has another ETag, so it was changed, put again or copied");
    }
    return Optional.of(
        earlier.files < 0 || (earlier.files == files && earlier.bytes == bytes)
            ? "an input file or a table has been added, removed or changed"
            : "its input files have changed: it read %s with %s bytes, and this try finds %s with %s"
                .formatted(earlier.files, earlier.bytes, files, bytes));
  }
}
