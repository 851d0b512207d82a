package dev.mayfly.simulation.check;

import dev.mayfly.scheduler.core.Outcome;
import dev.mayfly.simulation.log.Entry;
import dev.mayfly.simulation.world.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds every member to the log, the verdicts and the state of the first to reach an index. */
final class Agreement {
  private record Decided(Entry entry, List<Outcome> outcomes) {}

  private final List<Decided> log = new ArrayList<>();
  private final Map<Long, byte[]> snapshots = new HashMap<>();

  long committed() {
    return log.size();
  }

  /** Returns whether this is the first member to apply the index. */
  boolean applying(long index, Entry entry) {
    if (index > log.size()) {
      return true;
    }
    Entry first = log.get((int) index - 1).entry();
    Invariant.DURABLE_JOBS.require(
        first.equals(entry),
        () ->
            "committed entry %s of term %s was replaced by one of term %s"
                .formatted(index, first.term(), entry.term()));
    return false;
  }

  void applied(long index, Entry entry, List<Outcome> outcomes) {
    if (index > log.size()) {
      log.add(new Decided(entry, outcomes));
    }
    Invariant.MEMBERS_AGREE.require(
        log.get((int) index - 1).outcomes().equals(outcomes),
        () -> "members decided entry " + index + " differently");
  }

  void holds(long index, byte[] snapshot) {
    Invariant.MEMBERS_AGREE.require(
        Arrays.equals(snapshots.computeIfAbsent(index, _ -> snapshot), snapshot),
        () -> "members have different states after entry " + index);
  }
}
