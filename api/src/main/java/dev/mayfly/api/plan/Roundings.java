package dev.mayfly.api.plan;

import dev.mayfly.api.data.Type;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells the roundings that nobody asked for from casts, such as that of a BIGINT which meets a
 * DOUBLE in a CASE. They are marked only while a thread plans rows for a table, which must not
 * store what they change.
 */
public final class Roundings {
  /** Such a conversion. It computes what {@link SessionZone#CAST} does. */
  public static final String UNASKED = "unasked cast";

  /** Every decimal with this many digits has its own DOUBLE, or its own REAL. */
  private static final int DOUBLE_DIGITS = 15;

  private static final int REAL_DIGITS = 6;

  private static final ScopedValue<Boolean> MARKED = ScopedValue.newInstance();

  private Roundings() {}

  public static ScopedValue.Carrier beingMarked() {
    return ScopedValue.where(MARKED, true);
  }

  /** Converts a value to the type in which it meets others. */
  public static Expr convert(Expr value, Type type) {
    return isMarked(value.type(), type)
        ? new Expr.Call(UNASKED, List.of(value, SessionZone.key()), type)
        : Exprs.cast(value, type);
  }

  /**
   * A cast that the user wrote. Even one that converts nothing asks for the roundings inside it.
   */
  public static Expr asked(Expr value, Type type) {
    boolean mayHoldMarks = !(value instanceof Expr.Literal || value instanceof Expr.Arithmetic);
    return mayHoldMarks && value.type().equals(type) && isMarked(Type.VARCHAR, type)
        ? new Expr.Cast(value, type)
        : Exprs.cast(value, type);
  }

  /** Whether {@link #convert} would mark a conversion now. */
  public static boolean isMarked(Type from, Type to) {
    return MARKED.isBound() && mayRound(from, to);
  }

  private static boolean mayRound(Type from, Type to) {
    if (from.isNested() && from.fields().size() == to.fields().size()) {
      return IntStream.range(0, to.fields().size())
          .anyMatch(at -> mayRound(from.field(at), to.field(at)));
    } else if (from.equals(Type.VARCHAR)) {
      return to.isFloating() || to.kind().hasSeconds();
    }
    return from.isExact()
        && to.isFloating()
        && from.wholeDigits() + from.scale() > (to.equals(Type.REAL) ? REAL_DIGITS : DOUBLE_DIGITS);
  }
}
