package dev.mayfly.sql.script;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Spells single tokens for Calcite, where that depends on tokens before them. It sees each token of
 * one query just after that is taken.
 */
public final class Respellings {
  /** The table of a SELECT that has no FROM. */
  public static final String NO_TABLE = "no FROM clause";

  /**
   * A function that returns its argument, which Calcite then cannot merge with what is around it.
   */
  public static final String AS_WRITTEN = "as written";

  private static final Pattern CLAUSE =
      Pattern.compile("(?i)from|where|group|having|union|except|intersect|order|select");
  private static final Pattern QUERY = Pattern.compile("(?i)select|values|with|table");
  private static final Pattern ZERO_DOUBLE = Pattern.compile("[0.]+[eE].*");
  private static final String OPEN_AS_WRITTEN = Tokens.quoteName(AS_WRITTEN) + "(";

  private final Tokens tokens;

  /** The spellings of tokens that are yet to come, by their offsets. */
  private final Map<Integer, String> inBoth = new HashMap<>();

  private final Map<Integer, String> inTrino = new HashMap<>();

  Respellings(Tokens tokens) {
    this.tokens = tokens;
  }

  /** The last token in the default dialect, if this changes its usual spelling. */
  String inDefault(String usual) {
    Tokens.Token token = tokens.peek(-1);
    if (token.is("SELECT") && !tokens.peek(-2).is(".")) {
      addMissingFrom();
    } else if (token.is("VALUES") && startsRows()) {
      unquoteRows();
      return token.text();
    } else if (token.is("(")
        && (tokens.peek(-2).is("map_agg") || tokens.peek(-2).is("multimap_agg"))) {
      moveOrderOut();
    } else if (token.is("(") && !inBoth.containsKey(token.offset())) {
      unwrapTable();
    }
    return inBoth.getOrDefault(token.offset(), usual);
  }

  /** The same in Trino's dialect, given that in the default one. */
  String inTrino(String usual) {
    Tokens.Token token = tokens.peek(-1);
    if (token.is("VALUES") && !tokens.peek(-2).is(".")) {
      return token.text();
    } else if (token.is("IN")
        && tokens.peek().is("(")
        && tokens.peek(1).is("(")
        && closing(0) == closing(1) + 1) {
      // A subquery in further parentheses is one value.
      keepAsWritten(1, closing(1));
    } else if ((token.is("-") || token.is("+")) && !inTrino.containsKey(token.offset())) {
      keepSignApart(token);
    }
    return inTrino.getOrDefault(token.offset(), usual);
  }

  /**
   * Calcite makes every sign a part of its number. Trino does so only with a minus right before it.
   */
  private void keepSignApart(Tokens.Token sign) {
    int first = 0;
    while (tokens.peek(first).is("(")) {
      first++;
    }
    int last = tokens.peek(first).is("-") ? first + 1 : first;
    int digits = last;
    last += tokens.peek(last).is(".") ? 1 : 0;
    String number = tokens.peek(last).text();
    if (ZERO_DOUBLE.matcher(number).matches()) {
      if (digits == first) {
        keepAsWritten(first, last);
      }
    } else if (!number.isEmpty()
        && Character.isDigit(number.charAt(0))
        && (digits > 0 || (sign.is("+") && !endsValue(tokens.peek(-2))))) {
      keepAsWritten(first, last);
    }
  }

  private static boolean endsValue(Tokens.Token token) {
    return !token.text().matches("(?i)by|[-+,(]");
  }

  private void keepAsWritten(int first, int last) {
    inTrino.put(tokens.peek(first).offset(), OPEN_AS_WRITTEN + tokens.peek(first).text());
    Tokens.Token end = tokens.peek(last);
    inTrino.put(end.offset(), inTrino.getOrDefault(end.offset(), end.text()) + ")");
  }

  /** Calcite's grammar has no other clause without FROM. */
  private void addMissingFrom() {
    Tokens.Token clause = tokens.peek(tokens.distanceTo(this::startsClause));
    if (clause.is("WHERE") || clause.is("GROUP") || clause.is("HAVING")) {
      inBoth.put(clause.offset(), " FROM " + Tokens.quoteName(NO_TABLE) + " " + clause.text());
    }
  }

