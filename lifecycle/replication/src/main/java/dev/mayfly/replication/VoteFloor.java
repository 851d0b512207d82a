package dev.mayfly.replication;

import java.util.Collection;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a started member must assume it had promised before, since its disk may be old or empty.
 *
 * <p>Any vote that it gave is known to the candidate, and any entry that it acknowledged is in the
 * leader's log. So the highest term and last entry of the other members bound both. For one of five
 * that is silent, see {@link Rounds}. Thread-safe, and public so that the simulator decides votes
 * with it.
 */
public final class VoteFloor {
  private boolean known;
  private long term;
  private Position last = Position.EMPTY;

  /**
   * Takes reports that were asked for after this member started. Later rounds can only lower the
   * last entry: a leader may have reported one that it never synced, and then lost it in a crash.
   * Each round is as good a bound as the first, which a restart would replace with it anyway.
   */
  public synchronized void learn(Collection<Report> reports) {
    Position highest = reports.stream().map(Report::last).reduce(Position.EMPTY, Position::max);
    if (!known) {
      // Ratis does not sync the rename that stores a term, so a power cut can leave a log ahead.
      term = Math.max(highest.term(), reports.stream().mapToLong(Report::term).max().orElse(0));
      last = highest;
      known = true;
    } else if (highest.isBefore(last)) {
      last = highest;
    }
  }

  public synchronized boolean isKnown() {
    return known;
  }

  public synchronized long term() {
    return term;
  }

  public synchronized Position last() {
    return last;
  }

  public synchronized boolean allowsLeader(long leaderTerm) {
    return known && leaderTerm >= term;
  }

  /** Holds for this member's vote for itself too. */
  public synchronized boolean allowsVote(
      long candidateTerm, Position candidateLast, boolean preVote) {
    return known && !candidateLast.isBefore(last) && (preVote || candidateTerm > term);
  }

  /** Returns the "no" that answers {@code request}, unless the floor leaves it to Raft's rules. */
  Optional<RequestVoteReplyProto> refusal(RequestVoteRequestProto request) {
    Position candidateLast = Position.of(TermIndex.valueOf(request.getCandidateLastEntry()));
    if (allowsVote(request.getCandidateTerm(), candidateLast, request.getPreVote())) {
      return Optional.empty();
    }
    RaftRpcReplyProto.Builder header =
        RaftRpcReplyProto.newBuilder()
            .setRequestorId(request.getServerRequest().getRequestorId())
            .setReplyId(request.getServerRequest().getReplyId());
    return Optional.of(
        RequestVoteReplyProto.newBuilder().setServerReply(header).setTerm(term()).build());
  }
}
