package dev.mayfly.system.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.protocol.Limits;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.SchedulerPorts;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each door is tried while Alice's job runs, and her job must not notice. */
class AccessTest {
  @TempDir static Path folder;
  @AutoClose static TestCluster cluster;
  @AutoClose static MayflyClient alice;
  @AutoClose static MayflyClient bob;

  private Counting counting;
  private RunningJob job;
  private SchedulerPorts ports;

  @BeforeAll
  static void start() throws IOException {
    cluster =
        TestCluster.countingAttempts(
            folder,
            spec ->
                spec.schedulers(3)
                    .schedulerOption("hello-timeout", "5s")
                    .schedulerOption("idle-timeout", "1m"));
    alice = as(cluster.nodes().addUser("alice", false));
    bob = as(cluster.nodes().addUser("bob", false));
  }

  @BeforeEach
  void aliceSubmits() throws Exception {
    counting = Counting.of(folder, 1).holdingFrom(0);
    job =
        new RunningJob(
            cluster, alice.submit(counting.submission("alice/" + UUID.randomUUID())).id());
    counting.awaitHeld(1);
    ports = SchedulerPorts.of(cluster, cluster.nodes().leader());
  }

  @AfterEach
  void herJobIsExactAndNeverRestarted() throws Exception {
    counting.release();
    assertThat(job.awaitExact(counting).counts().grants()).isOne();
  }

  @Test
  void aDialBackNeedsAValidTicket() throws Exception {
    String foreign =
        new Tickets("another cluster's secret")
            .sign(new Tickets.Ticket(1, Instant.now().plusSeconds(600)));
    String expired = ticket(Instant.now().minusSeconds(1));
    for (String ticket : List.of("", foreign, expired, expired.replaceFirst("\\.", ".9"))) {
      try (Dial dial = new Dial(ports.workers())) {
        dial.send(FromWorker.newBuilder().setHello(Dial.hello(ticket)));

        assertThat(dial.receive().getDismiss().getReason()).contains("ticket");
        assertThat(dial.awaitHangUp()).isEmpty();
      }
    }
  }

  @Test
  void aTicketWithoutTheWorkersSecretCannotUseItsLease() throws Exception {
    LeaseRef lease =
        LeaseRef.newBuilder().setJob(job.id()).setToken(job.attempts().getFirst().token()).build();
    Checkpoint.Builder empty = Checkpoint.newBuilder().setPosition(counting.length());
    empty.setId(CheckpointId.newBuilder().setToken(lease.getToken()).setSequence(1));
    try (Dial dial = new Dial(ports.workers())) {
      Hello.Builder hello = Dial.hello(ticket(Instant.now().plusSeconds(600))).setLease(lease);
      assertThat(dial.send(FromWorker.newBuilder().setHello(hello)).receive().hasWelcome())
          .isTrue();
      assertThat(dial.receive().getLeaseLost().getToken()).isEqualTo(lease.getToken());

      dial.send(
          FromWorker.newBuilder()
              .setCommit(
                  Commit.newBuilder()
                      .setLease(lease)
                      .setCheckpoint(empty)
                      .setKind(Commit.Kind.FINISHED)));

      job.awaitFencedCommit(lease.getToken(), Commit.Kind.FINISHED);
      job.await("the commit is refused", status -> status.counts().fenced() > 0);
    }
  }

  @Test
  void framesHaveSizeLimitsAndADeadline() throws Exception {
    try (Dial silent = new Dial(ports.workers());
        Dial stranger = new Dial(ports.workers());
        Dial admitted = new Dial(ports.workers())) {
      stranger.send(ByteBuffer.allocate(4).putInt(Limits.HELLO_BYTES + 1).array());
      admitted.send(
          FromWorker.newBuilder().setHello(Dial.hello(ticket(Instant.now().plusSeconds(600)))));
      assertThat(admitted.receive().hasWelcome()).isTrue();
      admitted.send(ByteBuffer.allocate(4).putInt(Limits.FRAME_BYTES + 1).array());

      assertThat(stranger.awaitHangUp()).isEmpty();
      assertThat(silent.awaitHangUp()).isEmpty();
      admitted.awaitHangUp();
      assertThat(cluster.metric("mayfly_connections_dropped_total{reason=\"malformed\"}"))
          .isEqualTo(2);
    }
  }

  @Test
  void anOversizeRequestIsRefusedBeforeItsBodyIsSent() throws Exception {
    String head =
        "PUT /v1/jobs/%s/plan HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
            .formatted(job.id(), cluster.nodes().profile().token(), 1L << 32);
    try (Dial dial = new Dial(ports.api())) {
      assertThat(dial.send(head.getBytes(UTF_8)).awaitHangUp()).startsWith("HTTP/1.1 413");
    }
  }

