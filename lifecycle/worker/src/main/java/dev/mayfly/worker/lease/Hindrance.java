package dev.mayfly.worker.lease;

import java.time.Duration;

/**
 * Time that an attempt has lost through no fault of its job.
 *
 * @param storage in waits for storage, beyond what its requests and bytes should take
 * @param host in waits for a core, or frozen
 */
public record Hindrance(Duration storage, Duration host) {
  static final Hindrance NONE = new Hindrance(Duration.ZERO, Duration.ZERO);

  Hindrance plus(Hindrance other) {
    return new Hindrance(storage.plus(other.storage), host.plus(other.host));
  }

  Hindrance minus(Hindrance other) {
    return new Hindrance(storage.minus(other.storage), host.minus(other.host));
  }
}
