package dev.mayfly.formats.value;

import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableOptions;
import java.time.DateTimeException;
import java.time.LocalTime;
import java.util.Base64;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the types that have one spelling: VARBINARY in Base64, UUID, TIME and INTERVAL. */
final class PlainParser extends ValueParser {
  private static final Pattern ID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private static final Pattern INTERVAL = Pattern.compile("(-?)(\\d{1,8}) (.*)");

  private final boolean round;

  PlainParser(Column column, TableOptions options) {
    super(column);
    this.round = options.roundExcessDigits();
  }

  /** No bytes are a value, and not a null. */
  @Override
  public boolean appendUsual(byte[] bytes, int from, int to, Vector vector) {
    boolean empty = from == to && column.type().equals(Type.VARBINARY);
    if (empty) {
      vector.appendEmpty(1);
    }
    return empty;
  }

  @Override
  void appendOther(String text, Vector vector) {
    switch (column.type().kind()) {
      case VARBINARY -> vector.appendBytes(binary(text));
      case UUID -> vector.append(id(text));
      case INTERVAL -> vector.appendLong(interval(text));
      default -> vector.appendLong(Times.micros(0, time(text).toNanoOfDay(), column, round));
    }
  }

  private byte[] binary(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw unreadable(
          text, "is not Base64. Declare the column VARCHAR, and use from_hex or to_utf8.");
    }
  }

  private UUID id(String text) {
    if (!ID.matcher(text).matches()) {
      throw unreadable(text, "is not a UUID of 32 digits and four hyphens.");
    }
    return UUID.fromString(text);
  }

  private long interval(String text) {
    Matcher parts = INTERVAL.matcher(text);
    if (!parts.matches()) {
      throw unreadable(text, "is not an interval written as days and HH:mm:ss.");
    }
    long micros =
        Long.parseLong(parts.group(2)) * Times.MICROS_PER_DAY
            + Times.micros(0, time(parts.group(3)).toNanoOfDay(), column, round);
    return parts.group(1).isEmpty() ? micros : -micros;
  }

  private LocalTime time(String text) {
    try {
      return LocalTime.parse(text.indexOf(':') == 1 ? "0" + text : text);
    } catch (DateTimeException e) {
      throw unreadable(text, "is not a time of day written as HH:mm:ss.");
    }
  }
}
