package dev.mayfly.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.FakeMember;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.testports.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SchedulerApiTest {
  private static final JobStatus JOB = FakeMember.job(JobState.RUNNING);

  private final List<String> notices = new ArrayList<>();

  @Test
  void followsARedirectAndRemembersTheLeader() throws IOException {
    try (var leader = new FakeMember(_ -> JOB);
        var follower = new FakeMember(_ -> leader.url())) {
      follower.leads = false;
      SchedulerApi api = api(follower.url(), leader.url());
      assertThat(api.status("j1")).isEqualTo(JOB);
      assertThat(api.status("j1")).isEqualTo(JOB);
      assertThat(follower.requests).hasSize(1);
    }
  }

  @Test
  void findsALeaderThatTheOthersKnowByItsOldPort() throws IOException {
    URI old = closedPort();
    try (var leader = new FakeMember(_ -> JOB);
        var first = new FakeMember(_ -> old);
        var second = new FakeMember(_ -> old)) {
      first.leads = false;
      second.leads = false;
      SchedulerApi api =
          FakeMember.api(WaitLimits.BRIEF, notices::add, first.url(), second.url(), leader.url());
      assertThat(api.status("j1")).isEqualTo(JOB);
    }
  }

  @Test
  void leavesAPausedMemberEvenWhileBlockedSendingToIt() throws IOException {
    var large = new SubmitRequest.Part(new byte[16 << 20], null);
    try (ServerSocket paused = silentPort();
        var leader = new FakeMember(_ -> JOB)) {
      var plan = new SubmitRequest("n", large, List.of(), "csv", List.of());
      assertThat(api(url(paused), leader.url()).submit("j1", plan)).isEqualTo(JOB);
    }
  }

  @Test
  void leavesAPausedMemberForALeaderThatTheProfileLacks() throws IOException {
    try (ServerSocket paused = silentPort();
        var leader = new FakeMember(_ -> JOB);
        var follower = new FakeMember(_ -> leader.url())) {
      follower.leads = false;
      follower.follows = leader.url();
      var limits = new WaitLimits(Duration.ofSeconds(20), Duration.ZERO);

      assertThat(FakeMember.api(limits, notices::add, url(paused), follower.url()).status("j1"))
          .isEqualTo(JOB);
    }
  }

  /** No probe finds a successor, as when the member itself will lead again. */
  @Test
  void leavesAConnectionThatAPowerCutLeftOpen() throws Exception {
    ServerSocket dying = silentPort();
    try (var other = new FakeMember(_ -> JOB)) {
      other.leads = false;
      var call = new FutureTask<>(() -> api(url(dying), other.url()).status("j1"));
      Thread.startVirtualThread(call);
      try (var _ = dying.accept()) {
        dying.close();
        assertThat(call.get()).isEqualTo(JOB);
      }
    }
  }

  @Test
  void staysWithASlowLeaderThatNobodyHasReplaced() throws IOException {
    FakeMember.Answers slowly =
        _ -> {
          Thread.sleep(1500);
          return JOB;
        };
    try (ServerSocket paused = silentPort();
        var leader = new FakeMember(slowly);
        var follower = new FakeMember(_ -> leader.url())) {
      follower.leads = false;
      assertThat(api(leader.url(), url(paused), follower.url()).status("j1")).isEqualTo(JOB);
      assertThat(leader.requests).hasSize(1);
    }
  }

  @Test
  void repeatsACallThatALiveLeaderNeverAnswers() throws IOException {
    AtomicInteger tries = new AtomicInteger();
    CountDownLatch end = new CountDownLatch(1);
    FakeMember.Answers losingTheFirst =
        _ -> {
          if (tries.incrementAndGet() == 1) {
            end.await();
          }
          return JOB;
        };
    try (var leader = new FakeMember(losingTheFirst)) {
      SchedulerApi api = FakeMember.api(WaitLimits.BRIEF, notices::add, leader.url());
      assertThat(api.reserve(ReserveRequest.of("key", "hash", 1, "out").build())).isEqualTo(JOB);
      assertThat(leader.requests).hasSizeGreaterThan(1).containsOnly(leader.requests.getFirst());
    } finally {
      end.countDown();
    }
  }

  @Test
  void keepsASlowCallWhoseRepeatsAreTurnedAway() throws IOException {
    AtomicInteger tries = new AtomicInteger();
    CountDownLatch twoRepeats = new CountDownLatch(2);
    FakeMember.Answers answeringOnlyTheFirst =
        _ -> {
          if (tries.incrementAndGet() == 1) {
            twoRepeats.await();
            return JOB;
          }
          twoRepeats.countDown();
          return new Refusal(Reason.UNAVAILABLE, "an earlier try has its turn", 1);
        };
    try (var leader = new FakeMember(answeringOnlyTheFirst)) {
      var limits = new WaitLimits(Duration.ofSeconds(20), Duration.ZERO);
      assertThat(FakeMember.api(limits, notices::add, leader.url()).status("j1")).isEqualTo(JOB);
    }
  }

  @Test
  void repeatsAWriteOfUnknownOutcomeWithTheSameBytes() throws IOException {
    AtomicInteger tries = new AtomicInteger();
    FakeMember.Answers flaky =
        _ ->
            switch (tries.incrementAndGet()) {
              case 1, 2 -> null;
              case 3 -> new Refusal(Reason.UNAVAILABLE, "no leader", 1);
              default -> JOB;
            };
    try (var member = new FakeMember(flaky)) {
      var request = ReserveRequest.of("key", "hash", 1, "out").build();
      assertThat(api(member.url()).reserve(request)).isEqualTo(JOB);
      assertThat(member.requests).hasSize(4).containsOnly(member.requests.getFirst());
    }
  }

  @Test
  void waitsOutOverloadAndSaysWhy() throws IOException {
    AtomicInteger tries = new AtomicInteger();
    var full = new Refusal(Reason.OVERLOADED, "1000 jobs are queued", 1);
    try (var member = new FakeMember(_ -> tries.incrementAndGet() == 1 ? full : JOB)) {
      assertThat(api(member.url()).status("j1")).isEqualTo(JOB);
      assertThat(notices).contains("1000 jobs are queued; trying again in 1 s");
    }
  }

  @Test
  void doesNotRepeatAFinalRefusal() throws IOException {
    var refusal = new Refusal(Reason.UNAUTHENTICATED, "unknown token");
    try (var member = new FakeMember(_ -> refusal)) {
      assertThatThrownBy(() -> api(member.url()).cancel("j1"))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.refusal()).isEqualTo(refusal));
      assertThat(member.requests).hasSize(1);
    }
  }

  @Test
  void reportsAClusterThatIsNotThereWithoutWaiting() throws IOException {
    URI closed = closedPort();
    assertThatThrownBy(() -> api(closed).jobs())
        .isInstanceOf(UnavailableException.class)
        .hasMessageContainingAll("no scheduler can be reached", closed.getAuthority());
  }

  /** A port forwarder does that while the scheduler behind it restarts. */
  @Test
  void waitsForAPortThatClosesDuringTheHandshake() throws IOException {
    try (ServerSocket forwarder = silentPort()) {
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                while (true) {
                  try (var connection = forwarder.accept()) {
                    connection.shutdownOutput();
                    var _ = connection.getInputStream().readAllBytes();
                  }
                }
              }));
      var limits = new WaitLimits(Duration.ofSeconds(3), Duration.ZERO);
      URI secure = URI.create("https://127.0.0.1:" + forwarder.getLocalPort());

      assertThatThrownBy(FakeMember.api(limits, notices::add, secure)::jobs)
          .hasMessageContaining("no scheduler led within 3 s");
    }
  }

  @Test
  void givesUpWithEachMembersReason() throws IOException {
    var limits = new WaitLimits(Duration.ofSeconds(3), Duration.ZERO);
    try (ServerSocket paused = silentPort();
        var gated = new FakeMember(_ -> new Refusal(Reason.UNAVAILABLE, "waiting for b", 1))) {
      gated.leads = false;
      SchedulerApi api = FakeMember.api(limits, notices::add, gated.url(), url(paused));
      assertThatThrownBy(api::jobs)
          .isInstanceOf(UnavailableException.class)
          .hasMessageContainingAll("waiting for b", "does not answer");
    }
  }

  private SchedulerApi api(URI... members) throws IOException {
    return FakeMember.api(WaitLimits.DEFAULT, notices::add, members);
  }

  /** As for a stopped process, the kernel accepts connections and nobody reads them. */
  private static ServerSocket silentPort() throws IOException {
    return new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
  }

  private static URI closedPort() throws IOException {
    return URI.create("http://127.0.0.1:" + TestPorts.reserve());
  }

  private static URI url(ServerSocket port) {
    return URI.create("http://127.0.0.1:" + port.getLocalPort());
  }
}
