package dev.mayfly.client.http;

import java.time.Duration;

/**
 * How long one request is repeated.
 *
 * @param outage while no leader answers, or storage keeps failing
 * @param overloaded while the leader says to come back later
 */
public record WaitLimits(Duration outage, Duration overloaded) {
  /** Outlasts a restart of every member, and a night's longest queue. */
  public static final WaitLimits DEFAULT =
      new WaitLimits(Duration.ofMinutes(2), Duration.ofHours(2));

  /** Outlasts an election, for questions that a person is waiting on. */
  public static final WaitLimits BRIEF = new WaitLimits(Duration.ofSeconds(10), Duration.ZERO);
}
