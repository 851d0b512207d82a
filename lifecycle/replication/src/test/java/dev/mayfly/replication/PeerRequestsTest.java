package dev.mayfly.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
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
            first = untilBlocked(a.requests(), a.leader(), install(group, 100, snapshot));
            second = untilBlocked(a.requests(), a.leader(), install(group, 200, snapshot));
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
        Members.await("the load", () -> someThreadIsIn("reinitialize"));
        a.delivery().stop();
        Thread.ofPlatform().daemon().start(closing);
        Members.await("the close", () -> someThreadIsIn("stopAndJoin"));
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

  private static boolean someThreadIsIn(String method) {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getMethodName().equals(method));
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
              new Growth(settings, settings, new Handshake(settings)));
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

  private static FutureTask<byte[]> untilBlocked(
      PeerRequests requests, Member caller, byte[] request) {
    var answer = new FutureTask<>(() -> requests.answer(caller, PeerCall.SNAPSHOT, request));
    Thread thread = Thread.ofPlatform().start(answer);
    Members.await("a lock", () -> thread.getState() == Thread.State.BLOCKED);
    return answer;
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
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFrom("b", UTF_8))
                .setReplyId(ByteString.copyFrom("a", UTF_8))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group))
                .setCallId(index))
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
