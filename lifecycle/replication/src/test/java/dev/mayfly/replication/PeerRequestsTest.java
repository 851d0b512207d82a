package dev.mayfly.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class PeerRequestsTest {
  @TempDir Path root;

  @Test
  void aSecondSnapshotThatComesWhileTheFirstIsBeingStoredIsRefused() throws Exception {
    byte[] snapshot = someSnapshot();
    try (Members members = new Members(root, "a", "b", "c");
        LogFolder folder = new LogFolder(members.settings("a"))) {
      Ledger ledger = new Ledger();
      Receiver a = Receiver.start(members.settings("a"), folder, ledger);
      try (LocalRaft raft = a.raft()) {
        RaftGroupId group = a.group();

        // The ledger's lock holds up the load, and Ratis's own stands for a slow disk before it.
        synchronized (ledger) {
          FutureTask<byte[]> first;
          FutureTask<byte[]> second;
          synchronized (raft.server().getDivision(group)) {
            first = untilBlocked(a, PeerCall.SNAPSHOT, install(group, 100, snapshot));
            second = untilBlocked(a, PeerCall.SNAPSHOT, install(group, 200, snapshot));
          }

          assertThat(InstallSnapshotReplyProto.parseFrom(first.get()).getResult())
              .isEqualTo(InstallSnapshotResult.SUCCESS);
          assertThatThrownBy(second::get).hasMessageContaining("still loading the last snapshot");
        }
        Members.await("the load", () -> a.machine().appliedIndex() == 100);
      }
    }
  }

  @Test
  void aLogClosesWhileASnapshotWaitsToBeLoaded() throws Exception {
    byte[] snapshot = someSnapshot();
    try (Members members = new Members(root, "a", "b", "c");
        LogFolder folder = new LogFolder(members.settings("a"))) {
      Ledger ledger = new Ledger();
      Receiver a = Receiver.start(members.settings("a"), folder, ledger);
      var closing = new FutureTask<Void>(a.raft()::close, null);

      synchronized (a.delivery()) {
        a.requests().answer(a.leader(), PeerCall.SNAPSHOT, install(a.group(), 100, snapshot));
        Members.await("the load", () -> loaderWaitingFor(a.delivery()).isPresent());
        Thread loader = loaderWaitingFor(a.delivery()).orElseThrow();
        a.delivery().stop();
        Thread.ofPlatform().daemon().start(closing);
        Members.await("the close", () -> waitingFor(loader, "stopAndJoin").isPresent());
      }

      closing.get(60, TimeUnit.SECONDS);
      assertThat(a.machine().failure()).isNull();
      assertThat(ledger.entries()).isEmpty();
      assertThat(a.machine().appliedIndex()).isLessThan(100);

      Receiver next = Receiver.start(members.settings("a"), folder, ledger);
      try (LocalRaft _ = next.raft()) {
        assertThat(next.machine().appliedIndex()).isEqualTo(100);
        assertThat(ledger.entries()).isNotEmpty();
      }
    }
  }

  /** A member that wakes from a pause finds both leaders' entries waiting on its connections. */
  @Test
  void aNewLeadersEntryWaitsForOneThatIsBeingStored() throws Exception {
    try (Members members = new Members(root, "a", "b", "c");
        LogFolder folder = new LogFolder(members.settings("a"))) {
      Receiver a = Receiver.start(members.settings("a"), folder, new Ledger());
      try (LocalRaft _ = a.raft()) {
        afterAStalledEntry(a, PeerCall.APPEND, firstEntry("c", 2, a.group()));

        assertThat(a.raft().last()).isEqualTo(new Position(2, 0));
      }
    }
  }

  /** The old leader's thread stands still just after Ratis has checked its batch. */
  @Test
  void anEntryThatWasCheckedEarlierDoesNotReplaceAnAcknowledgedOne() throws Exception {
    try (Members members = new Members(root, "a", "b", "c");
        LogFolder folder = new LogFolder(members.settings("a"))) {
      Receiver a = Receiver.start(members.settings("a"), folder, new Ledger());
      try (LocalRaft raft = a.raft()) {
        var old = AppendEntriesRequestProto.parseFrom(firstEntry("b", 1, a.group()));
        var held = HeldEntries.of(old, raft.server().getDivision(a.group()));
        var stored = new FutureTask<>(() -> raft.append(old));
        Thread.ofPlatform().start(stored);
        Members.await("the end of the check", held::isHeld);

        var newer = AppendEntriesRequestProto.parseFrom(firstEntry("c", 2, a.group()));
        var answer = new FutureTask<>(() -> raft.append(newer));
        Thread.ofPlatform().start(answer);
        Members.await(
            "an answer or a wait", () -> answer.isDone() || waitingFor(raft, "append").isPresent());
        held.release();
        stored.get();

        assertThat(answer.get().getServerReply().getSuccess()).isTrue();
        assertThat(raft.last()).isEqualTo(new Position(2, 0));
      }
    }
  }

  @Test
  void aVoteWaitsForAnEntryThatIsBeingStored() throws Exception {
    try (Members members = new Members(root, "a", "b", "c");
        LogFolder folder = new LogFolder(members.settings("a"))) {
      Receiver a = Receiver.start(members.settings("a"), folder, new Ledger());
      try (LocalRaft _ = a.raft()) {
        var vote =
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(from("c", a.group()))
                .setCandidateTerm(2);
        afterAStalledEntry(a, PeerCall.VOTE, vote.build().toByteArray());

        assertThat(a.raft().last()).isEqualTo(new Position(1, 0));
      }
    }
  }

  @Test
  void aHeartbeatWaitsForNoOtherCall() throws Exception {
    try (Members members = new Members(root, "a", "b", "c");
        LogFolder folder = new LogFolder(members.settings("a"))) {
      Receiver a = Receiver.start(members.settings("a"), folder, new Ledger());
      try (LocalRaft raft = a.raft()) {
        var answer = new FutureTask<>(() -> raft.append(heartbeat("b", 1, a.group()).build()));
        synchronized (raft) {
          Thread.ofPlatform().start(answer);

          assertThat(answer.get(60, TimeUnit.SECONDS).getServerReply().getSuccess()).isTrue();
        }
      }
    }
  }

  /** Requires a call to wait for an entry whose term has been checked. */
  private static void afterAStalledEntry(Receiver a, PeerCall call, byte[] request)
      throws Exception {
    byte[] entry = firstEntry("b", 1, a.group());
    var stored = new FutureTask<>(() -> a.requests().answer(a.leader(), PeerCall.APPEND, entry));
    FutureTask<byte[]> answer;
    var log = (RaftLogBase) a.raft().server().getDivision(a.group()).getRaftLog();
    try (var _ = log.readLock()) {
      Thread storer = Thread.ofPlatform().start(stored);
      Members.await("the entry's check", () -> isIn(storer, "appendImpl"));
      answer = untilBlocked(a, call, request);
      assertThat(answer).isNotDone();
      assertThat(a.raft().term()).isEqualTo(1);
    }
    stored.get();
    answer.get();
  }

  private static boolean isIn(Thread thread, String method) {
    return isIn(thread.getStackTrace(), method);
  }

  private static boolean isIn(StackTraceElement[] stack, String method) {
    return Arrays.stream(stack).anyMatch(frame -> frame.getMethodName().equals(method));
  }

  /** Other tests' members load snapshots in this JVM too. */
  private static Optional<Thread> loaderWaitingFor(Delivery delivery) {
    return waitingFor(delivery, "reinitialize");
  }

  /** To join a thread is to wait for its monitor. */
  private static Optional<Thread> waitingFor(Object lock, String method) {
    return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
        .filter(thread -> Objects.toIdentityString(lock).equals(thread.getLockName()))
        .filter(thread -> isIn(thread.getStackTrace(), method))
        .flatMap(
            found ->
                Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.threadId() == found.getThreadId()))
        .findAny();
  }

  /** A member that hears only from the test. */
  private record Receiver(
      LocalRaft raft, LogMachine machine, Delivery delivery, PeerRequests requests, Member leader) {
    static Receiver start(LogSettings settings, LogFolder folder, Ledger ledger)
        throws IOException {
      Delivery delivery = new Delivery(ledger);
      AddressBook addresses = new AddressBook(settings);
      VoteFloor floor = new VoteFloor();
      floor.learn(List.of());
      var transport = new PeerTransport(addresses, new Handshake(settings), floor, new Fitness());
      var machine = new LogMachine(delivery, folder, Members.TUNING, () -> {});
      LocalRaft raft = LocalRaft.start(settings, machine, transport);
      var requests =
          new PeerRequests(
              new SelfReport(raft, floor, addresses, folder, delivery),
              new Succession("a", raft, floor, List.of(), () -> {}),
              new Growth(settings, settings, new Handshake(settings)),
              new Handshake(settings),
              () -> new Standing(0, 0, false, 0));
      return new Receiver(raft, machine, delivery, requests, addresses.other("b"));
    }

    RaftGroupId group() {
      return raft.server().getGroupIds().iterator().next();
    }
  }

  private byte[] someSnapshot() throws Exception {
    try (Members lone = new Members(root, "lone")) {
      lone.startAll();
      lone.commit(1, 1 << 20);
      lone.commit(1, 1 << 20);
      Members.await("a snapshot", () -> lone.node("lone").ledger().snapshotted);
      lone.stop("lone");
      return Files.readAllBytes(
          SnapshotStore.latestOf(lone.files("lone", "")).orElseThrow().getFile().getPath());
    }
  }

  private static FutureTask<byte[]> untilBlocked(Receiver to, PeerCall call, byte[] request) {
    var answer = new FutureTask<>(() -> to.requests().answer(to.leader(), call, request));
    Thread thread = Thread.ofPlatform().start(answer);
    Members.await("a lock", () -> thread.getState() == Thread.State.BLOCKED);
    return answer;
  }

  private static RaftRpcRequestProto.Builder from(String sender, RaftGroupId group) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFrom(sender, UTF_8))
        .setReplyId(ByteString.copyFrom("a", UTF_8))
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group));
  }

  private static AppendEntriesRequestProto.Builder heartbeat(
      String leader, long term, RaftGroupId group) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(from(leader, group))
        .setLeaderTerm(term)
        .setLeaderCommit(-1);
  }

  private static byte[] firstEntry(String leader, long term, RaftGroupId group) {
    return heartbeat(leader, term, group)
        .addEntries(
            LogEntryProto.newBuilder()
                .setTerm(term)
                .setMetadataEntry(MetadataProto.getDefaultInstance()))
        .build()
        .toByteArray();
  }

  private static byte[] install(RaftGroupId group, long index, byte[] snapshot) throws Exception {
    FileChunkProto.Builder file =
        FileChunkProto.newBuilder()
            .setFilename("sm/snapshot.1_" + index)
            .setTotalSize(snapshot.length)
            .setData(ByteString.copyFrom(snapshot))
            .setFileDigest(ByteString.copyFrom(MessageDigest.getInstance("MD5").digest(snapshot)))
            .setDone(true);
    return InstallSnapshotRequestProto.newBuilder()
        .setServerRequest(from("b", group).setCallId(index))
        .setLeaderTerm(1)
        .setSnapshotChunk(
            SnapshotChunkProto.newBuilder()
                .setRequestId("request-" + index)
                .setTermIndex(TermIndexProto.newBuilder().setTerm(1).setIndex(index))
                .addFileChunks(file)
                .setTotalSize(snapshot.length)
                .setDone(true))
        .build()
        .toByteArray();
  }
}
