package dev.mayfly.sql.script;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads {@code U&'...'}, since Calcite misreads the escapes of six digits. */
final class UnicodeEscapes {
  private UnicodeEscapes() {}

  /** Whether the token that was taken last starts such a text or name. */
  static boolean startAt(Tokens tokens) {
    return tokens.peek(-1).is("U")
        && tokens.peek().is("&")
        && tokens.peek(1).offset() == tokens.peek(-1).offset() + 2
        && tokens.peek(1).text().matches("(?s)['\"].*");
  }

  /** Takes the rest of it, and returns it in plain quotes. */
  static String read(Tokens tokens) {
    Place place = tokens.place();
    tokens.expect("&");
    Tokens.Token quoted = tokens.take();
    StringBuilder written = new StringBuilder(quoted.value());
    while (quoted.isString() && tokens.peek().isString()) {
      written.append(tokens.take().value());
    }
    String mark = tokens.skip("UESCAPE") ? tokens.string("a character") : "\\";
    if (!mark.matches("[^\\p{XDigit}+'\"\\s]")) {
      throw place.error(SqlException.Code.SYNTAX_ERROR, "'" + mark + "' cannot start an escape");
    }
    String plain =
        Pattern.compile(
                "%s(?:(%<s)|(\\p{XDigit}{4}|\\+(?:0\\p{XDigit}|10)\\p{XDigit}{4}))?"
                    .formatted(Pattern.quote(mark)))
            .matcher(written)
            .replaceAll(
                escape -> {
                  if (escape.group().equals(mark)) {
                    throw place.error(
                        SqlException.Code.SYNTAX_ERROR,
                        "An escape needs four hexadecimal digits, or + and six of them up to"
                            + " 10FFFF");
                  }
                  return Matcher.quoteReplacement(
                      escape.group(1) != null
                          ? mark
                          : Character.toString(Integer.parseInt(escape.group(2), 16)));
                });
    return quoted.isString() ? Tokens.quoteText(plain) : Tokens.quoteName(plain);
  }
}
