package dev.mayfly.replication;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * A candidate's votes in one term. Ratis can't take a vote back, so it is given none until a
 * majority has voted in one of the {@link Rounds}. Thread-safe.
 */
final class Ballot {
  final long term;
  private final Quorum quorum;
  private final Rounds rounds;
  private final Set<String> voters = new HashSet<>();

  Ballot(long term, Quorum quorum) {
    this.term = term;
    this.quorum = quorum;
    rounds = new Rounds(quorum);
  }

  /** Ratis calls this on a thread for each voter, which it interrupts when the election ends. */
  RequestVoteReplyProto ask(String voter, PeerLink link, RequestVoteRequestProto request)
      throws IOException {
    while (true) {
      long round = round();
      StartMark.Reply marked =
          StartMark.Reply.decode(link.call(PeerCall.VOTE, request.toByteArray(), PeerLink.SLOW));
      RequestVoteReplyProto reply = RequestVoteReplyProto.parseFrom(marked.body());
      if (request.getPreVote()
          || !reply.getServerReply().getSuccess()
          || awaitMajority(voter, marked.mark(), round)) {
        return reply;
      }
      link.hangUp();
    }
  }

  private synchronized long round() {
    return rounds.current();
  }

  /** Returns false if the voter must be asked again. */
  private synchronized boolean awaitMajority(String voter, long mark, long round)
      throws InterruptedIOException {
    if (!isWon() && rounds.isNew(voter, mark)) {
      rounds.begin(voter, mark);
      voters.clear();
    } else if (round == rounds.current()) {
      voters.add(voter);
    }
    notifyAll();
    try {
      while (!isWon() && round == rounds.current()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the election has ended");
    }
    return isWon();
  }

  private boolean isWon() {
    return voters.size() >= quorum.supporters();
  }
}
