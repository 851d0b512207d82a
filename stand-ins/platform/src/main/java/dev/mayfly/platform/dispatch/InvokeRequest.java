package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.admin.Ending;

/** What a caller asked to run. Its retries and duplicates share the id. The alias may be empty. */
public record InvokeRequest(String id, String function, String alias, byte[] payload) {
  /** How one run of a request ended, with the function's response or an error body. */
  public record Result(Ending ending, byte[] payload) {}
}
