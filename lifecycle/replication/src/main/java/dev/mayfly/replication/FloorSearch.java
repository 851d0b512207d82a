package dev.mayfly.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the vote floor after a start, and says what is holding it up. */
final class FloorSearch {
  private static final Logger LOG = LoggerFactory.getLogger(FloorSearch.class);

  private final VoteFloor floor;
  private final LocalRaft raft;
  private final SelfReport self;
  private final List<Prober<History>> probers;
  private final Runnable parted;
  private volatile String waitingFor = "waiting to hear from both other members";
  private volatile boolean overridden;
  private volatile boolean caughtUp;

  /** A member that waits with another history, which to this one is as if it had an empty disk. */
  private @Nullable String outvoted;

  /**
   * @param parted is called if this member's folder is of a history that the cluster has given up
   */
  FloorSearch(SelfReport self, List<Prober<History>> probers, Runnable parted) {
    this.self = self;
    this.probers = probers;
    this.parted = parted;
    floor = self.floor();
    raft = self.raft();
  }

  /** Called over and over by one thread. */
  void step() {
    caughtUp = caughtUp || (floor.isKnown() && !raft.last().isBefore(floor.last()));
    if (caughtUp) {
      return;
    }
    boolean settleForLess = overridden;
    SortedMap<String, History> heard = new TreeMap<>();
    List<String> silent = new ArrayList<>();
    for (Prober.Answer<History> answer : Prober.askAll(probers)) {
      if (answer.report() != null) {
        heard.put(answer.name(), answer.report());
        learnMoves(answer.report());
      } else {
        silent.add(
            answer.name() + " (" + Objects.requireNonNull(answer.failure()).getMessage() + ")");
      }
    }
    if (!silent.isEmpty() && (!settleForLess || heard.isEmpty())) {
      waitingFor = "waiting to hear from " + String.join(" and ", silent);
      return;
    }
    if (floor.isKnown()) {
      heard
          .entrySet()
          .removeIf(each -> each.getKey().equals(outvoted) && each.getValue().report().gated());
    } else if (!settleHistory(heard)) {
      return;
    }
    if (!silent.isEmpty()) {
      LOG.warn("On an operator's word, no longer waiting for {}", silent);
    }
    floor.learn(heard.values().stream().map(History::report).toList());
    if (settleForLess) {
      overridden = false;
    }
  }

  private void learnMoves(History other) {
    try {
      for (AddressBook.Move move : other.moved()) {
        self.addresses().learn(move);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns whether this member may take its floor from {@code others}, after leaving out one that
   * has another history than the two of them. A majority proves nothing, since it may be two old
   * copies, so only a leader that is vouched for makes a member give up what it has.
   */
  private boolean settleHistory(SortedMap<String, History> others) {
    String name = self.addresses().self().name();
    SortedMap<String, History> all = new TreeMap<>(others);
    all.put(name, self.history());
    List<Set<String>> conflicts = conflicts(all);
    if (conflicts.isEmpty()) {
      return true;
    }
    waitingFor =
        "the logs of %s have different histories. Put back every member's current folder, or empty the one to give up"
            .formatted(String.join(" and ", conflicts.getFirst()));
    for (var other : others.entrySet()) {
      List<Set<String>> own =
          conflicts.stream().filter(pair -> pair.contains(other.getKey())).toList();
      if (other.getValue().vouchedFor() && own.stream().anyMatch(pair -> pair.contains(name))) {
        parted.run();
        return false;
      }
      if (own.size() == 2 && conflicts.size() == 2 && other.getValue().report().gated()) {
        outvoted = other.getKey();
        others.remove(outvoted);
        return true;
      }
    }
    return false;
  }

  private static List<Set<String>> conflicts(SortedMap<String, History> all) {
    List<Set<String>> pairs = new ArrayList<>();
    all.forEach(
        (one, log) ->
            all.tailMap(one)
                .forEach(
                    (other, otherLog) -> {
                      Set<String> pair = new TreeSet<>(List.of(one, other));
                      List<Opening> third =
                          all.entrySet().stream()
                              .filter(each -> !pair.contains(each.getKey()))
                              .flatMap(each -> each.getValue().openings().stream())
                              .toList();
                      if (pair.size() == 2 && log.conflictsWith(otherLog, third)) {
                        pairs.add(pair);
                      }
                    }));
    return pairs;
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
