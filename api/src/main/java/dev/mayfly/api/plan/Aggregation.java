package dev.mayfly.api.plan;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of a group. Nulls are skipped; with no values a count is 0 and the rest are null.
 * {@code count(*)} counts a literal. Sums are exact, so only a final result can overflow.
 *
 * @param type BIGINT for a count and the argument's for MIN and MAX. A SUM or AVG of doubles is
 *     DOUBLE, and one of exact numbers is any numeric type, rounded half up (an integral AVG,
 *     towards zero). A variance is DOUBLE.
 * @param detail the {@link Fraction} of a PERCENTILE, how {@link Few} extremes to keep, or null
 */
public record Aggregation(Function function, Expr argument, Type type, @Nullable Detail detail)
    implements Serializable {
  /** A constant that a function takes. */
  public sealed interface Detail extends Serializable permits Fraction, Few {}

  /** The most values that a group keeps. */
  public record Few(int count) implements Detail {}

  /** The aggregate functions. */
  public enum Function {
    COUNT,
    SUM,
    MIN,
    MAX,
    AVG,
    VAR_POP,
    VAR_SAMP,
    APPROX_COUNT_DISTINCT,

    /**
     * Counts the different values of an integer's lowest 16 bits. Grouped by the other bits as
     * well, such counts add up to an exact distinct count, with far fewer groups if the values are
     * dense.
     */
    COUNT_LOW_BITS,
    /** The sum as text with all its digits, or NaN if it is not finite. */
    UNROUNDED_SUM,
    BITWISE_OR,
    /** An array of the greatest values, greatest first. */
    GREATEST_FEW,
    LEAST_FEW,
    /** An exact percentile of a type that {@link #hasPercentiles}. No window can compute it. */
    PERCENTILE;

    /** Whether a window can compute it over a frame that values leave. */
    public boolean slides() {
      return switch (this) {
        case APPROX_COUNT_DISTINCT,
            COUNT_LOW_BITS,
            BITWISE_OR,
            GREATEST_FEW,
            LEAST_FEW,
            PERCENTILE ->
            false;
        default -> true;
      };
    }

    /** Whether the result of no values is 0, and not null. */
    public boolean counts() {
      return this == COUNT || this == APPROX_COUNT_DISTINCT || this == COUNT_LOW_BITS;
    }
  }

  public Aggregation {
    Type input = argument.type();
    boolean valid =
        switch (function) {
          case COUNT, APPROX_COUNT_DISTINCT -> type.equals(Type.BIGINT);
          case COUNT_LOW_BITS -> input.isIntegral() && type.equals(Type.BIGINT);
          case VAR_POP, VAR_SAMP -> input.isNumeric() && type.equals(Type.DOUBLE);
          case MIN, MAX -> type.equals(input);
          case GREATEST_FEW, LEAST_FEW -> detail instanceof Few && type.equals(Type.array(input));
          case PERCENTILE ->
              detail instanceof Fraction fraction
                  && hasPercentiles(input)
                  && type.equals(fraction.continuous() ? Type.DOUBLE : input);
          case UNROUNDED_SUM ->
              (input.isExact() || input.equals(Type.DOUBLE)) && type.equals(Type.VARCHAR);
          case BITWISE_OR -> input.isIntegral() && type.equals(Type.BIGINT);
          case SUM, AVG ->
              input.isExact() ? type.isNumeric() : input.equals(Type.DOUBLE) && type.equals(input);
        };
    Checks.require(valid, "Cannot take the %s of %s as %s", function, input, type);
  }

  public Aggregation(Function function, Expr argument, Type type) {
    this(function, argument, type, null);
  }

  /** Whether every value of a type is one long. */
  public static boolean hasPercentiles(Type type) {
    return !type.variesInSize()
        && !type.isZoned()
        && (type.kind() != Type.Kind.DECIMAL || type.precision() <= Decimals.LONG_DIGITS);
  }

  /** An aggregate with the usual result type. */
  public static Aggregation of(Function function, Expr argument) {
    Type input = argument.type();
    if (input.equals(Type.REAL) && (function == Function.SUM || function == Function.AVG)) {
      return of(function, Exprs.cast(argument, Type.DOUBLE));
    }
    boolean decimal = input.kind() == Type.Kind.DECIMAL;
    Type type =
        switch (function) {
          case COUNT, APPROX_COUNT_DISTINCT, COUNT_LOW_BITS, BITWISE_OR -> Type.BIGINT;
          case UNROUNDED_SUM -> Type.VARCHAR;
          case MIN, MAX, GREATEST_FEW, LEAST_FEW, PERCENTILE -> input;
          case SUM ->
              decimal
                  ? Type.decimal(Type.MAX_PRECISION, input.scale())
                  : input.isIntegral() ? Type.BIGINT : input;
          case AVG, VAR_POP, VAR_SAMP -> Type.DOUBLE;
        };
    return new Aggregation(function, argument, type);
  }

  /** The same aggregate of another argument. */
  public Aggregation withArgument(Expr other) {
    return new Aggregation(function, other, type, detail);
  }
}
