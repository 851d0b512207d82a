package dev.mayfly.replication;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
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
  private final Quorum quorum;
  private final Overrides overrides;
  private volatile String waitingFor = "waiting to hear from the other members";
  private volatile boolean caughtUp;

  /** Members that wait with another history, which to this one is as if they had empty disks. */
  private Set<String> outvoted = Set.of();

  /**
   * @param parted is called if this member's folder is of a history that the cluster has given up
   */
  FloorSearch(
      SelfReport self, List<Prober<History>> probers, Overrides overrides, Runnable parted) {
    this.overrides = overrides;
    this.self = self;
    this.probers = probers;
    this.parted = parted;
    floor = self.floor();
    raft = self.raft();
    quorum = self.addresses().quorum();
  }

  /** Called over and over by one thread. */
  void step() {
    CompletableFuture<Void> override = overrides.take();
    Optional<String> obstacle;
    try {
      obstacle = hasCaughtUp() ? Optional.empty() : askForFloor(override != null);
    } catch (IOException e) {
      obstacle = Optional.of("cannot write to its folder: " + e.getMessage());
      LOG.warn("This member {}", obstacle.get());
    }
    if (override != null) {
      obstacle.ifPresentOrElse(
          why -> override.completeExceptionally(new IOException(why)),
          () -> override.complete(null));
    }
  }

  private boolean hasCaughtUp() throws IOException {
    if (!caughtUp && floor.isKnown() && raft.hasSynced(floor.last())) {
      overrides.noteCaughtUp();
      caughtUp = true;
    }
    return caughtUp;
  }

  /** Returns why the answers give none. */
  private Optional<String> askForFloor(boolean overridden) throws IOException {
    List<Prober.Answer<History>> answers = Prober.askAll(probers);
    SortedMap<String, History> heard = new TreeMap<>();
    List<String> silent = new ArrayList<>();
    List<AddressBook.Move> moves = new ArrayList<>();
    answers.stream()
        .map(Prober.Answer::report)
        .filter(Objects::nonNull)
        .forEach(other -> moves.addAll(other.moved()));
    for (AddressBook.Move move : moves) {
      self.addresses().learn(move);
    }
    for (Prober.Answer<History> answer : answers) {
      if (answer.report() == null) {
        silent.add(
            answer.name() + " (" + Objects.requireNonNull(answer.failure()).getMessage() + ")");
      } else if (self.addresses().mayCountPredecessor(answer.report().moved(), moves)) {
        silent.add(answer.name() + " (it has missed this member's replacement; repeat that)");
      } else {
        heard.put(answer.name(), answer.report());
      }
    }
    Optional<Member> missed = self.addresses().missed(moves);
    if (missed.isPresent()) {
      waitingFor =
          "it has missed that %s is now at %s; repeat that replacement"
              .formatted(missed.get().name(), missed.get().address());
      return Optional.of(waitingFor);
    }
    boolean enough =
        quorum.givesFloor(heard.size(), heard.values().stream().filter(History::caughtUp).count());
    if (!enough) {
      waitingFor = "waiting to hear from " + String.join(" and ", silent);
      Optional<String> obstacle =
          overridden
              ? overrides
                  .objection(self.history().report().last(), heard.size(), answers)
                  .map(why -> why + ". It is " + waitingFor)
              : Optional.of(waitingFor);
      if (obstacle.isPresent()) {
        return obstacle;
      }
    }
    if (floor.isKnown()) {
      heard
          .entrySet()
          .removeIf(each -> outvoted.contains(each.getKey()) && each.getValue().report().gated());
    } else if (!settleHistory(heard)) {
      return Optional.of(waitingFor);
    }
    if (!enough) {
      LOG.warn("On an operator's word, no longer waiting for {}", silent);
    }
    floor.learn(heard.values().stream().map(History::report).toList());
    return Optional.empty();
  }

  /**
   * Returns whether this member may take its floor from {@code others}, after leaving out those
   * that have another history than a majority. A majority proves nothing, since it may be all old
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
    Set<String> dissenters = new TreeSet<>();
    for (var other : others.entrySet()) {
      List<Set<String>> own =
          conflicts.stream().filter(pair -> pair.contains(other.getKey())).toList();
      if (other.getValue().vouchedFor() && own.stream().anyMatch(pair -> pair.contains(name))) {
        parted.run();
        return false;
      }
      if (own.size() >= quorum.majority() && other.getValue().report().gated()) {
        dissenters.add(other.getKey());
      }
    }
    if (all.size() - dissenters.size() < quorum.majority()
        || conflicts.stream().anyMatch(pair -> Collections.disjoint(pair, dissenters))) {
      return false;
    }
    outvoted = dissenters;
    others.keySet().removeAll(dissenters);
    return true;
  }

  private List<Set<String>> conflicts(SortedMap<String, History> all) {
    Map<Opening, Integer> seconded = new HashMap<>();
    all.values()
        .forEach(log -> log.openings().forEach(each -> seconded.merge(each, 1, Integer::sum)));
    seconded.values().removeIf(holders -> holders < quorum.majority());
    List<Set<String>> pairs = new ArrayList<>();
    all.forEach(
        (one, log) ->
            all.tailMap(one)
                .forEach(
                    (other, otherLog) -> {
                      Set<String> pair = new TreeSet<>(List.of(one, other));
                      if (pair.size() == 2 && log.conflictsWith(otherLog, seconded.keySet())) {
                        pairs.add(pair);
                      }
                    }));
    return pairs;
  }

  @Nullable String gatedBecause() {
    if (!floor.isKnown()) {
      return waitingFor;
    }
    return caughtUp ? null : "catching up; votes only for a member that has " + floor.last();
  }
}
