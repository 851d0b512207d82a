package dev.mayfly.operators.function;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import dev.mayfly.operators.expression.ScalarFunction;
import org.jspecify.annotations.Nullable;

/** Matches LIKE patterns in place. It backs up only to the last {@code %}, so it never explodes. */
final class Like {
  private Like() {}

  /** The arguments are the texts and the patterns. */
  static void applyToAll(Vector[] in, int rows, Vector out) {
    LiteralLike literal = LiteralLike.of(in[1], rows);
    if (literal == null) {
      ScalarFunction.strict(Like::apply).apply(in, rows, out);
      return;
    }
    out.resize(rows);
    literal.match(in[0], rows, out.longs());
    ScalarFunction.propagateNulls(in, rows, out);
  }

  /** The arguments are the text, the pattern, and perhaps an escape character. */
  static void apply(Vector[] in, int row, Vector out) {
    boolean escapes = in.length == 3 && CodePoints.size(in[2], row) > 0;
    if (escapes
        && CodePoints.next(in[2].bytes(), CodePoints.start(in[2], row))
            != CodePoints.end(in[2], row)) {
      throw new ArithmeticException("An ESCAPE is one character: '" + in[2].getString(row) + "'");
    }
    out.appendLong(matches(in[0], in[1], escapes ? in[2] : null, row) ? 1 : 0);
  }

  private static boolean matches(Vector texts, Vector patterns, @Nullable Vector escape, int row) {
    byte[] text = texts.bytes();
    byte[] pattern = patterns.bytes();
    int textEnd = CodePoints.end(texts, row);
    int patternEnd = CodePoints.end(patterns, row);
    int at = CodePoints.start(texts, row);
    int place = CodePoints.start(patterns, row);
    int retryAt = -1;
    int retryPlace = -1;
    while (place < patternEnd || at < textEnd) {
      if (place < patternEnd) {
        boolean literal =
            escape != null && CodePoints.startsWith(pattern, place, patternEnd, escape, row);
        place = literal ? CodePoints.next(pattern, place) : place;
        if (place == patternEnd) {
          throw new ArithmeticException(
              "The pattern '" + patterns.getString(row) + "' ends with its ESCAPE character");
        }
        byte wanted = pattern[place++];
        if (wanted == '%' && !literal) {
          retryAt = at;
          retryPlace = place;
          if (place == patternEnd) {
            return true;
          }
          continue;
        }
        boolean any = wanted == '_' && !literal;
        if (at < textEnd && (any || text[at] == wanted)) {
          at = any ? CodePoints.next(text, at) : at + 1;
          continue;
        }
      }
      if (retryAt < 0 || retryAt == textEnd) {
        return false;
      }
      retryAt = CodePoints.next(text, retryAt);
      if (escape == null && pattern[retryPlace] != '_') {
        retryAt = Words.indexOf(text, retryAt, textEnd, pattern[retryPlace]);
      }
      at = retryAt;
      place = retryPlace;
    }
    return true;
  }
}
