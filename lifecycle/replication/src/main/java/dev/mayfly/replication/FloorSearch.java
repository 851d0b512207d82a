package dev.mayfly.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the vote floor after a start, and says what is holding it up. */
final class FloorSearch {
  private static final Logger LOG = LoggerFactory.getLogger(FloorSearch.class);

  private final VoteFloor floor;
  private final LocalRaft raft;
  private final List<Prober> probers;
  private volatile String waitingFor = "waiting to hear from both other members";
  private volatile boolean overridden;
  private volatile boolean caughtUp;

  FloorSearch(VoteFloor floor, LocalRaft raft, List<Prober> probers) {
    this.floor = floor;
    this.raft = raft;
    this.probers = probers;
  }

  /** Called over and over by one thread. */
  void step() {
    caughtUp = caughtUp || (floor.isKnown() && !raft.last().isBefore(floor.last()));
    if (caughtUp) {
      return;
    }
    boolean settleForLess = overridden;
    List<Report> reports = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    for (Prober.Answer answer : Prober.askAll(probers)) {
      if (answer.report() != null) {
        reports.add(answer.report());
      } else {
        silent.add(
            answer.name() + " (" + Objects.requireNonNull(answer.failure()).getMessage() + ")");
      }
    }
    if (silent.isEmpty()) {
      floor.learn(reports);
    } else if (settleForLess && !reports.isEmpty()) {
      LOG.warn("On an operator's word, no longer waiting for {}", silent);
      floor.learn(reports);
    } else {
      waitingFor = "waiting to hear from " + String.join(" and ", silent);
      return;
    }
    if (settleForLess) {
      overridden = false;
    }
  }

  /** Takes the floor from the one other member that answers. Without any there is no quorum. */
  void override() {
    overridden = true;
  }

  @Nullable String gatedBecause() {
    if (!floor.isKnown()) {
      return waitingFor;
    }
    return caughtUp ? null : "catching up; votes only for a member that has " + floor.last();
  }
}
