package dev.mayfly.replication;

import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * What a leader's followers have acknowledged in the current one of the {@link Rounds}. Ratis
 * commits by those figures. Thread-safe.
 */
final class Acknowledgements {
  final LeaderState leader;
  private final RaftServer.Division server;
  private final Rounds rounds;
  private final Map<FollowerInfo, Runnable> followers = new HashMap<>();

  Acknowledgements(RaftServer.Division server, LeaderState leader, Quorum quorum) {
    this.server = server;
    this.leader = leader;
    rounds = new Rounds(quorum);
  }

  /** {@code askAgain} is called when a round begins, and must not block. */
  synchronized void add(FollowerInfo follower, Runnable askAgain) {
    followers.put(follower, askAgain);
  }

  synchronized long round() {
    return rounds.current();
  }

  /**
   * Takes a follower's word that it has the log up to {@code index}, if it was asked in this round.
   */
  void count(FollowerInfo follower, long index, long mark, long askedIn) {
    String name = follower.getId().toString();
    if (isNew(name, mark)) {
      // Ratis holds this lock while it reads the figures, so it never mixes those of two rounds.
      synchronized (server) {
        beginRound(name, mark);
      }
    } else if (raise(follower, index, askedIn)) {
      leader.onFollowerSuccessAppendEntries(follower);
    }
  }

  private synchronized boolean isNew(String name, long mark) {
    return rounds.isNew(name, mark);
  }

  private synchronized boolean raise(FollowerInfo follower, long index, long askedIn) {
    return askedIn == rounds.current() && follower.updateMatchIndex(index);
  }

  private synchronized void beginRound(String name, long mark) {
    rounds.begin(name, mark);
    followers.forEach(
        (follower, askAgain) -> {
          forget(follower);
          askAgain.run();
        });
  }

  static void forget(FollowerInfo follower) {
    // The only method that lowers the match index.
    follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
  }
}
