package dev.mayfly.benchmarks.front;

import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;

/** Says whether S3 would serve a request now, or refuse it for its rate. Thread-safe. */
@FunctionalInterface
public interface Rates {
  Rates UNLIMITED = (_, _) -> true;

  /** For a front that all requests pass. */
  static Rates of(S3Limits limits) {
    return (key, write) -> limits.admit(key, write, System.nanoTime());
  }

  /** Takes the request's key, or the prefix that it lists. */
  boolean admit(String key, boolean write) throws IOException;
}
