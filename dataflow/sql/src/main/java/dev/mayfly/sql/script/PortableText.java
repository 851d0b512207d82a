package dev.mayfly.sql.script;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Respells a query in Trino's dialect so that Mayfly 0.5 gives it the same columns. That release
 * keeps the capitals of a row's fields, and the columns of USING in {@code t.*}.
 */
final class PortableText {
  private final Tokens tokens;
  private final StringBuilder text = new StringBuilder();
  private int copied;

  private PortableText(Tokens tokens) {
    this.tokens = tokens;
  }

  /** Takes the columns of each {@code t.*} that is to be spelled out, by its offset. */
  static String of(Tokens query, Map<Integer, List<String>> stars) {
    PortableText portable = new PortableText(query);
    portable.copy(stars, false);
    return portable.text.append(query.text().substring(portable.copied)).toString();
  }

  /** Takes the tokens up to a closing parenthesis or the end. */
  private void copy(Map<Integer, List<String>> stars, boolean inRow) {
    while (!tokens.atEnd()) {
      String previous = tokens.peek(-1).text();
      Tokens.Token token = tokens.take();
      List<String> columns = stars.get(token.offset());
      if (token.is(")")) {
        return;
      } else if (token.is("(")) {
        copy(stars, previous.equalsIgnoreCase("ROW"));
      } else if (columns != null) {
        spellOut(token, columns);
      } else if (inRow && previous.matches("[(,]") && isBare(token) && isBare(tokens.peek())) {
        replace(token, token, token.text().toLowerCase(Locale.ROOT));
      }
    }
  }

  private static boolean isBare(Tokens.Token token) {
    return token.isName() && token.text().equals(token.value());
  }

  private void spellOut(Tokens.Token first, List<String> columns) {
    StringBuilder table = new StringBuilder(first.text());
    while (!tokens.atEnd() && !tokens.peek().is("*")) {
      table.append(tokens.take().text());
    }
    replace(
        first,
        tokens.take(),
        columns.stream().map(name -> table + Tokens.quoteName(name)).collect(joining(", ")));
  }

  private void replace(Tokens.Token first, Tokens.Token last, String spelling) {
    text.append(tokens.text(), copied, first.offset()).append(spelling);
    copied = last.end();
  }
}
