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
    if (kind.equals("TIMESTAMP") && !tokens.skip("TIMESTAMP")) {
      tokens.skip("DATE");
    }
    if (!tokens.peek().text().matches("(?s)['0-9].*") || tokens.peek(1).text().matches("[-+]")) {
      throw tokens.unsupported("FOR " + kind + " AS OF anything but a constant");
    }
    return "FOR " + kind + " AS OF " + tokens.take().value();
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
