package dev.mayfly.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls an election at once when there is plainly no leader: after a start, or when the leader's
 * port refuses connections. Only the member with the best log stands, so the vote doesn't split.
 * This only saves time. A leader that is merely silent is left to Ratis's election timeout.
 */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  private final String self;
  private final LocalRaft raft;
  private final VoteFloor floor;
  private final List<Prober<Report>> probers;
  private final Runnable wake;
  private final AtomicBoolean suspected = new AtomicBoolean(true);

  Succession(
      String self, LocalRaft raft, VoteFloor floor, List<Prober<Report>> probers, Runnable wake) {
    this.self = self;
    this.raft = raft;
    this.floor = floor;
    this.probers = probers;
    this.wake = wake;
  }

  void suspectVacancy() {
    suspected.set(true);
    wake.run();
  }

  /** Called over and over by one thread. */
  void step() {
    if (floor.isKnown() && suspected.getAndSet(false) && !settle()) {
      suspected.set(true);
    }
  }

  /** Stands for election at the leader's wish, as soon as it has the leader's last entry. */
  void takeOver(Position last) throws IOException {
    long deadline = System.nanoTime() + PeerLink.QUICK.toNanos();
    while (raft.last().isBefore(last) && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
    // A request that comes late must not unseat a later leader.
    if (raft.term() != last.term() || !raft.standForElection(last)) {
      throw new IOException("it lacks " + last + ", or that term is over");
    }
  }

  /** Returns false if it is worth looking again. */
  private boolean settle() {
    long term = raft.term();
    Position mine = raft.last();
    int voters = 0;
    boolean best = floor.allowsVote(term + 1, mine, false);
    for (Prober.Answer<Report> answer : Prober.askAll(probers)) {
      Report report = answer.report();
      if (report == null) {
        best &= answer.isDown();
      } else if (report.leading()) {
        return true;
      } else {
        int order = mine.compareTo(report.last());
        best &=
            report.term() <= term && (order != 0 ? order > 0 : self.compareTo(answer.name()) < 0);
        voters += report.gated() ? 0 : 1;
      }
    }
    if (raft.info().isLeader()) {
      return true;
    }
    boolean hasVoters = voters > 0 && voters >= new Quorum(probers.size() + 1).supporters();
    // A last entry of an earlier term means that an election has been tried since.
    if (!best || !hasVoters || mine.term() != term || !raft.info().isFollower()) {
      return false;
    }
    try {
      return raft.standForElection(mine);
    } catch (IOException e) {
      LOG.debug("Could not stand for election", e);
      return false;
    }
  }
}
