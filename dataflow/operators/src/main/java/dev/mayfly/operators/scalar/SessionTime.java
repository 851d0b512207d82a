package dev.mayfly.operators.scalar;

import dev.mayfly.api.plan.SessionZone;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A statement's clock and time zone. Both become constants of its plan, so every attempt of every
 * task agrees on them. They are bound to the thread that plans, as {@link SessionZone} explains.
 *
 * @param clock must give the same time whenever it is read
 * @param readings is told each value that the plan takes from the clock
 */
public record SessionTime(InstantSource clock, ZoneId zone, Consumer<String> readings) {
  private static final ScopedValue<SessionTime> BOUND = ScopedValue.newInstance();

  public SessionTime(Instant now, ZoneId zone, Consumer<String> readings) {
    this(InstantSource.fixed(now), zone, readings);
  }

  /** That of the statement that this thread is planning, or else a new one. */
  public static SessionTime boundOrNew(ZoneId zone) {
    return BOUND.isBound() ? BOUND.get() : new SessionTime(Instant.now(), zone, _ -> {});
  }

  /** Runs a step of planning under this clock and zone. */
  public <T, X extends Throwable> T during(ScopedValue.CallableOp<T, X> step) throws X {
    return SessionZone.being(zone).where(BOUND, this).call(step);
  }

  /** Reads as much of the clock as a function needs, such as the day. */
  static <T> T read(String function, Function<ZonedDateTime, T> part) {
    if (!BOUND.isBound()) {
      throw new IllegalArgumentException("Only SQL has a clock, so pass the time as an argument");
    }
    SessionTime time = BOUND.get();
    T value = part.apply(time.clock().instant().truncatedTo(ChronoUnit.MILLIS).atZone(time.zone()));
    time.readings().accept(function + " = " + value);
    return value;
  }
}
