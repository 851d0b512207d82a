package dev.mayfly.formats.json;

import static dev.mayfly.formats.json.JsonSyntax.pastSpaces;

import dev.mayfly.formats.text.TextWindow;
import dev.mayfly.formats.value.Words;

/**
 * Finds where records end: at a line break, or between two objects that have none between them.
 *
 * <p>The second is a closing brace, an opening one, a quote, and then the start of a key. That can
 * be told without knowing what came before. Were the braces inside a string, the quote would end
 * it, and only a comma, a colon or a closing bracket could follow. So every task agrees on the
 * breaks, wherever it starts and however damaged the text is.
 */
final class ObjectBreaks {
  private ObjectBreaks() {}

  /**
   * Returns the end of the record from an index on: its line break, or the byte after its closing
   * brace. That is the window's limit if more bytes must tell.
   */
  static int end(TextWindow window, int from) {
    byte[] bytes = window.bytes();
    int index = from;
    while (true) {
      long word = Words.at(bytes, index);
      long braces = (word ^ (Words.ONES * '}')) - Words.ONES;
      long found = (braces | (word - Words.ONES * ('\r' + 1))) & ~word & Words.HIGH_BITS;
      index += Long.numberOfTrailingZeros(found) >>> 3;
      if (found == 0) {
        continue;
      }
      byte b = bytes[index++];
      if (b == '\n' || b == '\r') {
        return index - 1;
      } else if (b == '}' && startsObject(bytes, index)) {
        return index;
      }
    }
  }

  /** Returns where the next record starts, given an {@link #end}, or -1 if more bytes must tell. */
  static int next(TextWindow window, int end) {
    byte b = window.bytes()[end];
    return b == '\n' || b == '\r' ? window.afterLineBreak(end) : end;
  }

  private static boolean startsObject(byte[] bytes, int from) {
    int brace = pastSpaces(bytes, from);
    if (bytes[brace] != '{') {
      return false;
    }
    int quote = pastSpaces(bytes, brace + 1);
    return bytes[quote] == '"' && ",:}]\r\n".indexOf(bytes[pastSpaces(bytes, quote + 1)]) < 0;
  }
}
