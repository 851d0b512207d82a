package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Assignments;
import dev.mayfly.operators.expression.Evaluator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** For every pair of types, a value is stored exactly or not at all, also inside a nested value. */
class TypePairsTest {
  private static final List<Type> COLUMNS =
      types(
          "BOOLEAN;INTEGER;BIGINT;DECIMAL(9,2);DECIMAL(20,2);DECIMAL(38,0);DECIMAL(38,20);REAL;DOUBLE;VARCHAR;VARBINARY;UUID;DATE;TIME;TIMESTAMP;TIMESTAMP"
              + " WITH TIME ZONE");
  private static final List<Type> OTHERS = types("TINYINT;SMALLINT;TIME(0);TIMESTAMP(3)");

  private static List<Type> types(String names) {
    return Stream.of(names.split(";")).map(Type::parse).toList();
  }

  private static List<String> texts() {
    List<String> texts =
        new ArrayList<>(
            List.of(
                ("0;1;-1;0.5;0.1;1.005;127;16777217;123456790;1073741824;2147483648;9007199254740993;"
                     + "1234567890123456800;9223372036854775807;-9223372036854775808;1e-60;1e39;1e999;"
                     + "12345678901234567.89;NaN;-Infinity;true;12151fd2-7586-11e9-8f9e-2a86e4085a59;2027-01-04")
                    .split(";")));
    Random random = new Random(1);
    for (int count = 0; count < 100; count++) {
      texts.add(
          new BigDecimal(new BigInteger(random.nextInt(90), random), random.nextInt(4)).toString());
    }
    for (String time :
        List.of(
            "00:00:00",
            "00:00:00.0000001",
            "00:00:00.000000000",
            "12:00:00.25",
            "23:59:59.999999",
            "23:59:59.9999999")) {
      texts.addAll(List.of(time, "2026-12-31 " + time, "1969-12-31 " + time + " UTC"));
    }
    return texts;
  }

  @Test
  void aValueIsStoredExactlyOrRefused() {
    List<String> wrong = new ArrayList<>();
    int stored = 0;
    for (Type from : Stream.concat(COLUMNS.stream(), OTHERS.stream()).toList()) {
      List<Object> values =
          texts().stream()
              .flatMap(text -> valueOf(Exprs.cast(Exprs.literal(text), from)).stream())
              .distinct()
              .toList();
      for (Type to :
          COLUMNS.stream().filter(each -> Assignments.converts(from, each, true)).toList()) {
        for (Object given : values) {
          Optional<Object> kept = store(given, from, to);
          stored += kept.isPresent() ? 1 : 0;
          if (kept.isPresent() ? !isKept(given, from, kept.get(), to) : mustFit(given, from, to)) {
            wrong.add("%s %s as %s: %s".formatted(from, given, to, kept));
          }
          assertSameInside(given, from, kept, to);
        }
      }
    }
    assertThat(wrong).isEmpty();
    assertThat(stored).isGreaterThan(2000);
  }

  private static void assertSameInside(Object given, Type from, Optional<Object> kept, Type to) {
    assertThat(store(nested(given), nested(from), nested(to)))
        .as("%s %s as %s", from, given, to)
        .isEqualTo(kept.flatMap(value -> valueOf(new Expr.Literal(nested(value), nested(to)))));
  }

  private static Object nested(Object value) {
    return List.of(Map.of("k", Row.of(value)));
  }

  private static Type nested(Type type) {
    return Type.array(Type.map(Type.VARCHAR, Type.row(List.of(new Schema.Column("f", type)))));
  }

  private static Optional<Object> store(Object value, Type from, Type to) {
    return valueOf(Assignments.of(new Expr.Literal(value, from), new Schema.Column("c", to)));
  }

  private static Optional<Object> valueOf(Expr constant) {
    try {
      return Optional.of(Evaluator.of(constant).evaluate(new Batch(new Vector[0], 1)).get(0));
    } catch (ArithmeticException refusal) {
      return Optional.empty();
    }
  }

  private static boolean isKept(Object given, Type from, Object kept, Type to) {
    if (to.hasDate() || to.kind().hasSeconds()) {
      return time(given).equals(time(kept));
    } else if (!to.isNumeric()) {
      return valueOf(Exprs.cast(new Expr.Literal(given, from), to)).equals(Optional.of(kept));
    } else if (!hasDigits(given) || !hasDigits(kept)) {
      return given.toString().equals(kept.toString());
    } else if (from.equals(Type.DOUBLE) && to.equals(Type.REAL)) {
      return kept.equals(((Double) given).floatValue());
    }
    // A binary fraction may stand for decimal digits, but never for another integer.
    return exact(given).compareTo(exact(kept)) == 0
        || (!from.isIntegral()
            && !to.isIntegral()
            && (digits(given).compareTo(digits(kept)) == 0
                || (to.isFloating()
                    && exact(kept)
                            .round(new MathContext(digits(given).precision()))
                            .compareTo(digits(given))
                        == 0)));
  }

  /** Whether a cast shows that the column's type has the very same value. */
  private static boolean mustFit(Object given, Type from, Type to) {
    return valueOf(Exprs.cast(new Expr.Literal(given, from), to))
        .filter(cast -> isKept(given, from, cast, to))
        .isPresent();
  }

  private static boolean hasDigits(Object number) {
    return number.toString().matches(".*\\d.*");
  }

  private static BigDecimal digits(Object number) {
    return new BigDecimal(number.toString());
  }

  private static BigDecimal exact(Object number) {
    return number instanceof Double || number instanceof Float
        ? new BigDecimal(((Number) number).doubleValue())
        : digits(number);
  }

  private static Object time(Object value) {
    return switch (value) {
      case String text when !text.contains("-") -> LocalTime.parse(text);
      case String text when !text.contains(":") -> time(LocalDate.parse(text));
      case String text -> LocalDateTime.parse(text.replace(" UTC", "").replace(' ', 'T'));
      case LocalDate day -> day.atStartOfDay();
      case ZonedDateTime instant -> instant.toLocalDateTime();
      default -> value;
    };
  }
}
