package dev.mayfly.replication;

import java.util.HashMap;
import java.util.Map;

/**
 * Says which replies may be counted together. One of five members takes its floor from three
 * others, and the fourth may hold a reply that it has forgotten. To make a majority of that, the
 * fourth needs a later reply from one of the three, whose {@link StartMark} has changed. So a new
 * mark begins a new round, and only what was asked within a round counts in it. Each round dials
 * afresh, since an open connection may lead to a machine that the start replaced. Not thread-safe.
 */
final class Rounds {
  private final Map<String, Long> marks = new HashMap<>();
  private final boolean everyoneIsAsked;
  private long current;

  Rounds(Quorum quorum) {
    everyoneIsAsked = !quorum.startsWithOneSilent();
  }

  long current() {
    return current;
  }

  boolean isNew(String member, long mark) {
    return !everyoneIsAsked && !Long.valueOf(mark).equals(marks.get(member));
  }

  /** The caller must drop all that it has counted. */
  void begin(String member, long mark) {
    marks.put(member, mark);
    current++;
  }
}
