package dev.mayfly.sql.script;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The words and symbols of a file, with a cursor. Calcite reads the query again by itself. */
final class Tokens {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<space>\\s++|--[^\\n"
              + "]*+)|[0-9]++(?:\\.[0-9]*+)?+(?:[eE][+-]?[0-9]++)?+(?<glued>[\\p{L}_])?"
              + "|[\\p{L}_][\\p{L}\\p{M}\\p{N}_$]*+|//|::|.",
          Pattern.DOTALL);

  /** A token as it is written, quotes included. The one at the end of the file is empty. */
  record Token(String text, int offset) {
    boolean is(String word) {
      return text.equalsIgnoreCase(word);
    }

    boolean isString() {
      return text.startsWith("'");
    }

    boolean isName() {
      return text.startsWith("\"") || text.matches("[\\p{L}_].*");
    }

    /** The text without its quotes. */
    String value() {
      if (!isString() && !text.startsWith("\"")) {
        return text;
      }
      String quote = text.substring(0, 1);
      return text.substring(1, text.length() - 1).replace(quote + quote, quote);
    }
  }

  private final String text;
  private final List<Token> tokens = new ArrayList<>();
  private int next;

  Tokens(String text) {
    this.text = text;
    Matcher matcher = TOKEN.matcher(text);
    for (int at = 0; at < text.length(); ) {
      at = read(matcher, at);
    }
    tokens.add(new Token("", text.stripTrailing().length()));
  }

  /** Reads what starts at a place, and returns its end. */
  private int read(Matcher matcher, int at) {
    char first = text.charAt(at);
    int end;
    if (text.startsWith("/*", at)) {
      return closing("*/", at + 2, at, "comment");
    } else if (first == '\'' || first == '"') {
      end = at;
      while (end < text.length() && text.charAt(end) == first) {
        end = closing(String.valueOf(first), end + 1, at, "quote");
      }
    } else {
      matcher.find(at);
      end = matcher.end();
      if (matcher.group("space") != null) {
        return end;
      }
      // Calcite would read these two as something else: 1 AS _000, and a comment.
      if (matcher.group("glued") != null) {
        throw error(at, "A number runs into a name: '" + matcher.group() + "'");
      } else if (matcher.group().equals("//")) {
        throw error(at, "The operator // is not supported; / of two integers gives an integer");
      }
    }
    tokens.add(new Token(text.substring(at, end), at));
    return end;
  }

  private int closing(String mark, int from, int opening, String what) {
    int at = text.indexOf(mark, from);
    if (at < 0) {
      throw error(opening, "This " + what + " is never closed");
    }
    return at + mark.length();
  }

  Token peek() {
    return tokens.get(next);
  }

  boolean atEnd() {
    return next == tokens.size() - 1;
  }

  Token take() {
    return atEnd() ? peek() : tokens.get(next++);
  }

  /** Takes the next token if it is this word or symbol. */
  boolean skip(String word) {
    boolean found = peek().is(word);
    next += found ? 1 : 0;
    return found;
  }

  void expect(String word) {
    if (!skip(word)) {
      throw expected(word);
    }
  }

  String name(String what) {
    if (!peek().isName()) {
      throw expected(what);
    }
    return take().value();
  }

  SqlException expected(String what) {
    String found = atEnd() ? "the end of the file" : peek().text();
    return error(peek().offset(), "Expected " + what + " but found " + found);
  }

  SqlException error(int offset, String message) {
    int line = 1 + (int) text.chars().limit(offset).filter(each -> each == '\n').count();
    return new SqlException(line, offset - text.lastIndexOf('\n', offset - 1), message);
  }
}
