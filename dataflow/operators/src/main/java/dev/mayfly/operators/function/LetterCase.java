package dev.mayfly.operators.function;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import dev.mayfly.operators.expression.ScalarFunction;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** Changes the case of letters. A vector that is all ASCII is changed a word at a time. */
final class LetterCase implements ScalarFunction {
  private static final int LETTERS = 26;

  private final char firstChanged;
  private final ScalarFunction ofAnyText;

  private LetterCase(char firstChanged, UnaryOperator<String> change) {
    this.firstChanged = firstChanged;
    this.ofAnyText =
        ScalarFunction.strict(
            (in, row, out) -> out.appendString(change.apply(in[0].getString(row))));
  }

  static LetterCase lower() {
    return new LetterCase('A', text -> text.toLowerCase(Locale.ROOT));
  }

  static LetterCase upper() {
    return new LetterCase('a', text -> text.toUpperCase(Locale.ROOT));
  }

  static LetterCase eachLower() {
    return ofEach('A', Character::toLowerCase);
  }

  static LetterCase eachUpper() {
    return ofEach('a', Character::toUpperCase);
  }

  /** Folds each code point by itself, so that a pattern's wildcards change nothing beside them. */
  static LetterCase folded() {
    return ofEach('A', each -> Character.toLowerCase(Character.toUpperCase(each)));
  }

  private static LetterCase ofEach(char firstChanged, IntUnaryOperator change) {
    return new LetterCase(
        firstChanged,
        text -> {
          StringBuilder changed = new StringBuilder(text.length());
          text.codePoints().map(change).forEach(changed::appendCodePoint);
          return changed.toString();
        });
  }

  @Override
  public void apply(Vector[] arguments, int rows, Vector result) {
    byte[] in = arguments[0].bytes();
    int end = arguments[0].offsets()[rows];
    if (CodePoints.count(in, 0, end) < end) {
      ofAnyText.apply(arguments, rows, result);
      return;
    }
    result.appendRange(arguments[0], 0, rows);
    byte[] out = result.bytes();
    // Each sum sets a byte's high bit if the byte is at least that character.
    long first = Words.ONES * (0x80 - firstChanged);
    long pastLast = Words.ONES * (0x80 - firstChanged - LETTERS);
    for (int at = 0; at < end; at += Long.BYTES) {
      long word = Words.at(in, at);
      long letters = (word + first) & ~(word + pastLast) & Words.HIGH_BITS;
      Words.put(out, at, word ^ (letters >>> 2));
    }
  }
}
