package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.testports.TestPorts;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreeMembersTest {
  private static final byte[] ROWS = "n\n7\n".getBytes(UTF_8);

  @TempDir Path dir;

  @Test
  void followersPointAtTheLeaderAndAWorkerKeepsItsLeaseAcrossAFailover() throws Exception {
    try (Rig rig = Rig.started(dir, 3, "--election-timeout=1s")) {
      int leader = rig.leader();
      int follower = (leader + 1) % 3;
      String url = rig.api(leader).url();
      String job = rig.api(leader).submit("out", 2);
      Rig.eventually("the follower", () -> url.equals(rig.status(follower).leaderUrl()));

      String path = "/v1/jobs/" + job + "?wait=1";
      var redirect = rig.api(follower).send("GET", path, "");
      assertThat(redirect.statusCode()).isEqualTo(307);
      assertThat(redirect.headers().firstValue("Location")).hasValue(url + path);
      var relayed = rig.api(follower).send("GET", path, "", "Mayfly-Relay", "yes");
      assertThat(ApiClient.parse(relayed, JobStatus.class).id()).isEqualTo(job);

      List<String> addresses = ScriptedPlatform.payload(rig.platform.nextCall()).schedulers();
      assertThat(addresses).hasSize(3).first().asString().endsWith(":" + port(rig, leader));
      ScriptedWorker worker = rig.worker();
      assertThat(worker.greet(rig.dial(follower)).getRedirect().getLeader())
          .isEqualTo(addresses.getFirst());
      assertThat(worker.awaitClose()).isEmpty();
      worker.greet(rig.dial(leader));
      worker.awaitGrant();
      worker.finish(rig.store, ROWS);
      worker.awaitGrant();

      rig.stop(leader);
      int successor = rig.leader();
      assertThat(worker.greet(rig.dial(successor)).hasWelcome()).isTrue();
      worker.finish(rig.store, ROWS);
      JobStatus ended = rig.api(successor).awaitEnd(job);
      assertThat(ended.state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(ended.counts().grants()).isEqualTo(2);
      int other = 3 - leader - successor;
      Rig.eventually("the other member", () -> !rig.audit(other, "publish").isEmpty());
      assertThat(rig.audit(other, "commit")).hasSize(2).isEqualTo(rig.audit(successor, "commit"));
    }
  }

  private static int port(Rig rig, int member) {
    return rig.address(member).workerPort();
  }

  @Test
  void aLeaderWithoutAMajorityAcknowledgesNothingAndLetsGo() throws Exception {
    try (Rig rig = Rig.started(dir, 3, "--election-timeout=1s")) {
      int leader = rig.leader();
      ApiClient api = rig.api(leader);
      String job = api.submit("out", 1);
      ScriptedWorker worker = rig.welcomedWorker(leader);
      worker.awaitGrant();
      var poll = api.start("GET", "/v1/jobs/" + job + "?wait=60000", "");

      rig.stop((leader + 1) % 3);
      rig.stop((leader + 2) % 3);
      var read = api.start("GET", "/v1/jobs/" + job, "");
      var write = api.start("POST", "/v1/jobs", ApiClient.reservation("other", false));
      worker.commit(Commit.Kind.FINISHED, 100);

      assertThat(worker.awaitClose()).noneMatch(ToWorker::hasCommitted);
      assertThat(List.of(poll, read, write)).allMatch(reply -> reply.join().statusCode() == 503);
      assertThat(rig.status(leader).leader()).isFalse();
      assertThat(worker.greet(rig.dial(leader)).hasRedirect()).isTrue();
    }
  }

  @Test
  void anAdministratorOverridesTheWaitAndReplacesAMember() throws Exception {
    try (Rig rig = new Rig(dir, 3, "--election-timeout=1s")) {
      // An empty folder gets no override.
      for (int member = 0; member < 3; member++) {
        rig.start(member);
      }
      Rig.eventually(
          "both have a log",
          () -> rig.status(0).appliedIndex() > 0 && rig.status(1).appliedIndex() > 0);
      for (int member = 0; member < 3; member++) {
        rig.stop(member);
      }
      rig.start(0);
      rig.start(1);
      assertThat(rig.status(0).waitingFor()).contains("s2");
      assertThat(rig.api(0).refused("GET", "/v1/jobs", "").reason())
          .isEqualTo(Refusal.Reason.UNAVAILABLE);
      for (String route : List.of("/v1/member/override-wait", "/v1/members/replace")) {
        assertThat(rig.api(0).refused("POST", route, "").reason())
            .isEqualTo(Refusal.Reason.FORBIDDEN);
      }
      for (int member = 0; member < 2; member++) {
        var reply = rig.api(member).as(Rig.ADMIN).send("POST", "/v1/member/override-wait", "");
        assertThat(ApiClient.parse(reply, MemberStatus.class).name()).isEqualTo("s" + member);
      }

      ApiClient admin = rig.api(rig.leader()).as(Rig.ADMIN);
      int port = TestPorts.reserve();
      var unknown = Map.of("name", "s9", "host", "localhost", "port", port);
      assertThat(admin.refused("POST", "/v1/members/replace", unknown).message()).contains("s9");
      var moved = Map.of("name", "s2", "host", "localhost", "port", port);
      ApiClient.parse(admin.send("POST", "/v1/members/replace", moved), MemberStatus.class);
      rig.api(rig.leader()).submit("out", 1);
      assertThat(ScriptedPlatform.payload(rig.platform.nextCall()).schedulers())
          .contains("localhost:" + port(rig, 2));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"EC", "Ed25519"})
  void everyPortServesTls(String kindOfKey) throws Exception {
    Path keys = dir.resolve("keys.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                kindOfKey,
                "-dname",
                "CN=test",
                "-ext",
                "san=ip:" + Rig.HOST,
                "-storepass",
                "password",
                "-keystore",
                keys.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    try (Rig rig = new Rig(dir, 3, "--election-timeout=1s")) {
      rig.environment.put(Tls.KEYSTORE, keys.toString());
      rig.environment.put(Tls.TRUSTSTORE, keys.toString());
      rig.environment.put(Tls.PASSWORD, "password");
      int leader = rig.startAll().leader();
      assertThat(rig.status(leader).leaderUrl()).startsWith("https://");
      String job = rig.api(leader).submit("out", 1);

      SSLContext trust = Tls.fromEnvironment(rig.environment).clientContext();
      Socket secured = Tls.secure(trust, rig.dial(leader), Rig.HOST, port(rig, leader));
      ScriptedWorker worker = rig.worker();
      worker.greet(secured);
      worker.awaitGrant();
      worker.finish(rig.store, ROWS);
      assertThat(rig.api(leader).awaitEnd(job).state()).isEqualTo(JobState.SUCCEEDED);
    }
  }
}
