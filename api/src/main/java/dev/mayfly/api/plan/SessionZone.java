package dev.mayfly.api.plan;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ZoneKeys;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.stream.IntStream;

/**
 * The time zone of the statement that a thread is planning. Any implicit conversion may need it, so
 * it is bound to the thread, and is no argument of each rule. It reaches workers only as a
 * constant.
 */
public final class SessionZone {
  /** A cast whose second operand is the key of the zone that it gives to times that have none. */
  public static final String CAST = "cast in zone";

  private static final ScopedValue<ZoneId> BOUND = ScopedValue.newInstance();

  private SessionZone() {}

  public static ScopedValue.Carrier being(ZoneId zone) {
    return ScopedValue.where(BOUND, zone);
  }

  /** A dataflow's is UTC. */
  public static ZoneId get() {
    return BOUND.orElse(ZoneOffset.UTC);
  }

  /** Its {@linkplain ZoneKeys key}, as a constant. */
  public static Expr key() {
    return Exprs.literal(ZoneKeys.of(get()));
  }

  /** Whether a conversion would have another result in UTC, which {@link Expr.Cast} assumes. */
  public static boolean matters(Type from, Type to) {
    return addsZone(from, to) && ZoneKeys.of(get()) != 0;
  }

  private static boolean addsZone(Type from, Type to) {
    return (from.isNested() && from.fields().size() == to.fields().size())
        ? IntStream.range(0, to.fields().size())
            .anyMatch(at -> addsZone(from.field(at), to.field(at)))
        : (to.isZoned() && !from.isZoned());
  }
}
