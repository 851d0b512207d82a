package dev.mayfly.replication;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's way out to the other members. It stands in for Ratis's gRPC transport, which has no hook
 * on outgoing calls, and so can neither send credentials nor hold back a candidate's own vote.
 */
final class PeerTransport implements ServerFactory, RaftServerRpc {
  private static final String PARAMETER = "mayfly.transport";

  /** Ratis creates this from its class name. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(PARAMETER, PeerTransport.class);
    }
  }

  private final AddressBook addresses;
  private final Handshake handshake;
  private final VoteFloor floor;
  private final Fitness fitness;
  private final AtomicLong moves = new AtomicLong();
  private final Map<String, Long> followedNanos = new ConcurrentHashMap<>();
  private @Nullable Ballot ballot;
  private @Nullable Acknowledgements acknowledgements;

  PeerTransport(AddressBook addresses, Handshake handshake, VoteFloor floor, Fitness fitness) {
    this.fitness = fitness;
    this.addresses = addresses;
    this.handshake = handshake;
    this.floor = floor;
    addresses.otherNames().forEach(this::noteFollowed);
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER, this, PeerTransport.class);
    return parameters;
  }

  PeerLink link(String name) {
    return new PeerLink(name, addresses, handshake, moves::incrementAndGet);
  }

  /** Grows while a long entry or a snapshot is on its way to another member. */
  long moves() {
    return moves.get();
  }

  void checkNotGivenWay(long term) throws IOException {
    if (term <= fitness.gaveWayIn) {
      throw new IOException("this member has given way");
    }
  }

  void noteFollowed(String follower) {
    followedNanos.put(follower, System.nanoTime());
  }

  /** Whether a majority has taken this member for its leader within that time. */
  boolean wasFollowedWithin(Duration time) {
    long since = System.nanoTime() - time.toNanos();
    return followedNanos.values().stream().filter(at -> at - since >= 0).count()
        >= addresses.quorum().supporters();
  }

  /** A candidate whose own floor refuses it asks nobody, so its vote for itself never counts. */
  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    Optional<RequestVoteReplyProto> refusal = floor.refusal(request);
    if (refusal.isPresent()) {
      return refusal.get();
    }
    String problem = fitness.problem;
    if (problem != null) {
      throw new IOException("this member does not stand: " + problem);
    }
    String voter = request.getServerRequest().getReplyId().toStringUtf8();
    try (PeerLink link = link(voter)) {
      return ballot(request.getCandidateTerm()).ask(voter, link, request);
    }
  }

  private synchronized Ballot ballot(long term) throws IOException {
    if (ballot == null || ballot.term < term) {
      ballot = new Ballot(term, addresses.quorum());
    } else if (ballot.term > term) {
      throw new IOException("the election has ended");
    }
    return ballot;
  }

  @Override
  public synchronized LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    if (acknowledgements == null || !acknowledgements.leader.equals(state)) {
      acknowledgements = new Acknowledgements(server, state, addresses.quorum());
    }
    return new FollowerFeed(server, acknowledgements, follower, this);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(addresses.self().host(), addresses.self().port());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("FollowerFeed sends entries");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("FollowerFeed sends snapshots");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    throw new UnsupportedOperationException("a leader resigns without naming a successor");
  }

  // Links belong to their users and find addresses in the book, so there is nothing to manage.

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception cause, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
