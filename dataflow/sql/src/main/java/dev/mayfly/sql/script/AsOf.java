package dev.mayfly.sql.script;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code FOR VERSION AS OF} or {@code FOR TIMESTAMP AS OF}. Calcite's grammar lacks them, so each
 * passes through it as one more part of the table's name.
 *
 * @param value a snapshot's id, or milliseconds since 1970
 */
public record AsOf(boolean isVersion, long value) {
  private static final Pattern PART =
      Pattern.compile("FOR (VERSION|TIMESTAMP) AS OF (.*)", Pattern.DOTALL);
  private static final Pattern TIME =
      Pattern.compile("([0-9]{4}-[0-9]{2}-[0-9]{2})(?:[ T]([0-9][0-9:.]*))? *(\\S+)?");

  /** Reads what follows a FOR, and returns the part of a name that stands for it. */
  static String read(Tokens tokens) {
    String kind = tokens.take().text().toUpperCase(Locale.ROOT);
    tokens.expect("AS", "OF");
    return "FOR " + kind + " AS OF " + constant(tokens, kind);
  }

  /** Takes a constant as it is written, or as a parameter is bound. */
  private static String constant(Tokens tokens, String kind) {
    String types =
        kind.equals("VERSION") ? "(?i)(BIG|SMALL|TINY)?INT|INTEGER|DECIMAL" : "(?i)TIMESTAMP|DATE";
    boolean casts = kind.equals("VERSION") && tokens.skip("CAST", "(");
    String value;
    if (casts || tokens.skip("(")) {
      value = constant(tokens, kind);
      requireConstant(
          !casts || (tokens.skip("AS") && tokens.take().text().matches(types)), tokens, kind);
      tokens.expect(")");
    } else {
      if (tokens.peek().text().matches(types)) {
        tokens.take();
      }
      requireConstant(tokens.peek().text().matches("(?s)['0-9].*"), tokens, kind);
      value = tokens.take().value();
    }
    requireConstant(!tokens.peek().text().matches("[-+]"), tokens, kind);
    return value;
  }

  private static void requireConstant(boolean holds, Tokens tokens, String kind) {
    if (!holds) {
      throw tokens.unsupported("FOR " + kind + " AS OF anything but a constant");
    }
  }

  /** What a part of a name stands for, or null if it is just a name. */
  static @Nullable AsOf ofPart(String part, ZoneId zone, Place place) {
    Matcher clause = PART.matcher(part);
    if (!clause.matches()) {
      return null;
    }
    boolean isVersion = clause.group(1).equals("VERSION");
    String value = clause.group(2).strip();
    try {
      return new AsOf(isVersion, isVersion ? Long.parseLong(value) : milliseconds(value, zone));
    } catch (NumberFormatException | DateTimeException e) {
      throw place.error(
          SqlException.Code.TYPE_MISMATCH,
          "'" + value + "' is not " + (isVersion ? "a snapshot's id" : "a timestamp"));
    }
  }

  private static long milliseconds(String text, ZoneId zone) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      throw new DateTimeException(text);
    }
    return LocalDate.parse(time.group(1))
        .atTime(time.group(2) == null ? LocalTime.MIDNIGHT : LocalTime.parse(time.group(2)))
        .atZone(time.group(3) == null ? zone : ZoneId.of(time.group(3)))
        .toInstant()
        .toEpochMilli();
  }
}
