package dev.mayfly.operators.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.mayfly.api.data.Vector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Regular expressions in RE2's syntax, which never back up, so a search takes time in proportion to
 * the text. It keeps the last pattern, so one thread uses it.
 */
final class Regex {
  /** The longest that a pattern may be with its counted repeats written out. */
  private static final int MAX_SIZE = 100_000;

  /** An escape, a class, a count whose last number is the group, or any other character. */
  private static final class Syntax {
    static final Pattern TOKEN =
        Pattern.compile(
            "(?s)\\\\Q.*?(?:\\\\E|$)|\\\\[xpP]\\{[^}]*\\}|\\\\."
                + "|\\[\\^?\\]?(?:\\[:\\^?\\w+:\\]|\\\\.|[^\\]])*\\]"
                + "|\\{(?:\\d+,)?(\\d{1,4}),?\\}|.");
  }

  private @Nullable Pattern last;

  void matches(Vector[] in, int row, Vector out) {
    out.appendLong(matcher(in, row, "").find() ? 1 : 0);
  }

  /** Yields the whole match or a group of it, and empty text if there is none. */
  void extract(Vector[] in, int row, Vector out) {
    Matcher match = matcher(in, row, "");
    int group = group(match, in.length == 3 ? in[2].getLong(row) : 0);
    out.appendString(match.find() ? Objects.requireNonNullElse(match.group(group), "") : "");
  }

  /** The arguments are the text, the pattern, the replacement and perhaps options. */
  void replace(Vector[] in, int row, Vector out) {
    String options = in.length == 4 ? in[3].getString(row) : "";
    String flags = options.replace("g", "");
    if (!flags.replace("i", "").replace("s", "").isEmpty()) {
      throw new ArithmeticException("The options '" + options + "' are not all g, i or s");
    }
    Matcher match = matcher(in, row, flags.isEmpty() ? "" : "(?" + flags + ")");
    String text = in[0].getString(row);
    String replacement = in[2].getString(row);
    StringBuilder result = new StringBuilder();
    int copied = 0;
    int from = 0;
    for (boolean first = true; from <= text.length() && match.find(from); first = false) {
      // An empty match right after another one does not count.
      if (first || match.end() > copied) {
        result.append(text, copied, match.start());
        substitute(match, replacement, result);
        TextFunctions.requireRoom(out, result.length());
        copied = match.end();
      }
      if (!options.contains("g") || match.end() == text.length()) {
        break;
      }
      from = match.end() > match.start() ? match.end() : text.offsetByCodePoints(match.end(), 1);
    }
    out.appendString(result.append(text, copied, text.length()).toString());
  }

  /** Appends a replacement, in which a backslash goes before a group's number or another one. */
  private static void substitute(Matcher match, String replacement, StringBuilder result) {
    int at = 0;
    while (at < replacement.length()) {
      char next = replacement.charAt(at++);
      if (next != '\\') {
        result.append(next);
        continue;
      }
      char escaped = at < replacement.length() ? replacement.charAt(at++) : ' ';
      if (escaped == '\\') {
        result.append(escaped);
      } else if (escaped >= '0' && escaped <= '9') {
        result.append(Objects.requireNonNullElse(match.group(group(match, escaped - '0')), ""));
      } else {
        throw new ArithmeticException(
            "In the replacement '" + replacement + "', \\ must go before a digit or another \\");
      }
    }
  }

  private static int group(Matcher match, long group) {
    if (group < 0 || group > match.groupCount()) {
      throw new ArithmeticException("The pattern '" + match.pattern() + "' has no group " + group);
    }
    return (int) group;
  }

  private Matcher matcher(Vector[] in, int row, String flags) {
    String pattern = flags + in[1].getString(row);
    if (last == null || !last.pattern().equals(pattern)) {
      last = compile(pattern);
    }
    return last.matcher(in[0].getString(row));
  }

  private static Pattern compile(String pattern) {
    try {
      if (pattern.length() > MAX_SIZE || (pattern.contains("{") && isTooLarge(pattern))) {
        throw new ArithmeticException("The pattern '" + pattern + "' is too large");
      }
      return Pattern.compile(pattern);
    } catch (PatternSyntaxException e) {
      throw new ArithmeticException(
          "Bad pattern '%s': %s at '%s'. Patterns use RE2's syntax, which has no look-around,"
                  .formatted(pattern, e.getDescription(), e.getPattern())
              + " back-references or possessive repeats");
    } catch (StackOverflowError e) {
      throw new ArithmeticException("The pattern '" + pattern + "' is nested too deeply");
    }
  }

  /** The library writes counted repeats out, with no limit, so nested ones could fill the heap. */
  private static boolean isTooLarge(String pattern) {
    Deque<Long> groupStarts = new ArrayDeque<>();
    long size = 0;
    long lastSize = 0;
    for (Matcher token = Syntax.TOKEN.matcher(pattern); size <= MAX_SIZE && token.find(); ) {
      if (token.group(1) != null) {
        long repeated = lastSize * Math.max(1, Integer.parseInt(token.group(1)));
        size += repeated - lastSize;
        lastSize = repeated;
      } else if (token.group().equals("(")) {
        groupStarts.push(size);
      } else if (token.group().equals(")") && !groupStarts.isEmpty()) {
        lastSize = size - groupStarts.pop();
      } else {
        size++;
        lastSize = 1;
      }
    }
    return size > MAX_SIZE;
  }
}
