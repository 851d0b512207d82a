package dev.mayfly.replication;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which run of each other member last answered at that member's address. A name and an address can
 * pass to a new machine while the old one still dials out and keeps its connections, and only the
 * run that answers there may count. Thread-safe.
 */
final class Residents {
  private record Sighting(@Nullable String run, long dial) {}

  private final Map<String, Sighting> latest = new HashMap<>();
  private long dials;

  /** Numbers a dial before it begins, so that a slow one can't undo what a later one has found. */
  synchronized long nextDial() {
    return ++dials;
  }

  /** With no run, nobody did, and the earlier one counts no longer. */
  synchronized void answered(String member, @Nullable String run, long dial) {
    latest.merge(member, new Sighting(run, dial), (old, now) -> old.dial > now.dial ? old : now);
  }

  synchronized boolean includes(String member, String run) {
    Sighting sighting = latest.get(member);
    return sighting != null && run.equals(sighting.run);
  }
}
