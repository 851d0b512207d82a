package dev.mayfly.storage;

import java.time.Duration;

/**
 * How long a {@link RemoteStore} keeps trying.
 *
 * @param stall the silence after which a request goes elsewhere. It doubles with each stall of one
 *     request, up to eight times, so that an overloaded store is not buried in retries.
 * @param total the time after which a request that keeps failing is not tried again
 * @param repeatsLate whether a request whose answer is late is sent again while the first still
 *     runs. The slower copy of a write may land afterwards, so this is only for a writer that never
 *     changes a key, and whose leftovers are swept. It is also taken to be near its store, and
 *     keeps little in its send buffers.
 */
public record RetryLimits(Duration stall, Duration total, boolean repeatsLate) {
  public static final RetryLimits DEFAULT =
      new RetryLimits(Duration.ofSeconds(5), Duration.ofSeconds(90));

  public RetryLimits(Duration stall, Duration total) {
    this(stall, total, false);
  }

  /** The same, with second requests for late ones. */
  public RetryLimits repeatingLate() {
    return new RetryLimits(stall, total, true);
  }
}
