package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.BOOLEAN;
import static dev.mayfly.api.data.Type.DATE;
import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.INTEGER;
import static dev.mayfly.api.data.Type.TIMESTAMP;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The texts that Trino casts to each type, respelled so that the engine's cast reads them alike.
 */
final class TrinoSpellings {
  private static final String DIGITS = "[-+]?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][-+]?\\d+)?";
  private static final String DAY = "([-+]?\\d{1,9})-(\\d\\d?)-(\\d\\d?)";
  private static final String TIME = "(?: (\\d\\d?):(\\d\\d?)(?::(\\d\\d?)(\\.\\d+)?)?)?";

  private TrinoSpellings() {}

  /** A function that fails on any other text, or else gives null for it. */
  static Definition of(Type.Kind kind, boolean orNull) {
    Pattern pattern = Pattern.compile(pattern(kind));
    return Definition.of(
            VARCHAR,
            List.of(VARCHAR),
            (in, row, out) -> {
              Matcher text = pattern.matcher(in[0].getString(row));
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

  private static String pattern(Type.Kind kind) {
    return switch (kind) {
      case BOOLEAN -> "(?i)(t|f|true|false|1|0)";
      case INTEGER, BIGINT -> "([-+]?\\p{Nd}+)";
      case DECIMAL -> "(" + DIGITS + ")";
      case DOUBLE -> trimmed("([-+]?(?:NaN|Infinity)(?!\\w)|" + DIGITS + ")[dDfF]?");
      case DATE -> trimmed(DAY);
      case TIMESTAMP -> trimmed("(?=[-+]?\\d{4})" + DAY + TIME + "\\s*(\\S.*?)??");
      default -> throw new IllegalArgumentException("Cannot cast VARCHAR to " + kind);
    };
  }

  private static String trimmed(String pattern) {
    return "\\s*" + pattern + "\\s*";
  }

  private static String respell(Type.Kind kind, Matcher text) {
    if (kind != Type.Kind.DATE && kind != Type.Kind.TIMESTAMP) {
      return text.group(1);
    }
    int year = Integer.parseInt(text.group(1));
    if (year < 1 || year > 9999) {
      throw Reason.INVALID_CAST_ARGUMENT.because(
          "The year of '" + text.group() + "' is not supported");
    }
    String day =
        padded(Integer.toString(year), 4)
            + "-"
            + padded(text.group(2), 2)
            + "-"
            + padded(text.group(3), 2);
    if (kind == Type.Kind.DATE) {
      return day;
    }
    String fraction = Objects.requireNonNullElse(text.group(7), "");
    if (fraction.matches("\\.\\d{6}[5-9]\\d*")) {
      throw Reason.INVALID_CAST_ARGUMENT.because(
          "Rounding '" + text.group() + "' to microseconds is not supported");
    }
    // Trino drops a zone. What is no zone stays, so that the cast refuses it.
    return day
        + " "
        + padded(text.group(4), 2)
        + ":"
        + padded(text.group(5), 2)
        + ":"
        + padded(text.group(6), 2)
        + fraction
        + (text.group(8) == null || isZone(text.group(8)) ? "" : " in " + text.group(8));
  }

  private static boolean isZone(String name) {
    try {
      var _ = ZoneId.of(name);
      return true;
    } catch (DateTimeException e) {
      return false;
    }
  }

  private static String padded(@Nullable String digits, int width) {
    return digits == null ? "0".repeat(width) : "0".repeat(width - digits.length()) + digits;
  }
}
