package dev.mayfly.operators.scalar;

import dev.mayfly.api.plan.Exprs;
import java.time.ZonedDateTime;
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
      case "localtimestamp" ->
          new Rule(
              0, 0, _ -> Exprs.literal(SessionTime.read(name, ZonedDateTime::toLocalDateTime)));
      default -> null;
    };
  }
}
