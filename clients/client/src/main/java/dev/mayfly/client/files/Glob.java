package dev.mayfly.client.files;

import dev.mayfly.api.task.BadInputException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * A pattern over keys: {@code *} and {@code ?} within a folder, {@code **} across folders, {@code
 * [0-9]} and <code>{a,b}</code>. One that matches a folder matches everything in it. The JDK's
 * matcher will not do, since it needs each key to be a valid path in this machine's locale.
 *
 * @param prefix what every match starts with
 */
record Glob(String prefix, Pattern pattern) {
  private static final String WILDCARDS = "*?[{";
  private static final int MOST_ALTERNATIVES = 10_000;

  /** Or a set of characters, in which a brace is only a brace. */
  private static final Pattern INNERMOST_BRACES = Pattern.compile("\\[[^]]*]|\\{([^{}]*)}");

  static boolean isGlob(String location) {
    return firstWildcard(location) < location.length();
  }

  static Glob of(String glob) {
    StringBuilder regex = new StringBuilder();
    int braces = 0;
    int at = 0;
    while (at < glob.length()) {
      int length = 1;
      char c = glob.charAt(at);
      if (glob.startsWith("**/", at)) {
        regex.append("(?:.*/)?");
        length = 3;
      } else if (glob.startsWith("**", at)) {
        regex.append(".*");
        length = 2;
      } else if (c == '[' && glob.indexOf(']', at) > at) {
        length = glob.indexOf(']', at) - at + 1;
        String set = glob.substring(at + 1, at + length - 1).replaceAll("[\\\\\\[&]", "\\\\$0");
        regex.append("(?!/)[").append(set.replaceFirst("^!", "^")).append(']');
      } else {
        braces += c == '{' ? 1 : 0;
        regex.append(translate(c, braces > 0));
        braces -= c == '}' && braces > 0 ? 1 : 0;
      }
      at += length;
    }
    regex.append(glob.endsWith("/") ? ".*" : "(?:/.*)?");
    try {
      return new Glob(
          glob.substring(0, firstWildcard(glob)),
          Pattern.compile(regex.toString(), Pattern.DOTALL));
    } catch (PatternSyntaxException e) {
      throw new BadInputException("'" + glob + "' is not a valid glob: " + e.getDescription(), e);
    }
  }

  /** The globs without braces that together match what this one does. */
  static List<String> alternatives(String glob) {
    Matcher group = INNERMOST_BRACES.matcher(glob);
    while (group.find()) {
      if (group.group(1) != null) {
        Set<String> all = new LinkedHashSet<>();
        for (String choice : group.group(1).split(",", -1)) {
          all.addAll(
              alternatives(
                  glob.substring(0, group.start()) + choice + glob.substring(group.end())));
          if (all.size() > MOST_ALTERNATIVES) {
            throw new BadInputException(
                "a glob's braces may spell at most " + MOST_ALTERNATIVES + " locations");
          }
        }
        return List.copyOf(all);
      }
    }
    return List.of(glob);
  }

  boolean matches(String key) {
    return pattern.matcher(key).matches();
  }

  private static String translate(char c, boolean inBraces) {
    return switch (c) {
      case '*' -> "[^/]*";
      case '?' -> "[^/]";
      case '{' -> "(?:";
      case ',' -> inBraces ? "|" : ",";
      case '}' -> inBraces ? ")" : "\\}";
      default -> c < 128 && !Character.isLetterOrDigit(c) ? "\\" + c : String.valueOf(c);
    };
  }

  private static int firstWildcard(String text) {
    int at = 0;
    while (at < text.length() && WILDCARDS.indexOf(text.charAt(at)) < 0) {
      at++;
    }
    return at;
  }
}