  /**
   * Calcite's grammar has no parentheses around a table's name. A column's name may lose them too,
   * as after IS DISTINCT FROM, where they mean nothing.
   */
  private void unwrapTable() {
    int opened = 1;
    while (tokens.peek(opened - 1).is("(")) {
      opened++;
    }
    int end = opened - 1;
    if (!tokens.peek(end).isName() || QUERY.matcher(tokens.peek(end).text()).matches()) {
      return;
    }
    for (end++; tokens.peek(end).is(".") && tokens.peek(end + 1).isName(); ) {
      end += 2;
    }
    int last = end + opened - 1;
    if (closing(-1) == last
        && IntStream.range(end, last).allMatch(at -> tokens.peek(at).is(")"))
        && startsTable()) {
      for (int level = 0; level < opened; level++) {
        inBoth.put(tokens.peek(level - 1).offset(), " ");
        inBoth.put(tokens.peek(end + level).offset(), " ");
      }
    }
  }

  /** Whether the last token follows FROM, JOIN, or a comma of a FROM clause. */
  private boolean startsTable() {
    int at = -2;
    if (tokens.peek(at).is(",")) {
      for (int depth = 0;
          !tokens.peek(at).is("") && depth <= 0;
          depth += depthChange(tokens.peek(--at))) {
        if (depth == 0 && CLAUSE.matcher(tokens.peek(at).text()).matches()) {
          break;
        }
      }
    }
    return tokens.peek(at).is("FROM") || tokens.peek(at).is("JOIN");
  }

  /** Calcite's grammar has an order among the arguments of only a few aggregates. */
  private void moveOrderOut() {
    int distance =
        tokens.distanceTo(at -> tokens.peek(at).is("ORDER") && tokens.peek(at + 1).is("BY"));
    Tokens.Token order = tokens.peek(distance);
    if (order.is("ORDER")) {
      inBoth.put(order.offset(), ") WITHIN GROUP (" + order.text());
    }
  }

  private boolean startsClause(int distance) {
    Tokens.Token word = tokens.peek(distance);
    return CLAUSE.matcher(word.text()).matches()
        && !tokens.peek(distance - 1).is("DISTINCT")
        && (!word.is("GROUP") || tokens.peek(distance + 1).is("BY"));
  }

  /** Whether VALUES cannot be the name of a column here, as it can in the default dialect. */
  private boolean startsRows() {
    Tokens.Token before = tokens.peek(-2);
    if (before.is("") || before.is(";") || followsInsert()) {
      return true;
    }
    return !before.is(".")
        && (tokens.peek().text().matches("(?i)\\(|null|true|false")
            || (tokens.peek().text().matches("(?i)row|array|map|cast|date|timestamp")
                && tokens.peek(1).text().matches("(?s)[(\\['].*")));
  }

  private boolean followsInsert() {
    int at = -2;
    if (tokens.peek(at).is(")")) {
      do {
        at--;
      } while (tokens.peek(at).isName() || tokens.peek(at).is(","));
      at--;
    }
    while (tokens.peek(at - 1).is(".")) {
      at -= 2;
    }
    return tokens.peek(at - 1).is("INTO");
  }

  /** Elsewhere ROW is quoted, and so is a function. Trino's dialect spreads that later. */
  private void unquoteRows() {
    for (int at = 0; at == 0 || tokens.peek(at - 1).is(","); at = closing(at) + 2) {
      if (tokens.peek(at).is("ROW")) {
        inTrino.put(tokens.peek(at).offset(), Tokens.quoteName("ROW"));
        inBoth.put(tokens.peek(at++).offset(), "ROW");
      }
    }
  }

  /** The distance of the parenthesis that closes this one, or its own if it is no parenthesis. */
  private int closing(int opening) {
    int at = opening;
    for (int depth = depthChange(tokens.peek(at)); depth > 0 && !tokens.peek(at).is(""); ) {
      depth += depthChange(tokens.peek(++at));
    }
    return at;
  }

  static int depthChange(Tokens.Token token) {
    return token.is("(") ? 1 : token.is(")") ? -1 : 0;
  }
}
