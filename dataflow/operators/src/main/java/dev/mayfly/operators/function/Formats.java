package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.operators.expression.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.IllegalFormatException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes values for people to read, and reads sizes as people write them. */
public final class Formats {
  /** Takes a format of {@link java.util.Formatter}, and values of any types. */
  public static final String FORMAT = "format values";

  private static final Pattern HUGE_WIDTH = Pattern.compile("%[^a-zA-Z%]*?[1-9]\\d{6}");
  private static final Pattern SIZE = Pattern.compile("([\\d.]+)([kMGTPEZY]?)B");
  private static final List<String> THOUSANDS = List.of("", "K", "M", "B", "T", "Q");

  private Formats() {}

  static @Nullable Definition find(String name) {
    return switch (name) {
      case "format_number" -> Definition.of(VARCHAR, List.of(DOUBLE), shortNumber());
      case "parse_data_size" ->
          Definition.of(Type.decimal(Type.MAX_PRECISION, 0), List.of(VARCHAR), Formats::dataSize)
              .failing();
      default -> null;
    };
  }

  /** A null value is written as a word. */
  static void format(Vector[] in, int rows, Vector out) {
    @Nullable Object[] values = new Object[in.length - 1];
    String checked = "";
    for (int row = 0; row < rows; row++) {
      String format = in[0].getString(row);
      if (!format.equals(checked) && HUGE_WIDTH.matcher(format.replace("%%", "")).find()) {
        throw new UnsupportedValueException("A format's widths must be under a million");
      }
      checked = format;
      for (int at = 0; at < values.length; at++) {
        values[at] = in[at + 1].get(row);
      }
      try {
        out.append(in[0].isNull(row) ? null : String.format(Locale.US, format, values));
      } catch (IllegalFormatException e) {
        throw new ArithmeticException(
            "The format %s does not suit its values: %s"
                .formatted(ColumnNames.quote(format), e.getMessage()));
      } catch (IllegalArgumentException e) {
        throw new UnsupportedValueException("A format cuts a character in two");
      }
      TextFunctions.requireRoom(out, 0);
    }
  }

  /** About three digits, and a letter for the thousands. */
  private static ScalarFunction.OfRow shortNumber() {
    DecimalFormat digits = new DecimalFormat("#", DecimalFormatSymbols.getInstance(Locale.US));
    digits.setRoundingMode(RoundingMode.HALF_UP);
    return (in, row, out) -> {
      double value = (double) (long) in[0].getDouble(row);
      int unit = 0;
      for (; Math.abs(value) >= 1000 && unit < THOUSANDS.size() - 1; unit++) {
        value /= 1000;
      }
      digits.setMaximumFractionDigits(value < 10 ? 2 : value < 100 ? 1 : 0);
      out.appendString(digits.format(value) + THOUSANDS.get(unit));
    };
  }

  private static void dataSize(Vector[] in, int row, Vector out) {
    Matcher size = SIZE.matcher(in[0].getString(row));
    try {
      if (size.matches()) {
        int steps = size.group(2).isEmpty() ? 0 : 1 + "kMGTPEZY".indexOf(size.group(2));
        out.appendDecimal(
            new BigDecimal(size.group(1))
                .multiply(BigDecimal.valueOf(1024).pow(steps))
                .setScale(0, RoundingMode.DOWN));
        return;
      }
    } catch (NumberFormatException e) {
      // It has several points, or no digit.
    }
    throw new ArithmeticException(
        ColumnNames.quote(in[0].getString(row)) + " is no size such as '2.5MB'");
  }
}
