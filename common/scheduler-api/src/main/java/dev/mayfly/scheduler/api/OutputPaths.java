package dev.mayfly.scheduler.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** The one spelling of an output path that the log, clients and readers use. */
public final class OutputPaths {
  private static final int MAX_LENGTH = 200;
  private static final Pattern URL = Pattern.compile("\\s*[A-Za-z][A-Za-z0-9+.-]*://");

  private OutputPaths() {}

  /**
   * Drops leading, trailing and repeated slashes.
   *
   * @throws IllegalArgumentException if the path cannot hold an output
   */
  public static String normalise(String path) {
    if (URL.matcher(path).lookingAt()) {
      throw new IllegalArgumentException(
          "the output path '%s' is a URL; results go to the cluster's own bucket, so give a path in it, such as reports/daily"
              .formatted(path));
    }
    List<String> parts =
        Arrays.stream(path.split("/", -1)).filter(part -> !part.isEmpty()).toList();
    String normal = String.join("/", parts);
    if (parts.isEmpty() || normal.length() > MAX_LENGTH) {
      throw new IllegalArgumentException("an output path needs 1 to " + MAX_LENGTH + " characters");
    }
    if (parts.contains(".")
        || parts.contains("..")
        || normal.chars().anyMatch(Character::isISOControl)
        || !UTF_8.newEncoder().canEncode(normal)) {
      throw new IllegalArgumentException(
          "the output path '"
              + path
              + "' has a '.' or '..' part, or a control or broken character");
    }
    if (parts.getFirst().equals("_mayfly")) {
      throw new IllegalArgumentException(
          "_mayfly/ is the engine's own folder; choose another path");
    }
    return normal;
  }
}
