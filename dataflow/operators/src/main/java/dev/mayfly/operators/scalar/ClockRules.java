package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ZoneKeys;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.SessionZone;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The functions that read the statement's clock or zone. They mean the same in both dialects. */
public final class ClockRules {
  private ClockRules() {}

  /** Whether SQL writes this function without parentheses. */
  public static boolean isBareWord(String name) {
    return name.matches("(?i)current_(date|time|timestamp)|localtime(stamp)?");
  }

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "current_date" ->
          new Rule(0, 0, _ -> Exprs.literal(SessionTime.read(name, ZonedDateTime::toLocalDate)));

      case "now" -> new Rule(0, 0, in -> reading(name, Type.TIMESTAMP_WITH_TIME_ZONE, in));
      case "current_timestamp" ->
          new Rule(0, 1, in -> reading(name, Type.TIMESTAMP_WITH_TIME_ZONE, in));
      case "localtimestamp" -> new Rule(0, 1, in -> reading(name, Type.TIMESTAMP, in));
      case "localtime" -> new Rule(0, 1, in -> reading(name, Type.TIME, in));
      case "current_timezone" ->
          new Rule(0, 0, _ -> Exprs.literal(ZoneKeys.name(ZoneKeys.of(SessionZone.get()))));
      default -> null;
    };
  }

  /** It has milliseconds, unless an operand gives its digits. */
  private static Expr reading(String name, Type kind, List<Expr> in) {
    if (!((in.isEmpty() ? Exprs.literal(3) : in.getFirst())
        instanceof Expr.Literal(Integer digits, Type _))) {
      throw new IllegalArgumentException("Expected a constant number of digits");
    }
    Type type = kind.withPrecision(digits);
    return new Expr.Literal(
        SessionTime.read(
            name,
            now ->
                Objects.requireNonNull(
                    ((Expr.Literal)
                            Coercion.constant(
                                Exprs.literal(now.truncatedTo(ChronoUnit.MICROS)), type))
                        .value())),
        type);
  }
}
