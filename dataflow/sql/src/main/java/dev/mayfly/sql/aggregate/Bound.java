package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.function.TimeUnits;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Scalars;
import java.util.List;
import java.util.Optional;

/**
 * One end of a window's frame, as it is written.
 *
 * @param amount how far it is from the current row, if it is PRECEDING or FOLLOWING
 * @param unit the amount's unit of time, or NULL
 */
public record Bound(Side side, Expr amount, Expr unit) {
  /** In the order in which they may follow one another. */
  public enum Side {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  private boolean hasAmount() {
    return side == Side.PRECEDING || side == Side.FOLLOWING;
  }

  /** The value of the one order key at this end of a RANGE, or nothing if it has no amount. */
  Optional<Expr> value(List<Ordering> order) {
    if (!hasAmount()) {
      return Optional.empty();
    } else if (order.size() != 1) {
      throw new IllegalArgumentException("A RANGE with an offset needs exactly one ORDER BY key");
    } else if (!(Coercion.numeric(amount) instanceof Expr.Literal literal
        && literal.value() instanceof Number number
        && number.doubleValue() >= 0)) {
      throw new IllegalArgumentException(
          "A frame's offset must be a constant that is not negative");
    }
    Expr key = order.getFirst().key();
    boolean back = (side == Side.PRECEDING) != order.getFirst().direction().descending();
    Expr change = back ? Scalars.apply("-", amount) : amount;
    if (!(unit instanceof Expr.Literal given && given.value() instanceof String name)) {
      return Optional.of(
          Scalars.apply("+", key.type().isIntegral() ? Exprs.cast(key, Type.BIGINT) : key, change));
    }
    // A month after January 30 at noon is later than a month after January 31 at dawn.
    if (key.type().kind().hasSeconds() && TimeUnits.parse(name).compareTo(TimeUnits.MONTH) <= 0) {
      throw new IllegalArgumentException("A RANGE of months or years needs a DATE; or count days");
    }
    // The ends must rise with the key, but a time of day wraps around and clocks are set back.
    if (key.type().kind() == Type.Kind.TIME) {
      throw new IllegalArgumentException("A RANGE with an offset over a TIME is not supported");
    }
    return Optional.of(
        Scalars.apply(key.type().isZoned() ? "+ fixed interval" : "+ interval", key, change, unit));
  }

  /** Its edge in a frame of ROWS, or in a RANGE if it has no amount. */
  WindowCall.Edge edge(boolean rows, boolean isEnd) {
    int past = isEnd ? 1 : 0;
    return switch (side) {
      case UNBOUNDED_PRECEDING -> WindowCall.Edge.FIRST;
      case UNBOUNDED_FOLLOWING -> WindowCall.Edge.LAST;
      case CURRENT_ROW -> rows ? new WindowCall.Rows(past) : new WindowCall.Peers(isEnd);
      case PRECEDING, FOLLOWING -> {
        if (!unit.equals(Coercion.NULL)) {
          throw new IllegalArgumentException("An INTERVAL needs RANGE in place of ROWS");
        }
        long count = WindowFunctions.count(amount, 0);
        yield new WindowCall.Rows(past + (side == Side.PRECEDING ? -count : count));
      }
    };
  }
}
