package dev.mayfly.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * B replies to A, loses its disk, and takes its floor from C, D and E, which know nothing of that.
 * Then C replies to A. If A took that for a majority, B, D and E would be another.
 */
@Timeout(120)
class ForgottenReplyTest {
  @TempDir Path root;
  private Members members;
  private ServerSocket portOfA;

  /** No election times out, so only the first name stands, and it never steps down by itself. */
  @BeforeEach
  void letALead() throws IOException {
    members = new Members(root, "a", "b", "c", "d", "e");
    members.tuning = new LogTuning(Duration.ofMinutes(5), 1000, 1 << 20, 0);
    members.useRelays();
    members.startAll();
    members.commit(1);
    members.awaitAgreement();
    assertThat(members.leader().name()).isEqualTo("a");
  }

  @AfterEach
  void stop() {
    members.close();
    if (portOfA != null) {
      Wire.close(portOfA);
    }
  }

  @Test
  void aLeaderDoesNotCountAnAcknowledgementThatWasForgotten() throws Exception {
    List.of("c", "d", "e").forEach(name -> members.cut("a", name));
    Future<AppendOutcome> outcome = appendAndReach("b");
    // Entries go a batch at a time, so A has taken B's acknowledgement once the next has come.
    var _ = appendAndReach("b");
    restartBEmptyWhileAIsSilent();

    members.heal("a", "c");
    var _ = appendAndReach("c");
    var _ = appendAndReach("c");
    assertStaysOpen(outcome);

    members.heal("a", "d");
    assertThat(outcome.get()).isEqualTo(AppendOutcome.DONE);
  }

  /** The test stands in for A's Ratis, which would ask all four at once. */
  @Test
  void aCandidateDoesNotCountAVoteThatWasForgotten() throws Exception {
    Report before = report("b");
    members.stop("a");
    PeerTransport candidate = transport(members.settings("a"));
    FutureTask<Boolean> fromB = vote(candidate, "b", before);
    Thread asking = Thread.ofPlatform().daemon().start(fromB);
    Members.await("B's vote to be held", () -> fromB.isDone() || isHeld(asking));
    assertThat(report("b").term()).isEqualTo(before.term() + 1);
    restartBEmptyWhileAIsSilent();
    assertThat(report("b").term()).isEqualTo(before.term());

    FutureTask<Boolean> fromC = vote(candidate, "c", before);
    Thread.startVirtualThread(fromC);
    Members.await("C's vote", () -> report("c").term() > before.term());
    assertStaysOpen(fromC);

    Thread.startVirtualThread(vote(candidate, "d", before));
    assertThat(fromC.get()).isTrue();
  }

  private static boolean isHeld(Thread thread) {
    return List.of(thread.getStackTrace()).toString().matches(".*Object.wait.*awaitMajority.*");
  }

  private void restartBEmptyWhileAIsSilent() throws IOException {
    members.cut("a", "b");
    members.cut("b", "a");
    members.stop("b");
    members.wipe("b");
    members.start("b");
    members.awaitFloor("b");
  }

  private static void assertStaysOpen(Future<?> majority) {
    assertThatThrownBy(() -> majority.get(1, TimeUnit.SECONDS), "A counted what B has forgotten")
        .isInstanceOf(TimeoutException.class);
  }

  private Future<AppendOutcome> appendAndReach(String follower) {
    long index = report("a").last().index() + 1;
    Members.Node a = members.node("a");
    Future<AppendOutcome> outcome = a.log().append(a.ledger().leadingTerm, new byte[] {'x'});
    Members.await(follower + " to have " + index, () -> report(follower).last().index() == index);
    return outcome;
  }

  private Report report(String name) {
    return ((ReopeningLog) members.node(name).log()).log().report();
  }

  /** Makes A's calls, and answers those who call it back. */
  private PeerTransport transport(LogSettings settings) throws IOException {
    VoteFloor floor = new VoteFloor();
    floor.learn(List.of());
    Handshake handshake = new Handshake(settings);
    portOfA = new ServerSocket(settings.self().port(), 50, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(() -> greetCallers(handshake));
    return new PeerTransport(new AddressBook(settings), handshake, floor, new Fitness());
  }

  private void greetCallers(Handshake handshake) {
    while (!portOfA.isClosed()) {
      try (Socket socket = portOfA.accept()) {
        Wire.within(Duration.ofMillis(500), socket, _ -> handshake.accept(socket));
      } catch (IOException e) {
        // The caller has given up, or the test has ended.
      }
    }
  }

  private static FutureTask<Boolean> vote(PeerTransport candidate, String voter, Report before) {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFrom("a", UTF_8))
                    .setReplyId(ByteString.copyFrom(voter, UTF_8))
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(LocalRaft.GROUP)))
            .setCandidateTerm(before.term() + 1)
            .setCandidateLastEntry(
                TermIndexProto.newBuilder()
                    .setTerm(before.last().term())
                    .setIndex(before.last().index()))
            .build();
    return new FutureTask<>(() -> candidate.requestVote(request).getServerReply().getSuccess());
  }
}
