package dev.mayfly.platform.admin;

import java.util.List;

/**
 * A host and its sandboxes.
 *
 * @param benched whether it is avoided because its workers have been failing
 */
public record HostView(
    String name, int slots, boolean benched, List<InvocationView> running, List<Warm> warm) {

  /** An idle, frozen sandbox. */
  public record Warm(String sandbox, long pid) {}
}