  @Test
  void everyMemberWantsAKnownToken() throws Exception {
    List<String> routes =
        List.of(
            "GET /v1/jobs",
            "GET /v1/workers",
            "GET /metrics",
            "POST /v1/jobs",
            "POST /v1/jobs/" + job.id() + "/cancel",
            "POST /v1/member/override-wait",
            "POST /v1/members/replace");
    for (String member : TestCluster.MEMBERS) {
      for (String route : routes) {
        HttpRequest.Builder request = request(member, route);
        assertThat(TestCluster.send(request).statusCode()).as(route).isEqualTo(401);
        request.header("Authorization", "Bearer wrong");
        assertThat(TestCluster.send(request).statusCode()).as(route).isEqualTo(401);
      }
    }
  }

  @Test
  void onlyItsOwnerOrAnAdministratorCancelsAJob() throws Exception {
    assertForbidden(() -> bob.api().cancel(job.id()));

    for (MayflyClient allowed : List.of(bob, cluster.client())) {
      String bobs = bob.submit(Counting.of(folder, 1).holdingFrom(0).submission("bob")).id();
      assertThat(allowed.api().cancel(bobs).state()).isEqualTo(JobState.CANCELLED);
    }
  }

  @Test
  void onlyItsOwnerOrAnAdministratorReplacesAnOutput() throws Exception {
    new RunningJob(cluster, bob.submit(Counting.of(folder, 1).submission("bobs")).id())
        .awaitExact(Counting.of(folder, 1));
    Counting larger = Counting.of(folder, 2);
    Submission replacement = larger.submission("bobs").replacing(true);

    assertForbidden(() -> alice.submit(replacement));

    for (MayflyClient allowed : List.of(bob, cluster.client())) {
      new RunningJob(cluster, allowed.submit(replacement).id()).awaitExact(larger);
    }
  }

  @Test
  void onlyAnAdministratorChangesTheMembers() {
    assertForbidden(() -> bob.api().overrideWait(cluster.nodes().url("scheduler-2")));
    assertForbidden(
        () ->
            bob.api()
                .replaceMember(
                    cluster.nodes().url("scheduler-1"), "scheduler-2", "127.0.0.1", ports.raft()));
  }

  @Test
  void thePlatformWantsItsKey() throws Exception {
    for (String route :
        List.of("POST /2015-03-31/functions/mayfly-worker/invocations", "GET /admin/invocations")) {
      assertThat(TestCluster.send(request("platform", route)).statusCode()).isEqualTo(403);
    }
    var stranger = new PlatformClient(cluster.nodes().url("platform"), "mayfly", "wrong");

    assertThatThrownBy(() -> stranger.inject(Injection.all(FaultKind.KILL)))
        .isInstanceOfSatisfying(
            PlatformClient.Refused.class, refused -> assertThat(refused.status()).isEqualTo(403));
  }

  @Test
  void theStoreWantsItsKey() throws Exception {
    assertThat(TestCluster.send(request("storage-1", "GET /mayfly?list-type=2")).statusCode())
        .isEqualTo(403);
    var wrong =
        new StorageSettings(
            List.of(cluster.nodes().url("storage-1")),
            Secrets.BUCKET,
            new Credentials("mayfly", "wrong"));

    try (RemoteStore stranger = Stores.open(wrong)) {
      assertThatThrownBy(() -> stranger.put("planted", new byte[1])).hasMessageContaining("403");
    }
    assertThat(cluster.keys("planted")).isEmpty();
  }

  @Test
  void theRaftPortHangsUpOnWhoeverLacksTheSecret() throws Exception {
    long term = cluster.leaderStatus().term();
    try (Dial silent = new Dial(ports.raft());
        Dial guessing = new Dial(ports.raft())) {
      guessing.send(new byte[512]).awaitHangUp();
      silent.awaitHangUp();
    }

    assertThat(cluster.leaderStatus().term()).isEqualTo(term);
  }

  private static String ticket(Instant expires) throws IOException {
    String secret = cluster.nodes().environment().get("MAYFLY_CLUSTER_SECRET");
    return new Tickets(secret).sign(new Tickets.Ticket(1, expires));
  }

  /** A request with no credentials. */
  private static HttpRequest.Builder request(String node, String route) {
    String[] parts = route.split(" ", 2);
    return HttpRequest.newBuilder(cluster.nodes().url(node).resolve(parts[1]))
        .method(parts[0], HttpRequest.BodyPublishers.noBody());
  }

  private static MayflyClient as(String token) throws IOException {
    return MayflyClient.connect(cluster.nodes().profile().withToken(token));
  }

  private static void assertForbidden(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refused -> assertThat(refused.refusal().reason()).isEqualTo(Refusal.Reason.FORBIDDEN));
  }
}
