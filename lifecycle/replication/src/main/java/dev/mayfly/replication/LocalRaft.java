package dev.mayfly.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This process's Ratis server, and the few things that the log asks of it. Thread-safe. */
final class LocalRaft implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalRaft.class);
  static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.fromString("6d617966-6c79-4000-8000-000000000001"));

  private final ClientId client = ClientId.valueOf(UUID.randomUUID());
  private final RaftServer server;
  private final RaftServer.Division division;
  private final LogMachine machine;

  private LocalRaft(RaftServer server, LogMachine machine) throws IOException {
    this.server = server;
    this.division = server.getDivision(GROUP);
    this.machine = machine;
  }

  static LocalRaft start(LogSettings settings, LogMachine machine, PeerTransport transport)
      throws IOException {
    // Otherwise Ratis ends the process on some disk errors, without a word to the listener.
    ExitUtils.disableSystemExit();
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(settings.name()))
            .setGroup(RaftGroup.valueOf(GROUP, peers(settings)))
            .setStateMachine(machine)
            .setProperties(RatisOptions.of(settings))
            .setParameters(transport.asParameters())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      server.start();
      return new LocalRaft(server, machine);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  static List<RaftPeer> peers(LogSettings settings) {
    return settings.names().stream()
        .map(name -> RaftPeer.newBuilder().setId(name).build())
        .toList();
  }

  RaftServer server() {
    return server;
  }

  LogMachine machine() {
    return machine;
  }

  DivisionInfo info() {
    return division.getInfo();
  }

  long term() {
    return info().getCurrentTerm();
  }

  boolean leads(long term) {
    return info().isLeader() && term() == term && info().isAlive();
  }

  @Nullable String leader() {
    return Objects.toString(info().getLeaderId(), null);
  }

  long commitIndex() {
    return division.getRaftLog().getLastCommittedIndex();
  }

  Position last() {
    Position inLog = Position.of(division.getRaftLog().getLastEntryTermIndex());
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    return snapshot == null ? inLog : inLog.max(Position.of(snapshot.getTermIndex()));
  }

  /** Whether its disk has a log that is at least as far on as {@code place}. */
  boolean hasSynced(Position place) {
    Position last = last();
    return !last.isBefore(place) && syncedIndex() >= Math.min(last.index(), place.index());
  }

  private long syncedIndex() {
    RaftLog log = division.getRaftLog();
    return Math.max(log.getFlushIndex(), log.getSnapshotIndex());
  }

  /**
   * Whether the log ends in entries that a snapshot has overruled. Ratis votes and stands by them.
   */
  boolean hasOverruledTail() {
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    Position inLog = Position.of(division.getRaftLog().getLastEntryTermIndex());
    return snapshot != null
        && !inLog.equals(Position.EMPTY)
        && inLog.isBefore(Position.of(snapshot.getTermIndex()))
        && !machine.isBusyWithSnapshot();
  }

  boolean holds(Position entry) {
    return Position.of(division.getRaftLog().getTermIndex(entry.index())).equals(entry);
  }

  /** Changes whenever an entry is synced, committed or applied. It takes no lock. */
  List<Long> progress() {
    return List.of(division.getRaftLog().getFlushIndex(), commitIndex(), machine.appliedIndex());
  }

  /** Nearly always returns at once. */
  void awaitSynced(long index) throws IOException {
    long deadline = System.nanoTime() + PeerLink.SLOW.toNanos();
    while (syncedIndex() < index) {
      if (System.nanoTime() - deadline > 0 || !info().isAlive()) {
        throw new IOException("its disk has not synced entry " + index);
      }
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }

  /** When this returns, the entry is in the log or the future is complete. It may block. */
  CompletableFuture<RaftClientReply> submit(ByteString entry) {
    try {
      return server.submitClientRequestAsync(
          RaftClientRequest.newBuilder()
              .setClientId(client)
              .setServerId(server.getId())
              .setGroupId(GROUP)
              .setCallId(CallId.getAndIncrement())
              .setMessage(Message.valueOf(entry))
              .setType(RaftClientRequest.writeRequestType())
              .build());
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Ratis checks a batch's term under its lock, but stores it outside. A later leader's entries, a
   * snapshot or a vote must not come between the two, or an acknowledged entry could be lost. So
   * all of them take this object's lock. A heartbeat vouches for no entry, and does not wait.
   */
  AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    if (FollowerFeed.lastIndexOf(request) < 0) {
      return server.appendEntries(request);
    }
    synchronized (this) {
      return server.appendEntries(request);
    }
  }

  synchronized RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    return server.requestVote(request);
  }

  synchronized InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    // Ratis would take the second snapshot's index for the first one's state.
    if (machine().getLifeCycleState() == LifeCycle.State.PAUSED) {
      throw new IOException("it is still loading the last snapshot");
    }
    // To Ratis the members never change. It would store their list from this thread too, through
    // the same temporary file as the thread that applies entries, which stops if its write fails.
    return server.installSnapshot(
        request.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
  }

  synchronized boolean standForElection(Position last) throws IOException {
    // Ratis takes this request only from the current leader, if it knows one.
    RaftPeerId from = Objects.requireNonNullElse(info().getLeaderId(), server.getId());
    return server
        .startLeaderElection(
            StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(
                    RaftRpcRequestProto.newBuilder()
                        .setRequestorId(from.toByteString())
                        .setReplyId(server.getId().toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP)))
                .setLeaderLastEntry(
                    TermIndexProto.newBuilder()
                        .setTerm(last.term())
                        .setIndex(Math.max(0, last.index())))
                .build())
        .getServerReply()
        .getSuccess();
  }

  void resign() {
    try {
      server.transferLeadership(
          new TransferLeadershipRequest(
              client,
              server.getId(),
              GROUP,
              CallId.getAndIncrement(),
              null,
              PeerLink.QUICK.toMillis()));
    } catch (IOException e) {
      LOG.warn("Could not step down: {}", e.toString());
    }
  }

  /** Returns once the snapshot is written. Ratis then purges the log before it. */
  void snapshot() throws IOException {
    server.snapshotManagement(
        SnapshotManagementRequest.newCreate(
            client, server.getId(), GROUP, CallId.getAndIncrement(), PeerLink.SLOW.toMillis(), 1));
  }

  @Override
  public void close() {
    Wire.close(server);
  }
}
