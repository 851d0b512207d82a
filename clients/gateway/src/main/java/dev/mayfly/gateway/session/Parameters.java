package dev.mayfly.gateway.session;

import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.sql.script.Tokens.Token;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Puts values in the places of a statement's question marks. Both are read as tokens, so a value
 * can't end a quote or start a comment, and a question mark inside either is left alone.
 */
final class Parameters {
  /** The words of a constant, apart from a type's name before a quote or after {@code AS}. */
  private static final Pattern CONSTANT_WORD =
      Pattern.compile(
          "(?i)NULL|TRUE|FALSE|ARRAY|MAP|ROW|CAST|NAN|INFINITY|YEAR|MONTH|DAY|HOUR|MINUTE|SECOND|TO");

  private static final Pattern BEFORE_COUNT = Pattern.compile("(?i)LIMIT|OFFSET|FIRST|NEXT");
  private static final Pattern COUNT =
      Pattern.compile("(?i)\\(CAST\\('(\\d+)' AS \\w*INT\\w*\\)\\)");

  /** Drivers write these as {@code BIGINT '1'}, which Trino takes for a cast. */
  private static final Pattern CAST_FROM_TEXT =
      Pattern.compile("(?i)(BIG|SMALL|TINY)INT|INTEGER|DOUBLE|REAL|BOOLEAN");

  private static final Pattern NUMBER = Pattern.compile("[ (+-]*+[\\d.][\\d.eE+-]*+[ )]*+");

  /** JDBC gives a null the bare name of its type. */
  private static final Map<String, String> NULLS_WITHOUT_SIZE =
      Map.of(
          "CAST(NULL AS DECIMAL)", "CAST(NULL AS DECIMAL(38,0))",
          "CAST(NULL AS CHAR)", "CAST(NULL AS VARCHAR)");

  /** What a question mark stands for. */
  private enum Use {
    COUNT,
    KEY,
    OPERAND
  }

  private Parameters() {}

  /** Reads the values after {@code USING}, if that comes next. */
  static List<String> read(Tokens tokens) {
    return tokens.skip("USING") ? tokens.list(() -> constant(tokens)) : List.of();
  }

  private static String constant(Tokens tokens) {
    Token first = tokens.peek();
    var value = new StringBuilder();
    int depth = 0;
    int typeDepth = Integer.MAX_VALUE;
    while (depth > 0 || !(tokens.atEnd() || tokens.peek().is(",") || tokens.peek().is(";"))) {
      Token token = tokens.peek();
      depth += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
      typeDepth =
          token.is("AS") && depth > 0 ? depth : depth < typeDepth ? Integer.MAX_VALUE : typeDepth;
      if (tokens.atEnd() || depth < 0 || token.is("?") || token.is(";")) {
        throw tokens.expected("a value");
      } else if (token.isName()
          && depth < typeDepth
          && (token.is("SELECT") || !tokens.peek(1).isString())
          && !CONSTANT_WORD.matcher(token.text()).matches()) {
        throw ErrorName.EXPRESSION_NOT_CONSTANT.because(
            "A parameter must be a literal, unlike " + token.text());
      }
      // Comments are left out.
      value.append(value.isEmpty() || tokens.peek(-1).end() == token.offset() ? "" : " ");
      tokens.take();
      boolean typed = tokens.peek().isString() && CAST_FROM_TEXT.matcher(token.text()).matches();
      value.append(
          typed ? "CAST(" + tokens.take().text() + " AS " + token.text() + ")" : token.text());
    }
    if (tokens.peek().equals(first)) {
      throw tokens.expected("a value");
    }
    String text = value.toString();
    return tokens.peek(-1).equals(first)
        ? text
        : "(" + NULLS_WITHOUT_SIZE.getOrDefault(text.toUpperCase(Locale.ROOT), text) + ")";
  }

  static int count(String statement) {
    int count = 0;
    for (var tokens = new Tokens(statement, Map.of()); !tokens.atEnd(); ) {
      count += tokens.take().is("?") ? 1 : 0;
    }
    return count;
  }

  static String bind(String statement, List<String> values) {
    if (count(statement) != values.size()) {
      throw ErrorName.INVALID_PARAMETER_USAGE.because(
          "Incorrect number of parameters: expected %s but found %s"
              .formatted(count(statement), values.size()));
    }
    var remaining = values.iterator();
    return replace(statement, use -> spell(remaining.next(), use));
  }

  /** The statement with values that serve to find its columns. */
  static String bindUnknown(String statement) {
    return replace(statement, use -> use == Use.OPERAND ? "NULL" : spell("1", use));
  }

  private static String replace(String statement, Function<Use, String> nextValue) {
    BitSet keys = KeyPlaces.in(statement);
    var bound = new StringBuilder();
    int copied = 0;
    for (var tokens = new Tokens(statement, Map.of()); !tokens.atEnd(); tokens.take()) {
      if (tokens.peek().is("?")) {
        bound.append(statement, copied, tokens.peek().offset()).append(' ');
        boolean isCount = BEFORE_COUNT.matcher(tokens.peek(-1).text()).matches();
        Use use = isCount ? Use.COUNT : keys.get(tokens.peek().offset()) ? Use.KEY : Use.OPERAND;
        bound.append(nextValue.apply(use)).append(' ');
        copied = tokens.peek().end();
      }
    }
    return bound.append(statement, copied, statement.length()).toString();
  }

  /** Spent keys keep the hash of this spelling, so it changes only where it would be misread. */
  private static String spell(String value, Use use) {
    return switch (use) {
      case COUNT -> asCount(value);
      case KEY -> NUMBER.matcher(value).matches() ? "CAST(" + value + " AS DOUBLE)" : value;
      case OPERAND -> value;
    };
  }

  /** A count of rows is written in digits, and JDBC sends each number with its type. */
  private static String asCount(String value) {
    Matcher typed = COUNT.matcher(value);
    return typed.matches() ? typed.group(1) : value;
  }
}
