package dev.mayfly.client.input;

import dev.mayfly.api.task.BadInputException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;

/**
 * A pattern over keys: {@code *} and {@code ?} within a folder, {@code **} across folders, and
 * {@code [0-9]}. One that matches a folder matches everything in it. Braces are spelled out first,
 * by {@link #alternatives}. The JDK's matcher will not do, since it needs each key to be a valid
 * path in this machine's locale.
 *
 * @param prefix what every match starts with
 */
record Glob(String prefix, Pattern pattern) {
  private static final String WILDCARDS = "*?[{";
  private static final int MOST_ALTERNATIVES = 10_000;

  static boolean isGlob(String location) {
    return firstWildcard(location) < location.length();
  }

  static Glob of(String glob) {
    StringBuilder regex = new StringBuilder();
    int at = 0;
    while (at < glob.length()) {
      int length = 1;
      char c = glob.charAt(at);
      if (glob.startsWith("**/", at) && (at == 0 || glob.charAt(at - 1) == '/')) {
        regex.append("(?:.*/)?");
        length = 3;
      } else if (glob.startsWith("**", at)) {
        regex.append(".*");
        length = 2;
      } else if (c == '[' && glob.indexOf(']', at) > at) {
        length = glob.indexOf(']', at) - at + 1;
        String set = glob.substring(at + 1, at + length - 1).replaceAll("[\\\\\\[&]", "\\\\$0");
        regex.append("(?!/)[").append(set.replaceFirst("^!", "^")).append(']');
      } else if (c == '{') {
        throw new BadInputException("'" + glob + "' is not a valid glob: a brace is not closed");
      } else {
        regex.append(translate(c));
      }
      at += length;
    }
    regex.append(glob.endsWith("/") ? ".*" : "(?:/.*)?");
    try {
      return new Glob(prefixOf(glob), Pattern.compile(regex.toString(), Pattern.DOTALL));
    } catch (PatternSyntaxException e) {
      throw new BadInputException("'" + glob + "' is not a valid glob: " + e.getDescription(), e);
    }
  }

  /** The locations without braces that this one spells. */
  static List<String> alternatives(String glob) {
    Set<String> all = Set.of(glob);
    while (true) {
      Set<String> next = new LinkedHashSet<>();
      for (String each : all) {
        next.addAll(openFirstBraces(each));
        if (next.size() > MOST_ALTERNATIVES) {
          throw new BadInputException(
              "a glob's braces may spell at most " + MOST_ALTERNATIVES + " locations");
        }
      }
      if (next.equals(all)) {
        return next.stream().map(name -> name.replaceFirst("^/+", "")).toList();
      }
      all = next;
    }
  }

  /** In a set of characters, a brace or a comma is only that. */
  private static List<String> openFirstBraces(String glob) {
    List<Integer> bounds = new ArrayList<>();
    int depth = 0;
    for (int at = 0; at < glob.length(); at++) {
      char c = glob.charAt(at);
      if (c == '[') {
        at = Math.max(at, glob.indexOf(']', at));
      } else if ((c == '{' && ++depth == 1) || (c == ',' && depth == 1)) {
        bounds.add(at);
      } else if (c == '}' && depth > 0 && --depth == 0) {
        bounds.add(at);
        String before = glob.substring(0, bounds.getFirst());
        String after = glob.substring(at + 1);
        return IntStream.range(1, bounds.size())
            .mapToObj(i -> before + glob.substring(bounds.get(i - 1) + 1, bounds.get(i)) + after)
            .toList();
      }
    }
    return List.of(glob);
  }

  /** Whether it could match a key that starts so. */
  @SuppressWarnings("JdkObsolete") // Nothing else says that more input could have matched.
  boolean reaches(String start) {
    Matcher matcher = pattern.matcher(start);
    return matcher.matches() || matcher.hitEnd();
  }

  boolean matches(String key) {
    return pattern.matcher(key).matches();
  }

  private static String translate(char c) {
    return switch (c) {
      case '*' -> "[^/]*";
      case '?' -> "[^/]";
      default -> c < 128 && !Character.isLetterOrDigit(c) ? "\\" + c : String.valueOf(c);
    };
  }

  /** What every match starts with, in each of its alternatives. */
  static String prefixOf(String glob) {
    return glob.substring(0, firstWildcard(glob));
  }

  private static int firstWildcard(String text) {
    int at = 0;
    while (at < text.length() && WILDCARDS.indexOf(text.charAt(at)) < 0) {
      at++;
    }
    return at;
  }
}
