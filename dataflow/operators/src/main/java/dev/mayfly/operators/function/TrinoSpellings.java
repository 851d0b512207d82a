package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.BOOLEAN;
import static dev.mayfly.api.data.Type.DATE;
import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.INTEGER;
import static dev.mayfly.api.data.Type.TIMESTAMP;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.ValueException.Reason;
import java.time.YearMonth;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The texts that Trino casts to each type, respelled so that the engine's cast reads them alike.
 */
final class TrinoSpellings {
  private static final String DIGITS = "[-+]?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][-+]?\\d+)?";
  private static final String HEXADECIMAL =
      "(?<hex>[-+]?0[xX](?:\\p{XDigit}+(?:\\.\\p{XDigit}*)?|\\.\\p{XDigit}+)[pP][-+]?\\d+)";
  private static final String DAY = "([-+]?\\d{1,9})-(\\d\\d?)-(\\d\\d?)";
  private static final String TIME = "(?: (\\d\\d?):(\\d\\d?)(?::(\\d\\d?)(\\.\\d+)?)?)?";

  private TrinoSpellings() {}

  /** A function that fails on any other text, or else gives null for it. */
  static Definition of(Type.Kind kind, boolean orNull) {
    Matcher matcher = Pattern.compile(pattern(kind)).matcher("");
    return Definition.of(
            VARCHAR,
            List.of(VARCHAR),
            (in, row, out) -> {
              if (isPlain(kind, in[0].bytes(), in[0].offsets()[row], in[0].offsets()[row + 1])) {
                out.appendFrom(in[0], row);
                return;
              }
              Matcher text = matcher.reset(in[0].getString(row));
              if (text.matches()) {
                out.appendString(respell(kind, text));
              } else if (orNull) {
                out.appendNull();
              } else {
                throw Reason.INVALID_CAST_ARGUMENT.because(
                    "Cannot cast '" + in[0].getString(row) + "' to " + kind);
              }
            })
        .failing();
  }

  /** Whether a text has the usual form, which needs neither a pattern nor another spelling. */
  private static boolean isPlain(Type.Kind kind, byte[] text, int from, int to) {
    int start = from < to && text[from] == '-' ? from + 1 : from;
    int end = afterDigits(text, start, to);
    return end > start
        && switch (kind) {
          case TINYINT, SMALLINT, INTEGER, BIGINT -> end == to;
          case DECIMAL, REAL, DOUBLE ->
              end == to || (text[end] == '.' && afterDigits(text, end + 1, to) == to);
          case DATE ->
              to - from == "2027-01-04".length()
                  && text[from] > '0'
                  && end == from + 4
                  && text[end] == '-'
                  && afterDigits(text, end + 1, to) == end + 3
                  && text[end + 3] == '-'
                  && afterDigits(text, end + 4, to) == to;
          default -> false;
        };
  }

  private static int afterDigits(byte[] text, int from, int to) {
    int at = from;
    while (at < to && text[at] >= '0' && text[at] <= '9') {
      at++;
    }
    return at;
  }

  private static String pattern(Type.Kind kind) {
    return switch (kind) {
      case BOOLEAN -> "(?i)(t|f|true|false|1|0)";
      case UUID -> "(\\S+)";
      case TIME -> trimmed("([\\d:.]+)");
      case TINYINT, SMALLINT, INTEGER, BIGINT -> "([-+]?\\p{Nd}+)";
      case DECIMAL -> "(" + DIGITS.replace("\\d", "\\p{Nd}") + ")";
      case REAL, DOUBLE ->
          trimmed("([-+]?(?:NaN|Infinity)(?!\\w)|" + DIGITS + "|" + HEXADECIMAL + ")[dDfF]?");
      case DATE -> trimmed(DAY);
      case TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE ->
          trimmed("((?=[-+]?\\d{4})" + DAY + TIME + ")\\s*(?<zone>\\S.*?)??");
      default -> throw new IllegalArgumentException("Cannot cast VARCHAR to " + kind);
    };
  }

  private static String trimmed(String pattern) {
    return "\\s*" + pattern + "\\s*";
  }

  private static String respell(Type.Kind kind, Matcher text) {
    if (kind == Type.Kind.TIMESTAMP) {
      // It is read as an instant, and then loses its zone. In UTC, no time is skipped.
      return text.group(1) + " " + Objects.requireNonNullElse(text.group("zone"), "UTC");
    } else if (kind == Type.Kind.TIMESTAMP_WITH_TIME_ZONE) {
      return text.group(1) + " " + Objects.requireNonNullElse(text.group("zone"), "");
    } else if (text.namedGroups().containsKey("hex") && text.group("hex") != null) {
      throw new UnsupportedValueException(
          "The hexadecimal number '" + text.group() + "' is not supported");
    } else if (kind != Type.Kind.DATE) {
      return text.group(1);
    }
    int year = Integer.parseInt(text.group(1));
    int month = Integer.parseInt(text.group(2));
    if (month < 1
        || month > 12
        || !YearMonth.of(year, month).isValidDay(Integer.parseInt(text.group(3)))) {
      // It is no date in any year, as the cast will find.
      return text.group();
    } else if (year < 1 || year > 9999) {
      throw new UnsupportedValueException("The year of '" + text.group() + "' is not supported");
    }
    return padded(Integer.toString(year), 4)
        + "-"
        + padded(text.group(2), 2)
        + "-"
        + padded(text.group(3), 2);
  }

  private static String padded(String digits, int width) {
    return "0".repeat(width - digits.length()) + digits;
  }
}
