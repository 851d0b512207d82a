package dev.mayfly.operators.function;

import dev.mayfly.api.data.Vector;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Regular expressions in Java's syntax. It keeps the last pattern, so one thread uses it. */
final class Regex {
  private @Nullable Matcher last;

  void matches(Vector[] in, int row, Vector out) {
    out.appendLong(find(in, row) == null ? 0 : 1);
  }

  /** Yields the whole match or a group of it, and empty text if there is none. */
  void extract(Vector[] in, int row, Vector out) {
    Matcher match = find(in, row);
    long group = in.length == 3 ? in[2].getLong(row) : 0;
    if (match != null && (group < 0 || group > match.groupCount())) {
      throw new ArithmeticException("The pattern '" + match.pattern() + "' has no group " + group);
    }
    out.appendString(match == null ? "" : Objects.requireNonNullElse(match.group((int) group), ""));
  }

  private @Nullable Matcher find(Vector[] in, int row) {
    String pattern = in[1].getString(row);
    try {
      if (last == null || !last.pattern().pattern().equals(pattern)) {
        last = Pattern.compile(pattern, Pattern.UNIX_LINES | Pattern.UNICODE_CASE).matcher("");
      }
      return last.reset(in[0].getString(row)).find() ? last : null;
    } catch (PatternSyntaxException e) {
      throw new ArithmeticException("Bad pattern '" + pattern + "': " + e.getDescription());
    } catch (StackOverflowError e) {
      throw new ArithmeticException("The pattern '" + pattern + "' repeats a group too often");
    }
  }
}
