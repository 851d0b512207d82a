package dev.mayfly.formats.value;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Type.Kind;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableOptions;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reads numbers of every type. */
final class NumberParser extends ValueParser {
  /** Up to here a long is exactly a double, so one division rounds correctly. */
  private static final long EXACT_IN_DOUBLE = 1L << 53;

  private static final int LONGEST_NUMBER = 1100;

  /** Only unusual spellings need these. */
  private static final class Patterns {
    static final Pattern NUMBER =
        Pattern.compile("[+-]?(?:[0-9]+\\.?[0-9]*|\\.[0-9]+)(?:[eE][+-]?[0-9]{1,3})?");
    static final Pattern GROUPED =
        Pattern.compile("[+-]?[1-9][0-9]{0,2}(?:_[0-9]{2})*(?:_[0-9]{3})+");
    static final Pattern MAY_BE_THOUSANDS = Pattern.compile("[+-]?[1-9][0-9]{0,2}\\.[0-9]{3}");
  }

  private final TableOptions options;
  private final boolean pointIsCertain;
  private final byte point;
  private final boolean floating;

  /** Whether a job wrote the text from an exact type, so that every digit counts. */
  private final boolean wasExact;

  private final int scale;
  private final long largest;
  private final DigitColumn digits = new DigitColumn();

  /** Whether the last batch was one run, so that the next is worth trying as a whole. */
  private boolean lastWasWhole = true;

  NumberParser(Column column, TableOptions options, boolean pointIsCertain, boolean wasExact) {
    super(column);
    this.wasExact = wasExact;
    Type type = column.type();
    this.options = options;
    this.pointIsCertain = pointIsCertain;
    this.point = (byte) (pointIsCertain ? '.' : options.decimalSeparator());
    this.floating = type.isFloating();
    this.scale = type.scale();
    this.largest =
        switch (type.kind()) {
          // A quotient of two doubles would be rounded a second time.
          case REAL -> -1;
          case DOUBLE -> EXACT_IN_DOUBLE;
          case DECIMAL -> Decimals.powerOfTen(Math.min(type.precision(), Decimals.LONG_DIGITS)) - 1;
          default -> type.greatestInteger();
        };
  }

  @Override
  public boolean appendUsual(byte[] bytes, int from, int to, Vector vector) {
    long value = floating || scale > 0 ? -1 : wholeNumber(bytes, from, to);
    if (value < 0 || value > largest) {
      return appendSigned(bytes, from, to, vector);
    }
    vector.appendLong(value);
    return true;
  }

  @Override
  public int appendRun(byte[] bytes, int[] cuts, int field, int stride, int rows, Vector vector) {
    int row = vector.size();
    if (floating || scale > 0 || vector.highs() != null) {
      return row;
    }
    long[] values = vector.longs();
    boolean first = row == 0;
    if (first && lastWasWhole && digits.read(bytes, cuts, field, stride, rows, values, largest)) {
      row = rows;
    }
    for (int at = row * stride + field; row < rows; row++, at += stride) {
      long value = wholeNumber(bytes, cuts[at] + 1, cuts[at + 1]);
      if (value < 0 || value > largest) {
        break;
      }
      values[row] = value;
    }
    lastWasWhole = first && row == rows;
    vector.resize(row);
    return row;
  }

  /** Reads up to sixteen digits without a branch for each, or returns -1. */
  private static long wholeNumber(byte[] bytes, int from, int to) {
    int count = to - from;
    if (count < 1 || count > 2 * Long.BYTES || from + Long.BYTES > bytes.length) {
      return -1;
    }
    if (count <= Long.BYTES) {
      return Words.digits(Words.at(bytes, from), count);
    }
    long high = Words.digits(Words.at(bytes, from), count - Long.BYTES);
    long low = Words.digits(Words.at(bytes, to - Long.BYTES), Long.BYTES);
    return (high | low) < 0 ? -1 : high * 100_000_000 + low;
  }

  private boolean appendSigned(byte[] bytes, int from, int to, Vector vector) {
    boolean negative = from < to && bytes[from] == '-';
    int start = negative ? from + 1 : from;
    long value = 0;
    int pointAt = to;
    for (int index = start; index < to; index++) {
      int digit = bytes[index] - '0';
      if (digit >= 0 && digit <= 9) {
        value = value * 10 + digit;
      } else if (bytes[index] == point && pointAt == to) {
        pointAt = index;
      } else {
        return false;
      }
    }
    int fraction = pointAt == to ? 0 : to - pointAt - 1;
    int whole = pointAt - start;
    if (whole == 0 || whole + Math.max(fraction, scale) > Decimals.LONG_DIGITS) {
      return false;
    }
    if (floating) {
      if (value <= largest) {
        double number = (double) value / (double) Decimals.powerOfTen(fraction);
        vector.appendDouble(negative ? -number : number);
      }
      return value <= largest;
    }
    if (fraction > scale) {
      return false;
    }
    value *= Decimals.powerOfTen(scale - fraction);
    if (value <= largest) {
      vector.appendLong(negative ? -value : value);
    }
    return value <= largest;
  }

  @Override
  void appendOther(String text, Vector vector) {
    if (text.length() > LONGEST_NUMBER) {
      throw refusal(text, "is too long to be a number.");
    }
    String number = withoutGrouping(text.replace('−', '-'));
    if (point == ',') {
      // A point that is left over fails the match.
      number = number.replace('.', '?').replace(',', '.');
    }
    if (!Patterns.NUMBER.matcher(number).matches()) {
      vector.appendDouble(special(text));
    } else if (floating && !wasExact) {
      double value =
          column.type().kind() == Kind.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
      if (Double.isInfinite(value)) {
        throw refusal(text, "is out of range.");
      }
      vector.appendDouble(value);
    } else {
      if (column.type().isIntegral()) {
        refuseDoubtfulInteger(text);
      }
      ExactNumbers.append(new BigDecimal(number), column, options.roundExcessDigits(), vector);
    }
  }

  /** Drops thousands separators, if they stand where such separators do. */
  private String withoutGrouping(String text) {
    Character separator = options.thousandsSeparator();
    if (separator == null || pointIsCertain) {
      return text;
    }
    int pointAt = text.indexOf(point);
    String whole = pointAt < 0 ? text : text.substring(0, pointAt);
    String marked = whole.replace('\u202f', ' ').replace('_', '?').replace(separator, '_');
    return Patterns.GROUPED.matcher(marked).matches()
        ? marked.replace("_", "") + text.substring(whole.length())
        : text;
  }

  private void refuseDoubtfulInteger(String text) {
    if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
      throw refusal(
          text,
          "has an exponent, which is how spreadsheets shorten long numbers. Write every digit, or"
              + " declare the column DOUBLE or DECIMAL.");
    }
    if (point == '.' && !pointIsCertain && Patterns.MAY_BE_THOUSANDS.matcher(text).matches()) {
      throw refusal(
          text,
          "may be thousands or a fraction. Set the table options thousands_separator = '.' and"
              + " decimal_separator = ',', or declare the column DECIMAL.");
    }
  }

  private double special(String text) {
    return switch (floating ? text.toLowerCase(Locale.ROOT) : "") {
      case "nan", "+nan", "-nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default ->
          throw text.matches("[-+]?[0-9.,' \u202f]*[0-9]")
              ? refusal(
                  text,
                  "is not a plain number. Say what its marks mean with the table options"
                      + " decimal_separator and thousands_separator.")
              : unreadable(text, "is not a number.");
    };
  }
}
