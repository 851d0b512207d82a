package dev.mayfly.api.data;

import java.io.Serializable;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column. Every column may hold nulls.
 *
 * @param precision a decimal's digits in all; zero for other kinds
 * @param scale a decimal's digits after the point; zero for other kinds
 */
public record Type(Kind kind, int precision, int scale) implements Serializable {
  public static final int MAX_PRECISION = 38;

  public static final Type BOOLEAN = new Type(Kind.BOOLEAN, 0, 0);
  public static final Type INTEGER = new Type(Kind.INTEGER, 0, 0);
  public static final Type BIGINT = new Type(Kind.BIGINT, 0, 0);
  public static final Type DOUBLE = new Type(Kind.DOUBLE, 0, 0);
  public static final Type VARCHAR = new Type(Kind.VARCHAR, 0, 0);
  public static final Type DATE = new Type(Kind.DATE, 0, 0);
  public static final Type TIMESTAMP = new Type(Kind.TIMESTAMP, 0, 0);

  /** The families of types. A timestamp has microseconds and no time zone. */
  public enum Kind {
    BOOLEAN,
    INTEGER,
    BIGINT,
    DOUBLE,
    DECIMAL,
    VARCHAR,
    DATE,
    TIMESTAMP
  }

  public Type {
    boolean valid =
        kind == Kind.DECIMAL
            ? precision >= 1 && precision <= MAX_PRECISION && scale >= 0 && scale <= precision
            : precision == 0 && scale == 0;
    if (!valid) {
      throw new IllegalArgumentException(
          "%s(%d,%d) is not a type: a DECIMAL has 1 to 38 digits, and no more after the point"
              .formatted(kind, precision, scale));
    }
  }

  public static Type decimal(int precision, int scale) {
    return new Type(Kind.DECIMAL, precision, scale);
  }

  /** Reads what {@link #toString} writes, in any letter case. */
  public static Type parse(String text) {
    String name = text.strip().toUpperCase(Locale.ROOT);
    Matcher decimal =
        Pattern.compile("DECIMAL\\s*\\(\\s*(\\d{1,3})\\s*,\\s*(\\d{1,3})\\s*\\)").matcher(name);
    if (decimal.matches()) {
      return decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
    }
    for (Kind kind : Kind.values()) {
      if (kind != Kind.DECIMAL && kind.name().equals(name)) {
        return new Type(kind, 0, 0);
      }
    }
    throw new IllegalArgumentException(
        "Unknown type '"
            + text.strip()
            + "': use BOOLEAN, INTEGER, BIGINT, DOUBLE, DECIMAL(p,s), VARCHAR, DATE or TIMESTAMP");
  }

  /** Whether this is INTEGER or BIGINT. */
  public boolean isIntegral() {
    return kind == Kind.INTEGER || kind == Kind.BIGINT;
  }

  /** Whether this is integral or DECIMAL. */
  public boolean isExact() {
    return isIntegral() || kind == Kind.DECIMAL;
  }

  /** The most digits that an exact number has before the point. */
  public int wholeDigits() {
    return switch (kind) {
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> precision - scale;
    };
  }

  public boolean isNumeric() {
    return isExact() || kind == Kind.DOUBLE;
  }

  /** Written out, since a cold worker would spend 10 ms to generate it. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Type type
        && kind == type.kind
        && precision == type.precision
        && scale == type.scale;
  }

  @Override
  public int hashCode() {
    return (kind.ordinal() * 64 + precision) * 64 + scale;
  }

  /** The type as SQL spells it. */
  @Override
  public String toString() {
    return kind == Kind.DECIMAL ? "DECIMAL(" + precision + "," + scale + ")" : kind.name();
  }
}
