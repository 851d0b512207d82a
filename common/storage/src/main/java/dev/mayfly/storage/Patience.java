package dev.mayfly.storage;

import java.time.Duration;

/**
 * How long an {@link S3Store} keeps trying.
 *
 * @param stall the silence after which a request goes elsewhere. It doubles with each stall of one
 *     request, up to eight times, so that an overloaded store is not buried in retries.
 * @param total the time after which a request that keeps failing is not tried again
 */
public record Patience(Duration stall, Duration total) {
  public static final Patience DEFAULT =
      new Patience(Duration.ofSeconds(5), Duration.ofSeconds(90));
}
