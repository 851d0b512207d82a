package dev.mayfly.simulation;

import dev.mayfly.simulation.world.Invariant;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What came of one seed.
 *
 * @param reached how often each fault and branch was reached
 * @param breach null if every invariant held
 */
public record Result(
    long seed,
    long events,
    Duration simulated,
    long fingerprint,
    Map<Enum<?>, Long> reached,
    @Nullable Breach breach) {

  /** The first invariant that did not hold. */
  public record Breach(Invariant invariant, String problem) {}

  /** One line that says how the seed went. */
  public String describe() {
    return breach == null
        ? "seed %s passed: %s events, fingerprint %016x".formatted(seed, events, fingerprint)
        : "seed %s broke %s after %s ms: %s"
            .formatted(seed, breach.invariant(), simulated.toMillis(), breach.problem());
  }
}
