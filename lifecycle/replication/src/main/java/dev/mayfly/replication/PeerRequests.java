package dev.mayfly.replication;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/** Answers the other members: passes their calls to Ratis as far as the vote floor allows. */
final class PeerRequests implements PeerServer.Handler {
  private final LocalRaft raft;
  private final VoteFloor floor;
  private final AddressBook addresses;
  private final Succession succession;
  private final SelfReport self;
  private final Growth growth;
  private final Handshake handshake;
  private final Supplier<Standing> standing;
  private final StartMark mark = new StartMark();

  PeerRequests(
      SelfReport self,
      Succession succession,
      Growth growth,
      Handshake handshake,
      Supplier<Standing> standing) {
    this.standing = standing;
    this.handshake = handshake;
    this.growth = growth;
    this.self = self;
    raft = self.raft();
    floor = self.floor();
    addresses = self.addresses();
    this.succession = succession;
  }

  @Override
  public void admit(Handshake.Caller caller, PeerCall call, byte[] request) throws IOException {
    if (call == PeerCall.GROWTH) {
      return;
    }
    addresses.checkNames(caller.members());
    addresses.checkCurrent(caller.member());
    // These two are how a member learns of a replacement.
    if (call != PeerCall.HISTORY && call != PeerCall.MOVE) {
      addresses.checkMoves(caller.members());
    }
    if (call != PeerCall.MOVE) {
      // A member with no log may be the replacement of one that is only silent.
      boolean restarted = call == PeerCall.HISTORY && !StartMark.isEmpty(request);
      handshake.checkResident(caller, addresses, restarted);
    }
  }

  @Override
  public byte[] answer(Member caller, PeerCall call, byte[] request) throws IOException {
    return switch (call) {
      case REPORT -> mark.addAfter(self.report().encode());
      case HISTORY -> {
        mark.heard(caller.name(), request);
        yield self.history().encode();
      }
      case SHORTAGE -> self.folder().shortage().orElse("").getBytes(StandardCharsets.UTF_8);
      case STANDING -> standing.get().encode();
      case TAKE_OVER -> {
        succession.takeOver(Position.decode(request));
        yield new byte[0];
      }
      case GROWTH -> growth.answer(request, raft.last());
      case VOTE -> mark.addTo(vote(RequestVoteRequestProto.parseFrom(request)).toByteArray());
      case APPEND -> mark.addTo(append(AppendEntriesRequestProto.parseFrom(request)).toByteArray());
      case SNAPSHOT -> install(InstallSnapshotRequestProto.parseFrom(request)).toByteArray();
      case MOVE -> {
        addresses.move(AddressBook.parse(new String(request, StandardCharsets.UTF_8)));
        yield new byte[0];
      }
    };
  }

  @Override
  public void hungUp(Member caller) {
    if (caller.name().equals(raft.leader())) {
      succession.suspectVacancy();
    }
  }

  private RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    Optional<RequestVoteReplyProto> refusal = floor.refusal(request);
    if (refusal.isPresent()) {
      return refusal.get();
    }
    // Ratis ignores the vote of a member whose reply shows an empty log. The floor has made that
    // vote safe, and without it one full member and one emptied member could elect nobody.
    return raft.vote(request).toBuilder().clearLastEntry().build();
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    if (!follows(request.getLeaderTerm())) {
      return AppendEntriesReplyProto.newBuilder()
          .setResult(AppendResult.NOT_LEADER)
          .setTerm(floor.term())
          .build();
    }
    AppendEntriesReplyProto reply = raft.append(request);
    if (reply.getResult() == AppendResult.SUCCESS) {
      // Success must mean "synced" also for entries that an abandoned earlier call brought.
      raft.awaitSynced(FollowerFeed.lastIndexOf(request));
    }
    return reply;
  }

  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    if (!follows(request.getLeaderTerm())) {
      return InstallSnapshotReplyProto.newBuilder()
          .setResult(InstallSnapshotResult.NOT_LEADER)
          .setTerm(floor.term())
          .build();
    }
    return raft.install(request);
  }

  private boolean follows(long leaderTerm) throws IOException {
    if (!floor.isKnown()) {
      throw new IOException("it is waiting to hear from the other members");
    }
    return floor.allowsLeader(leaderTerm);
  }
}
