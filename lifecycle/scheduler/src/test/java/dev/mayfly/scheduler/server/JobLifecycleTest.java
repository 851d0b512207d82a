package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.ToWorker.MessageCase;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.Release;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SignedIn;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One member, from the HTTP submit through the platform and a worker's socket to the manifest. */
class JobLifecycleTest {
  private static final byte[] ROWS = "n\n7\n".getBytes(UTF_8);

  @TempDir Path dir;

  @Test
  void invokesSeveralFunctionsInTurn() throws Exception {
    try (Rig rig = Rig.started(dir, 1, "--function=a,b,c")) {
      rig.api(0).submit("out", 6);

      StringBuilder called = new StringBuilder();
      for (int i = 0; i < 6; i++) {
        called.append(
            rig.platform.nextCall().path().replaceAll(".*functions/|:level-\\d+/invocations", ""));
      }
      assertThat(called.chars().sorted())
          .containsExactlyElementsOf("aabbcc".chars().boxed().toList());
    }
  }

  @Test
  void anOutputWhoseNewestManifestIsLostIsNotReadAsAnEarlierVersion() throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      ApiClient api = rig.api(0);
      String first = api.submit("out", 1);
      ScriptedWorker worker =
          rig.worker(ScriptedPlatform.payload(rig.platform.nextCall()).ticket());
      worker.greet(rig.dial(0));
      worker.awaitGrant();
      worker.finish(rig.store, ROWS);
      String older = api.awaitEnd(first).manifest();
      String second = api.submit(ApiClient.reservation("out", true), ApiClient.plan("empty", 0));
      String newest = api.awaitEnd(second).manifest();
      byte[] bytes = rig.store.get(newest);
      rig.store.delete(List.of(newest));
      ReserveRequest reader =
          ReserveRequest.of("reader", "hash", System.currentTimeMillis(), "next")
              .reads(List.of(older))
              .build();

      assertThat(api.refused("POST", "/v1/jobs", reader).message()).contains("lost version 2");
      assertThat(api.refused("GET", "/v1/vouch?output=out", "").message())
          .contains("lost version 2");

