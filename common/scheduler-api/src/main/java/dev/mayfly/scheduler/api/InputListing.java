package dev.mayfly.scheduler.api;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies what a plan reads, beside the outputs that its request names.
 *
 * @param names a hash of the files' keys and sizes, and of the versions of the catalog's tables
 * @param etags a hash of the files' ETags. After {@link #EARLIER}, one of the inputs of the earlier
 *     statements of its file may follow
 * @param files how many there are, which only serves messages. Below zero if that is not known
 * @param bytes their total size, likewise
 * @param heads as {@code names}, but of what the tables hold, which upkeep and an accepted loss
 *     leave as it is while they raise their versions. It covers the earlier statements' inputs too.
 *     Null if it reads no table, or if that is not known
 */
public record InputListing(
    String names, String etags, long files, long bytes, @Nullable String heads) {
  /** The level from which the log may hold {@link #textWithHeads}. */
  public static final int LEVEL_OF_HEADS = 7;

  /** The form of each hash. */
  public static final String HASH = "\\w{1,64}";

  public static final String EARLIER = "_";

  /** What 0.4.0 stored after the hashes is passed over. */
  private static final Pattern TEXT =
      Pattern.compile(
          "(" + HASH + ")\\.(" + HASH + ")\\.(?:#(\\d{1,18}),(\\d{1,18})(?:@(" + HASH + "))?|.*)");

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
            counted ? Long.parseLong(parts.group(4)) : -1,
            parts.group(5)));
  }

  /** What the log stores. */
  public String text() {
    return names + "." + etags + ".#" + files + "," + bytes;
  }

  /** Like {@link #text}, but the same after upkeep. */
  public String textByHeads() {
    return (heads == null ? names : heads) + "." + etags;
  }

  public String textWithHeads() {
    return heads != null && heads.matches(HASH) ? text() + "@" + heads : text();
  }

  /** How this differs from an earlier job's listing, if it does. */
  public Optional<String> changeSince(InputListing earlier) {
    String[] now = etags.split(EARLIER, 2);
    String[] then = earlier.etags.split(EARLIER, 2);
    boolean sameHeads = heads != null && heads.equals(earlier.heads);
    boolean sameNames = sameHeads || names.equals(earlier.names);
    if (sameNames && !now[0].equals(then[0])) {
      return Optional.of("an input file has another ETag, so it was changed, put again or copied");
    } else if (sameNames) {
      // A job from before level 6 has no second hash.
      return sameHeads || now.length != then.length || etags.equals(earlier.etags)
          ? Optional.empty()
          : Optional.of(
              "the input of an earlier statement of its file has changed, and only a new key runs"
                  + " that again");
    }
    return Optional.of(
        earlier.files < 0 || (earlier.files == files && earlier.bytes == bytes)
            ? "an input file or a table has been added, removed or changed"
            : "its input files have changed: it read %s with %s bytes, and this try finds %s with %s"
                .formatted(earlier.files, earlier.bytes, files, bytes));
  }
}
