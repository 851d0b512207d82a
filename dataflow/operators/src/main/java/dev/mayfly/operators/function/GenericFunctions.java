package dev.mayfly.operators.function;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.api.plan.SessionZone;
import dev.mayfly.operators.expression.AnyValue;
import dev.mayfly.operators.expression.Assignments;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Casts;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Numbers;
import dev.mayfly.operators.expression.ScalarFunction;
import dev.mayfly.operators.nested.NestedFunction;
import dev.mayfly.operators.percentile.Place;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Functions of several types, each of which yields the type that its call names. */
public final class GenericFunctions {
  /** An integer, or zero for null, with a second one in the place of its lowest 16 bits. */
  public static final String TAGGED = "tagged high bits";

  /** The first of two values, or the second where that is null. It is computed only there. */
  public static final String COALESCE = "coalesce";

  /** The first of two values, or null where they are equal. */
  public static final String NULL_IF = "nullif";

  /** The exact quotient of two numbers, rounded to a decimal, or null where that is too small. */
  public static final String TRY_QUOTIENT = "try quotient";

  /** Past this many digits either way, rounding a double leaves all of it or nothing. */
  private static final int MAX_DIGITS = 400;

  private GenericFunctions() {}

  /** The code for a call, or null if it names none of these. */
  public static @Nullable ScalarFunction bind(Expr.Call call) {
    return switch (call.name()) {
      case "round" -> rounding(RoundingMode.HALF_UP);
      case "trunc" -> rounding(RoundingMode.DOWN);
      case "floor" -> rounding(RoundingMode.FLOOR);
      case "ceil" -> rounding(RoundingMode.CEILING);
      case "greatest" -> extreme(1);
      case "least" -> extreme(-1);
      case "concat_ws" -> TextFunctions::joinTexts;
      case Attempts.RESULT -> Attempts::takeResults;
      case Assignments.NAME -> Assignments.bind(call);
      case Assignments.WITNESS -> Assignments.bindWitness(call);
      case Assignments.ROUNDED -> Assignments.bindRounded(call.type());
      case Formats.FORMAT -> Formats::format;
      case JsonCasts.TO_JSON -> ScalarFunction.strict(JsonCasts::toJson);
      case JsonCasts.MEMBERS -> ScalarFunction.strict(JsonCasts.members(call.type()));
      case "high bits" -> GenericFunctions::highBits;
      case "only value" -> GenericFunctions::onlyValue;
      case Place.BEFORE, Place.AFTER, Place.BETWEEN -> Place.function(call.name());
      case TAGGED -> GenericFunctions::tagged;
      case "pack pair" -> ScalarFunction.strict(new Pairs()::pack);
      case "unpack pair" -> ScalarFunction.strict(Pairs::unpack);
      case "try_cast" -> tryCast(Casts.ofRow(call));
      case SessionZone.CAST, Roundings.UNASKED -> ScalarFunction.strict(Casts.ofRow(call));
      case TimeSequence.NAME -> ScalarFunction.strict(new TimeSequence()::append);
      case TRY_QUOTIENT -> ScalarFunction.strict(GenericFunctions::tryQuotient);
      default ->
          call.name().startsWith(NestedFunction.PREFIX)
              ? NestedFunction.named(call.name()).bind(call)
              : null;
    };
  }

  /** Whether one of these succeeds on any arguments. */
  public static boolean cannotFail(String name) {
    if (name.startsWith(NestedFunction.PREFIX)) {
      return !NestedFunction.named(name).mayFail();
    }
    return Set.of(
            "greatest",
            "least",
            "concat_ws",
            "try_cast",
            "pack pair",
            "high bits",
            TAGGED,
            Roundings.UNASKED,
            AnyValue.CANDIDATE,
            AnyValue.CHOSEN,
            COALESCE,
            NULL_IF)
        .contains(name);
  }

  /** An integer without the lowest 16 bits, which {@code COUNT_LOW_BITS} counts. */
  private static void highBits(Vector[] arguments, int rows, Vector result) {
    result.resize(rows);
    long[] in = arguments[0].longs();
    long[] out = result.longs();
    for (int row = 0; row < rows; row++) {
      out[row] = in[row] >> Character.SIZE;
    }
    ScalarFunction.propagateNulls(arguments, rows, result);
  }

  private static void tagged(Vector[] arguments, int rows, Vector result) {
    result.resize(rows);
    long[] values = arguments[0].longs();
    long[] tags = arguments[1].longs();
    long[] out = result.longs();
    for (int row = 0; row < rows; row++) {
      out[row] = (values[row] >> Character.SIZE << Character.SIZE) | tags[row];
    }
  }

  /** Rounds the first argument to the second's digits after the point. */
  private static ScalarFunction rounding(RoundingMode mode) {
    return ScalarFunction.strict(
        (in, row, out) -> {
          int digits = Math.clamp(in[1].getLong(row), -MAX_DIGITS, MAX_DIGITS);
          if (in[0].type().isExact()) {
            Numbers.append(out, in[0].getDecimal(row).setScale(digits, mode));
          } else {
            out.appendDouble(round(in[0].getDouble(row), digits, mode));
          }
        });
  }

  /** Rounds the digits that the value prints as, so 2.675 becomes 2.68. */
  private static double round(double value, int digits, RoundingMode mode) {
    if (digits == 0 && (mode == RoundingMode.FLOOR || mode == RoundingMode.CEILING)) {
      return mode == RoundingMode.FLOOR ? Math.floor(value) : Math.ceil(value);
    }
    long unscaled =
        mode == RoundingMode.HALF_UP ? Numbers.roundQuickly(value, digits) : Numbers.UNSURE;
    if (unscaled != Numbers.UNSURE) {
      return (double) unscaled / (double) Decimals.powerOfTen(digits);
    }
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).setScale(digits, mode).doubleValue()
        : value;
  }

  /** Skips nulls. */
  private static ScalarFunction extreme(int sign) {
    return (in, rows, out) -> {
      for (int row = 0; row < rows; row++) {
        Vector best = in[0];
        for (Vector other : in) {
          if (!other.isNull(row)
              && (best.isNull(row) || sign * Comparing.compare(other, row, best, row) > 0)) {
            best = other;
          }
        }
        out.appendFrom(best, row);
      }
    };
  }

  /** A scalar subquery's result, from a value of it and its number of rows. */
  private static void onlyValue(Vector[] in, int rows, Vector out) {
    for (int row = 0; row < rows; row++) {
      if (in[1].getLong(row) > 1) {
        throw Reason.SUBQUERY_MULTIPLE_ROWS.because(
            "A subquery that is used as a value has " + in[1].getLong(row) + " rows");
      }
      out.appendFrom(in[0], row);
    }
  }

  /** A divisor of zero is the division's failure, and not the cast's. */
  private static void tryQuotient(Vector[] in, int row, Vector out) {
    BigDecimal divisor = in[1].getDecimal(row);
    if (divisor.signum() == 0) {
      throw Reason.DIVISION_BY_ZERO.because("Division by zero");
    }
    Type type = out.type();
    BigDecimal quotient = in[0].getDecimal(row).divide(divisor, type.scale(), RoundingMode.HALF_UP);
    if (quotient.precision() > type.precision()) {
      out.appendNull();
    } else {
      out.appendDecimal(quotient);
    }
  }

  private static ScalarFunction tryCast(ScalarFunction.OfRow cast) {
    return ScalarFunction.strict(
        (in, row, out) -> {
          try {
            cast.apply(in, row, out);
          } catch (ArithmeticException e) {
            out.resize(row);
            out.appendNull();
          }
        });
  }
}