      rig.store.put(newest, bytes);
      assertThat(api.send("GET", "/v1/vouch?output=out", "").statusCode()).isEqualTo(200);
      assertThat(api.send("POST", "/v1/jobs", reader).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void onlyAGatewaysResultIsReservedUnseenAndItsSealStillReplacesNothing() throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      ApiClient api = rig.api(0);
      String[] gateway = {SignedIn.GATEWAY_HEADER, new Tickets(Rig.SECRET).gatewaySecret()};
      String result = GatewayKeys.RESULTS + "taken";
      for (String path : List.of("out", result)) {
        rig.store.put(new ManifestKey(path, 1, "unlogged").toString(), ROWS);
      }

      assertThat(
              api.send("POST", "/v1/jobs", ApiClient.reservation("out", false), gateway)
                  .statusCode())
          .isEqualTo(409);
      assertThat(api.send("POST", "/v1/jobs", ApiClient.reservation(result, false)).statusCode())
          .isEqualTo(409);
      var reserved = api.send("POST", "/v1/jobs", ApiClient.reservation(result, false), gateway);
      String job = ApiClient.parse(reserved, JobStatus.class).id();
      api.send("PUT", "/v1/jobs/" + job + "/plan", ApiClient.plan("empty", 0), gateway);

      assertThat(api.awaitEnd(job).failure().message()).contains(result, "is taken");
      assertThat(rig.store.list(result + "/")).hasSize(1);
    }
  }

  @Test
  void invokesGrantsAndPublishes() throws Exception {
    try (Rig rig = Rig.started(dir, 1, "--function=nightly", "--platform-region=eu-west-9")) {
      ApiClient api = rig.api(0);
      String job = api.submit("/out//daily/", 1);
      var poll = api.start("GET", "/v1/jobs/" + job + "?wait=60000", "");

      Exchange call = rig.platform.nextCall();
      assertThat(call.path())
          .isEqualTo("/2015-03-31/functions/nightly:level-%d/invocations", Release.CURRENT.level());
      assertThat(call.header("X-Amz-Invocation-Type")).isEqualTo("RequestResponse");
      assertThat(call.header("Authorization")).contains("platform-access/", "/eu-west-9/lambda/");
      Invocation invocation = ScriptedPlatform.payload(call);
      assertThat(invocation.schedulers())
          .containsExactly(Rig.HOST + ":" + rig.address(0).workerPort());

      ScriptedWorker worker = rig.worker(invocation.ticket());
      assertThat(worker.greet(rig.dial(0)).hasWelcome()).isTrue();
      assertThat(worker.awaitGrant().getCode().getInline().toByteArray()).containsExactly(1, 2, 3);
      worker.heartbeat(41);
      assertThat(worker.await(MessageCase.HEARTBEAT_ACK).getHeartbeatAck().getSequence())
          .isEqualTo(41);
      assertThat(poll).isNotDone();
      ObjectRef segment = worker.finish(rig.store, ROWS);

      JobStatus ended = ApiClient.parse(poll.join(), JobStatus.class);
      Manifest manifest = new Manifests(rig.store).newest("out/daily").orElseThrow();
      assertThat(ended.state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(ended.manifest()).isEqualTo(manifest.key().toString());
      assertThat(manifest.owner()).isEqualTo("ana");
      assertThat(manifest.columns()).containsExactly(new Manifest.Column("n", "BIGINT"));
      assertThat(manifest.files())
          .containsExactly(
              new Manifest.DataFile(
                  segment.getKey(), ROWS.length, 1, Integer.toUnsignedLong(segment.getCrc32C())));
      assertThat(rig.audit(0, "commit"))
          .singleElement()
          .satisfies(
              line -> {
                assertThat(line.get("outcome").asString()).isEqualTo("DONE");
                assertThat(line.get("worker").asString()).isEqualTo(worker.id());
                assertThat(line.get("predecessor").asString()).isEqualTo("0.0");
                assertThat(line.get("segments").get(0).asString()).isEqualTo(segment.getKey());
              });
      assertThat(api.metric("mayfly_commits_total{kind=\"finished\"}")).isEqualTo(1);
      Rig.eventually(
          "the analyst's cost is the job's",
          () -> {
            double dollars = api.awaitEnd(job).cost().dollars();
            return dollars > 0
                && api.metric("mayfly_cost_dollars_total{analyst=\"ana\"}") >= dollars * 0.999;
          });
      assertThat(api.metric("mayfly_log_append_seconds_count")).isPositive();

      Refusal taken = api.refused("POST", "/v1/jobs", ApiClient.reservation("out/daily", false));
      assertThat(taken.reason()).isEqualTo(Refusal.Reason.CONFLICT);
      Refusal foreign =
          api.as(Rig.BEN).refused("POST", "/v1/jobs", ApiClient.reservation("out/daily", true));
      assertThat(foreign.reason()).isEqualTo(Refusal.Reason.FORBIDDEN);
    }
  }

  @Test
  void aReportedDeathMovesTheTaskAndFencesTheZombie() throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      ApiClient api = rig.api(0);
      String job = api.submit("out", 1);
      Exchange call = rig.platform.nextCall();
      ScriptedWorker zombie = rig.worker(ScriptedPlatform.payload(call).ticket());
      zombie.greet(rig.dial(0));
      Grant first = zombie.awaitGrant();
      zombie.commit(Commit.Kind.PERIODIC, 40);
      zombie.await(MessageCase.COMMITTED);
      zombie.close();
      call.respond(ScriptedPlatform.crash("signal: killed"));

      ScriptedWorker successor = rig.welcomedWorker(0);
      assertThat(successor.awaitGrant().getHead().getPosition()).isEqualTo(40);
      zombie.greet(rig.dial(0));
      zombie.commit(Commit.Kind.FINISHED, 100);
      assertThat(zombie.await(MessageCase.LEASE_LOST).getLeaseLost().getToken())
          .isEqualTo(first.getLease().getToken());
      Rig.eventually("the late commit", () -> rig.audit(0, "commit").size() == 2);
      successor.finish(rig.store, ROWS);

      assertThat(api.awaitEnd(job).state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(rig.audit(0, "commit"))
          .extracting(line -> line.get("outcome").asString())
          .containsExactly("DONE", "FENCED", "DONE");
      Attempt lost = api.get("/v1/jobs/" + job + "/attempts", Attempt[].class)[0];
      assertThat(lost.ending()).isEqualTo("DIED");
      assertThat(lost.detail()).contains("signal: killed");
      assertThat(lost.fencedAt()).isPositive();
    }
  }

  @Test
  void outputThatStorageLostIsMadeAgainBeforeTheSeal() throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      String job = rig.api(0).submit("out", 2);
      ScriptedWorker worker = rig.welcomedWorker(0);
      worker.awaitGrant();
      ObjectRef lost = worker.finish(rig.store, ROWS);
      rig.store.delete(List.of(lost.getKey()));
      for (int task = 0; task < 2; task++) {
        worker.awaitGrant();
        worker.finish(rig.store, ROWS);
      }

      assertThat(rig.api(0).awaitEnd(job).counts().rollbacks()).isEqualTo(1);
      assertThat(new Manifests(rig.store).newest("out").orElseThrow().files())
          .hasSize(2)
          .allSatisfy(file -> assertThat(rig.store.get(file.key())).isEqualTo(ROWS));
    }
  }

  @Test
  void aRestartFromASnapshotKeepsCommitsAndLeases() throws Exception {
    try (Rig rig = Rig.started(dir, 1, "--snapshot-entries=2")) {
      String job = rig.api(0).submit("out", 5);
      ScriptedWorker worker = rig.welcomedWorker(0);
      for (int task = 0; task < 4; task++) {
        worker.awaitGrant();
        worker.finish(rig.store, ROWS);
      }
      worker.awaitGrant();
      // Snapshots are taken in the background, a moment after they fall due.
      Rig.eventually("a snapshot", () -> rig.newestSnapshot() >= 0);
      rig.stop(0);
      Files.writeString(rig.auditFile(0), "{\"record\":\"cut sho", StandardOpenOption.APPEND);
      rig.startAll();

      assertThat(worker.greet(rig.dial(0)).hasWelcome()).isTrue();
      worker.finish(rig.store, ROWS);
      JobStatus ended = rig.api(0).awaitEnd(job);
      assertThat(ended.state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(ended.counts().grants()).isEqualTo(5);
      assertThat(rig.audit(0, "restored")).hasSize(1);
    }
  }

  @Test
  void eventsReportThrottlingAndRefusalsButNotAcceptance() throws Exception {
    try (Rig rig = Rig.started(dir, 1, "--invocation-type=Event", "--dial=gateway.test:9")) {
      ApiClient api = rig.api(0);
      api.submit("out", 1);
      Exchange throttled = rig.platform.nextCall();
      assertThat(throttled.header("X-Amz-Invocation-Type")).isEqualTo("Event");
      assertThat(ScriptedPlatform.payload(throttled).schedulers())
          .containsExactly("gateway.test:9");
      throttled.respond(ScriptedPlatform.error(429, "TooManyRequestsException", "Rate exceeded"));

      Exchange refused = rig.platform.nextCall();
      assertThat(refused.body()).as("a new ticket, not a retry").isNotEqualTo(throttled.body());
      assertThat(api.get("/v1/cluster", ClusterStatus.class).throttled()).isEqualTo(1);
      refused.respond(ScriptedPlatform.error(404, "ResourceNotFoundException", "No function"));

      Exchange accepted = rig.platform.nextCall();
      assertThat(api.get("/v1/cluster", ClusterStatus.class).fleetProblem())
          .contains("404 ResourceNotFoundException: No function");
      accepted.respond(Response.empty(202));
      ScriptedWorker worker = rig.worker(ScriptedPlatform.payload(accepted).ticket());
      worker.greet(rig.dial(0));
      assertThat(worker.awaitGrant().getEnd()).isEqualTo(100);
      assertThat(api.get("/v1/cluster", ClusterStatus.class).invoked()).isEqualTo(3);
    }
  }

  @Test
  void anUnreachablePlatformIsNamedAsTheReasonForWaiting() throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      rig.platform.close();
      ApiClient api = rig.api(0);
      api.submit("out", 1);

      Rig.eventually(
          "a reason", () -> api.get("/v1/cluster", ClusterStatus.class).fleetProblem() != null);
      assertThat(api.get("/v1/cluster", ClusterStatus.class).fleetProblem())
          .contains("the call to the platform at http://127.0.0.1:");
    }
  }

  @Test
  void aNearlyFullDiskRefusesNewJobsButFinishesAcceptedOnes() throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      String accepted = rig.api(0).submit("accepted", 1);
      var reservation = ApiClient.reservation("reserved", false);
      String reserved = rig.api(0).reserve(reservation);
      rig.stop(0);
      rig.start(0, "--disk-reserve-bytes=" + Long.MAX_VALUE / 2);
      ApiClient api = rig.api(rig.leader());

      assertThat(
              List.of(
                  api.refused("POST", "/v1/jobs", ApiClient.reservation("new", false)),
                  api.refused("PUT", "/v1/jobs/" + reserved + "/plan", ApiClient.plan("test", 1))))
          .allMatch(r -> r.reason() == Refusal.Reason.OVERLOADED && r.retryAfterSeconds() > 0);
      var repeat = api.send("PUT", "/v1/jobs/" + accepted + "/plan", ApiClient.plan("test", 1));
      assertThat(repeat.statusCode()).isEqualTo(200);
      assertThat(api.reserve(reservation)).isEqualTo(reserved);
      ScriptedWorker worker = rig.welcomedWorker(0);
      worker.awaitGrant();
      worker.finish(rig.store, ROWS);
      assertThat(api.awaitEnd(accepted).state()).isEqualTo(JobState.SUCCEEDED);

      var removal = ReserveRequest.removal("rm", System.currentTimeMillis(), "accepted", 1);
      assertThat(api.awaitEnd(api.reserve(removal)).state()).isEqualTo(JobState.SUCCEEDED);
    }
  }

  /** Its heartbeats queue behind the frame, so the frame's bytes must stand for them. */
  @Test
  void aWorkerThatIsStillSendingALongFrameIsAnsweredAndKeepsItsLease() throws Exception {
    try (Rig rig = Rig.started(dir, 1, "--lease=4s")) {
      String job = rig.api(0).submit("out", 1);
      ScriptedWorker worker = rig.welcomedWorker(0);
      worker.awaitGrant();
      worker.sendRaw(ByteBuffer.allocate(Integer.BYTES).putInt(4 << 20).array());
      for (int piece = 0; piece < 60; piece++) {
        worker.sendRaw(new byte[1000]);
        Thread.sleep(100);
      }

      assertThat(rig.api(0).get("/v1/jobs/" + job, JobStatus.class).counts().lost()).isZero();
      worker.await(MessageCase.HEARTBEAT_ACK);
    }
  }

  @Test
  void aLongCheckpointIsCommittedAndReachesTheNextWorker() throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      rig.api(0).submit("out", 1);
      ScriptedWorker first = rig.welcomedWorker(0);
      LeaseRef lease = first.awaitGrant().getLease();
      String folder =
          Layout.jobFolder(lease.getJob())
              + Layout.attemptFolder(
                  lease.getToken(), WorkerIds.of(first.hello.getSecret().toByteArray()));
      Checkpoint.Builder checkpoint =
          Checkpoint.newBuilder()
              .setId(CheckpointId.newBuilder().setToken(lease.getToken()).setSequence(1));
      for (int i = 0; i < 200_000; i++) {
        checkpoint.addKept(ObjectRef.newBuilder().setKey(folder + i + ".state"));
      }
      first.send(
          FromWorker.newBuilder()
              .setCommit(
                  Commit.newBuilder()
                      .setLease(lease)
                      .setKind(Commit.Kind.HANDOFF)
                      .setCheckpoint(checkpoint)));
      first.await(MessageCase.COMMITTED);

      ScriptedWorker next = rig.welcomedWorker(0);
      // Its acknowledgement queues behind the grant.
      next.heartbeat(1);
      assertThat(next.awaitGrant().getHead().getKeptCount()).isEqualTo(200_000);
    }
  }
}
