package dev.mayfly.storage;

import java.time.Duration;

/**
 * How long a {@link RemoteStore} keeps trying.
 *
 * @param stall the silence after which a request goes elsewhere. It doubles with each stall of one
 *     request, up to eight times, so that an overloaded store is not buried in retries.
 * @param total the time after which a request that keeps failing is not tried again
 * @param repeats which requests are sent again, while the first still runs, if its answer is late
 */
public record RetryLimits(Duration stall, Duration total, Repeats repeats) {
  public static final RetryLimits DEFAULT =
      new RetryLimits(Duration.ofSeconds(5), Duration.ofSeconds(90));

  /** The late requests that get a copy. */
  public enum Repeats {
    NONE,
    /** Reads and listings. Not on MinIO, where one counts only if its node was checked first. */
    READS,
    /**
     * The slower copy of a write may land afterwards, so this is only for a writer that never
     * changes a key, and whose leftovers are swept. It is also taken to be near its store, and
     * keeps little in its send buffers.
     */
    ALL
  }

  public RetryLimits(Duration stall, Duration total) {
    this(stall, total, Repeats.NONE);
  }

  /** The same, with second requests for late ones. */
  public RetryLimits repeatingLate() {
    return new RetryLimits(stall, total, Repeats.ALL);
  }

  /** The same, with second requests for late reads alone. */
  public RetryLimits repeatingLateReads() {
    return new RetryLimits(stall, total, Repeats.READS);
  }

  /** Whether late requests of every kind are repeated. */
  public boolean repeatsLate() {
    return repeats == Repeats.ALL;
  }
}
