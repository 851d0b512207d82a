package dev.mayfly.sql.script;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The words and symbols of a file, with a cursor. Calcite reads the query again by itself. */
public final class Tokens {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<space>\\s++|--[^\\r\\n"
              + "]*+)|[0-9]++(?:\\.[0-9]*+)?+(?:[eE][+-]?[0-9]++)?+(?<glued>[\\p{L}_])?"
              + "|[\\p{L}_][\\p{L}\\p{M}\\p{N}_$]*+|//|::|->>?|[$:](?<parameter>[A-Za-z_]\\w*+)|.",
          Pattern.DOTALL);
  private static final Pattern LINE_END = Pattern.compile("\r\n?|\n");

  /**
   * A token as it is written, quotes included. The one at the end of the file is empty.
   *
   * @param parameter whether the file names a parameter here, whose value this is, in quotes
   */
  public record Token(String text, int offset, int end, boolean parameter) {
    public boolean is(String word) {
      return text.equalsIgnoreCase(word);
    }

    public boolean isString() {
      return text.startsWith("'");
    }

    public boolean isName() {
      return text.startsWith("\"") || text.matches("[\\p{L}_].*");
    }

    /** The text without its quotes. */
    public String value() {
      if (!isString() && !text.startsWith("\"")) {
        return text;
      }
      String quote = text.substring(0, 1);
      return text.substring(1, text.length() - 1).replace(quote + quote, quote);
    }
  }

  private final String text;
  private final List<Token> tokens = new ArrayList<>();
  private final Map<String, String> parameters = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private int next;

  public Tokens(String text, Map<String, String> parameters) {
    this.text = text;
    this.parameters.putAll(parameters);
    Matcher matcher = TOKEN.matcher(text);
    for (int at = 0; at < text.length(); ) {
      at = read(matcher, at);
    }
    tokens.add(new Token("", text.stripTrailing().length(), text.length(), false));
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
      } else if (first == ':' && isInStruct(at)) {
        end = at + 1;
      } else if (matcher.group("parameter") != null) {
        tokens.add(new Token(quotedValue(matcher.group("parameter"), at), at, end, true));
        return end;
      }
      // Calcite would read these two as something else: 1 AS _000, and a comment.
      if (matcher.group("glued") != null) {
        throw error(at, "A number runs into a name: '" + matcher.group() + "'");
      } else if (matcher.group().equals("//")) {
        throw error(at, "The operator // is not supported; / of two integers gives an integer");
      } else if (Character.isSpaceChar(first)) {
        throw error(
            at,
            "This is a %s (U+%04X), as text that is copied from a page may have; type a plain space"
                .formatted(Character.getName(first).toLowerCase(Locale.ROOT), (int) first));
      }
    }
    tokens.add(new Token(text.substring(at, end), at, end, false));
    return end;
  }

  /** Whether this is the colon of Hive's {@code struct<name:type>}. */
  private boolean isInStruct(int colon) {
    if (text.startsWith("::", colon) || tokens.isEmpty() || !tokens.getLast().isName()) {
      return false;
    }
    int closed = 0;
    for (int at = tokens.size() - 1; at > 0 && !tokens.get(at).is(";"); at--) {
      closed += tokens.get(at).is(">") ? 1 : tokens.get(at).is("<") ? -1 : 0;
      if (closed < 0) {
        return tokens.get(at - 1).is("STRUCT");
      }
    }
    return false;
  }

  private String quotedValue(String name, int at) {
    String value = parameters.get(name);
    if (value == null) {
      throw error(
          at, "The parameter %s has no value; give it with --param %<s=VALUE".formatted(name));
    }
    return quoteText(value);
  }

  private int closing(String mark, int from, int opening, String what) {
    int at = text.indexOf(mark, from);
    if (at < 0) {
      throw error(opening, "This " + what + " is never closed");
    }
    return at + mark.length();
  }

  public Token peek() {
    return tokens.get(next);
  }

  /** The token that is this far from the next one. It is empty outside the file. */
  public Token peek(int distance) {
    int index = next + distance;
    return index < 0 || index >= tokens.size() ? tokens.getLast() : tokens.get(index);
  }

  /** Takes the next tokens if they are these words or symbols. */
  public boolean skip(String... words) {
    boolean found =
        next + words.length < tokens.size()
            && IntStream.range(0, words.length)
                .allMatch(index -> tokens.get(next + index).is(words[index]));
    next += found ? words.length : 0;
    return found;
  }

  public boolean atEnd() {
    return next == tokens.size() - 1;
  }

  public Token take() {
    return atEnd() ? peek() : tokens.get(next++);
  }

  public void expect(String... words) {
    for (String word : words) {
      if (!skip(word)) {
        throw expected(word);
      }
    }
  }

  /** Takes a text in single quotes. */
  public String string(String what) {
    if (!peek().isString()) {
      throw expected(what + " in single quotes");
    }
    return take().value();
  }

  /** Reads one or more things with commas between them. */
  public <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (skip(","));
    return items;
  }

  /**
   * The distance to the first token that passes a test and is outside all brackets and CASEs, or
   * else to the end of the statement or of the brackets that are open.
   */
  int distanceTo(IntPredicate wanted) {
    Deque<Token> open = new ArrayDeque<>();
    int distance = 0;
    for (; !peek(distance).is("") && !peek(distance).is(";"); distance++) {
      Token token = peek(distance);
      if (token.isName() && peek(distance - 1).is(".")) {
        continue;
      }
      boolean closes = token.is(")") || token.is("]");
      // A field of a row may be called case.
      while (closes && !open.isEmpty() && open.peek().is("CASE")) {
        open.pop();
      }
      if (open.isEmpty() && (closes || wanted.test(distance))) {
        break;
      } else if (closes || (token.is("END") && !open.isEmpty() && open.peek().is("CASE"))) {
        open.pop();
      } else if (token.is("(") || token.is("[") || token.is("CASE")) {
        open.push(token);
      }
    }
    return distance;
  }

  /** The whole file. */
  String text() {
    return text;
  }

  /** The place of the next token. */
  public Place place() {
    int offset = peek().offset();
    return (code, problem) -> error(code, offset, problem);
  }

  /** Refuses what starts at the next token. */
  SqlException unsupported(String what) {
    return place().error(SqlException.Code.NOT_SUPPORTED, what + " is not supported");
  }

  public static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quoteText(String value) {
    return "'" + value.replace("'", "''") + "'";
  }

  public String name(String what) {
    if (!peek().isName()) {
      throw expected(what);
    }
    return take().value();
  }

  public SqlException expected(String what) {
    String found = atEnd() ? "the end of the file" : peek().text();
    return place()
        .error(SqlException.Code.SYNTAX_ERROR, "Expected " + what + " but found " + found);
  }

  public SqlException error(int offset, String message) {
    return error(SqlException.Code.GENERIC_USER_ERROR, offset, message);
  }

  SqlException error(SqlException.Code code, int offset, String message) {
    List<Integer> starts = lineStarts(text.substring(0, offset));
    return new SqlException(code, starts.size(), offset - starts.getLast() + 1, message);
  }

  /** Where each line starts, as Calcite and editors count them. */
  static List<Integer> lineStarts(String text) {
    return Stream.concat(Stream.of(0), LINE_END.matcher(text).results().map(MatchResult::end))
        .toList();
  }
}
