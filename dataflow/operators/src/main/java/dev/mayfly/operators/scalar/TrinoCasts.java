package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.BOOLEAN;
import static dev.mayfly.api.data.Type.DATE;
import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.INTEGER;
import static dev.mayfly.api.data.Type.TIMESTAMP;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.TimeCasts;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Casts in Trino's dialect. Each prepares its value so that the engine's cast agrees. */
final class TrinoCasts {
  private TrinoCasts() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "cast", "try_cast" ->
          Rule.binary(
              (value, like) ->
                  Scalars.apply(name, prepared(value, like.type(), name.equals("try_cast")), like));
      case "date" ->
          Rule.unary(value -> TrinoRules.apply("cast", value, new Expr.Literal(null, DATE)));
      default -> null;
    };
  }

  private static Expr prepared(Expr value, Type to, boolean orNull) {
    Type from = value.type();
    if (from.isNumeric() && to.equals(BOOLEAN)) {
      return Scalars.apply("<>", value, Exprs.literal(0));
    } else if (value.equals(Coercion.NULL)
        || isAlike(from, to)
        || (value instanceof Expr.Literal literal && List.of().equals(literal.value()))) {
      return value;
    } else if (from.equals(VARCHAR) && !to.isNested()) {
      Expr text =
          Rule.call((orNull ? "trino castable_or_null " : "trino castable ") + to.kind(), value);
      return to.kind() == Type.Kind.TIMESTAMP
          ? Scalars.apply(
              orNull ? "try_cast" : "cast",
              text,
              new Expr.Literal(null, Type.TIMESTAMP_WITH_TIME_ZONE.withPrecision(to.precision())))
          : text;
    } else if (from.kind().hasSeconds() && to.equals(VARCHAR)) {
      return TrinoTimes.text("text", value);
    } else if (from.isFloating() && to.equals(VARCHAR)) {

      return Rule.call(
          "trino text", from.equals(DOUBLE) ? value : Rule.call("seven digits", value));
    } else if (from.isFloating() && to.isIntegral()) {
      return Rule.call("trino round", value, Exprs.literal(0));
    }

    throw TrinoRules.unsupported("A cast from " + from + " to " + to);
  }

  static boolean isAlike(Type from, Type to) {
    if (from.isNested() || to.isNested()) {
      return from.kind() == to.kind()
          && from.fields().size() == to.fields().size()
          && IntStream.range(0, from.fields().size())
              .allMatch(field -> isAlike(from.field(field), to.field(field)));
    }
    return from.equals(to)
        || switch (from.kind()) {
          case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL, DATE, UUID, VARBINARY -> true;
          case REAL, DOUBLE -> to.kind() == Type.Kind.DECIMAL || to.isFloating();
          case TIME, TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> TimeCasts.exists(from, to);
          case VARCHAR -> to.equals(Type.VARBINARY);
          case INTERVAL -> to.equals(VARCHAR);
          default -> false;
        };
  }
}
