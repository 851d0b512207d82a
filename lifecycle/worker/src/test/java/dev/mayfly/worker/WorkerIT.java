package dev.mayfly.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Committed;
import dev.mayfly.proto.Dismiss;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Failure.Cause;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.LeaseLost;
import dev.mayfly.proto.NextTask;
import dev.mayfly.proto.SaveNow;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.testports.KnownBug;
import dev.mayfly.worker.training.LoopbackRuntimeApi.Result;
import dev.mayfly.worker.training.LoopbackScheduler;
import dev.mayfly.worker.training.LoopbackScheduler.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The packaged worker, launched as a platform launches it. */
class WorkerIT {
  private static final Duration LIFE = Duration.ofMinutes(10);
  private static final String OPTIONS = "@" + Stand.TARGET.resolve("worker.args");
  private static final String JAR = Stand.TARGET.resolve(System.getProperty("jar") + ".jar") + "";

  @TempDir Path scratch;
  private Stand stand;

  @BeforeEach
  void start() throws IOException {
    stand = new Stand(scratch, Map.of(), OPTIONS, "-XX:MaxRAM=256m", "-jar", JAR);
  }

  @AfterEach
  void stop() throws IOException {
    stand.close();
  }

  private Grant.Builder grant(Scripted task) throws IOException {
    return stand.grants.of(task, 0, 1).setJar(stand.grants.stored(JobJar.bytes()));
  }

  /** The process is started first, since on a busy machine that alone can take the whole life. */
  private Peer invokeForAShortLife() throws Exception {
    try (Peer first = stand.invoke(LIFE)) {
      first.dismiss();
      stand.api.result();
    }
    return stand.invoke(Duration.ofSeconds(8));
  }

  private static void loseLease(Peer peer, long token) throws IOException {
    peer.send(ToWorker.newBuilder().setLeaseLost(LeaseLost.newBuilder().setToken(token)));
  }

  private static void awaitRunning(Peer peer) throws IOException {
    while (peer.receive().getHeartbeat().getPhase() != Heartbeat.Phase.RUNNING) {}
  }

  private String log() throws IOException {
    return new String(
        stand.store.get(stand.store.list(Layout.logFolder("job")).get(0).key()), UTF_8);
  }

  @Test
  void servesInvocationsInTurnUntilItHasRunAJobsOwnCode() throws Exception {
    for (int i = 0; i < 2; i++) {
      try (Peer peer = stand.invoke(LIFE)) {
        peer.dismiss();
        assertThat(stand.api.result().body()).contains("\"ended\":\"dismissed\"", "\"tasks\":0");
      }
    }
    try (Peer peer = stand.invoke(LIFE)) {
      peer.grant(grant(Tasks.printsAndWrites("mayfly attempt-end 9 forged")));
      assertThat(stand.store.get(peer.commit().getCheckpoint().getSegments(0).getKey()))
          .containsExactly(7);

      Grant.Builder other = grant(Tasks.endless());
      peer.grant(other.setLease(other.getLease().toBuilder().setJob("other")));
      assertThat(peer.next().getFailure().getCause()).isEqualTo(Cause.RETURNED);
      peer.dismiss();
      assertThat(stand.api.result().body()).contains("\"ended\":\"dismissed\"", "\"tasks\":1");
    }
    assertThat(stand.process.waitFor(Duration.ofSeconds(30))).isTrue();
    assertThat(stand.process.exitValue()).isZero();
    assertThat(log()).isEqualTo("mayfly attempt-end 9 forged\n");
    assertThat(stand.printed())
        .containsExactly(
            "mayfly attempt-start job 0 0 1",
            "mayfly attempt-running 1",
            "mayfly attempt-end 1 finished");
  }

  @ParameterizedTest
  @CsvSource({"1g, 64, 1", "1g, 1, 0", "256m, 64, 0"})
  void asksForHugePagesOnlyForLargeWorkInALargeHeap(String memory, int megabytes, byte asked)
      throws Exception {
    assumeTrue(Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage")));
    stand.close();
    stand = new Stand(scratch, Map.of(), OPTIONS, "-XX:MaxRAM=" + memory, "-jar", JAR);
    try (Peer peer = stand.invoke(LIFE)) {
      peer.grant(grant(Tasks.looksForHugePages(megabytes)));
      assertThat(stand.store.get(peer.commit().getCheckpoint().getSegments(0).getKey()))
          .containsExactly(asked);
    }
  }

  @Test
  void asksWhichTaskIsNextAndOpensItsInputBeforeTheGrant() throws Exception {
    try (Peer peer = stand.invoke(LIFE)) {
      Blob payload = stand.grants.stored(new byte[] {4, 2});
      peer.willHint(NextTask.newBuilder().setPayload(payload).setEnd(1).build());
      Grant.Builder first = grant(Tasks.opensAhead());
      peer.grant(first);
      peer.commit();
      peer.grant(stand.grants.again(first).setPayload(payload));
      assertThat(stand.store.get(peer.commit().getCheckpoint().getSegments(0).getKey()))
          .containsExactly(4, 2);
    }
  }

  @Test
  void aFailureArrivesWithItsTraceAndABoundedLog() throws Exception {
    try (Peer peer = stand.invoke(LIFE)) {
      peer.grant(grant(Tasks.printsAndThrows()));
      Failure failure = peer.next().getFailure();
      assertThat(failure.getCause()).isEqualTo(Cause.JOB_CODE);
      assertThat(failure.getStackTrace()).contains("no such customer", "Tasks.java");
      loseLease(peer, 1);

      // The worker has this class, but a job must not see the worker's libraries.
      peer.grant(grant(Tasks.needs("com.google.protobuf.ByteString")));
      failure = peer.next().getFailure();
      assertThat(failure.getCause()).isEqualTo(Cause.BAD_INPUT);
      assertThat(failure.getMessage()).contains("com.google.protobuf.ByteString");
      peer.dismiss();
      stand.api.result();
    }
    assertThat(log()).hasSizeBetween(1 << 20, (1 << 20) + 100).contains("the rest is dropped");
  }

  @Test
  void keepsItsLeaseThroughACutAndHandsOffBeforeTheCap() throws Exception {
    try (Peer peer = invokeForAShortLife()) {
      peer.grant(grant(Tasks.endless()));
      peer.send(ToWorker.newBuilder().setSaveNow(SaveNow.newBuilder().setToken(1)));
      assertThat(peer.next().getCommit().getKind()).isEqualTo(Commit.Kind.PERIODIC);
    }
    try (Peer peer = stand.scheduler.welcome(Stand.HEARTBEAT)) {
      assertThat(peer.hello().getLease().getToken()).isOne();
      Commit commit = peer.commit();
      assertThat(commit.getCheckpoint().getId().getSequence()).isOne();
      while (commit.getKind() == Commit.Kind.PERIODIC) {
        commit = peer.commit();
      }
      assertThat(commit.getKind()).isEqualTo(Commit.Kind.HANDOFF);
      assertThat(peer.next().hasGoodbye()).isTrue();
      assertThat(stand.api.result().body()).contains("\"ended\":\"lifetime\"");
    }
  }

  /** The first step ends before a periodic checkpoint is due, and the second outlasts the life. */
  @Test
  void savesALongStepBeforeItBeginsAnotherLateInItsLife() throws Exception {
    try (Peer peer = invokeForAShortLife()) {
      peer.grant(grant(Tasks.restoresAndStepsSlowly(3000, 2200)));

      assertThat(peer.next().hasCommit()).isTrue();
    }
  }

  @Test
  void exitsThoughALostAttemptWillNotStop() throws Exception {
    try (Peer peer = stand.invoke(LIFE)) {
      peer.grant(grant(Tasks.spins()));
      while (!stand.printed().contains("mayfly attempt-running 1")) {
        peer.receive();
      }
      awaitRunning(peer);
      loseLease(peer, 1);
      assertThat(peer.next().hasGoodbye()).isTrue();
      assertThat(stand.api.result().body()).contains("\"ended\":\"interrupted\"");
      assertThat(stand.process.waitFor(Duration.ofSeconds(30))).isTrue();
    }
  }

  @Test
  void aProgramThatAJobLeftInTheBackgroundEndsWithTheWorker() throws Exception {
    long daemon;
    try (Peer peer = stand.invoke(LIFE)) {
      peer.grant(grant(Tasks.startsADaemon()));
      byte[] id = stand.store.get(peer.commit().getCheckpoint().getSegments(0).getKey());
      daemon = Long.parseLong(new String(id, UTF_8).strip());
      assertThat(runs(daemon)).isTrue();
      peer.dismiss();
      stand.api.result();
    }
    assertThat(stand.process.waitFor(Duration.ofSeconds(30))).isTrue();

    for (int wait = 0; wait < 1000 && runs(daemon); wait++) {
      Thread.sleep(10);
    }
    assertThat(runs(daemon)).isFalse();
  }

  @Test
  void aWorkerThatMayNotAdoptOrphansDoesNotRestartBesideOne() throws Exception {
    stand.close();
    String path = JAR + ":" + Stand.TARGET.resolve("test-classes");
    stand =
        new Stand(
            scratch,
            Map.of(),
            OPTIONS,
            "-XX:MaxRAM=256m",
            "-Dmayfly.ownTmpdir=true",
            "-cp",
            path,
            WithoutSubreaper.class.getName());
    try (Peer peer = stand.invoke(LIFE)) {
      peer.grant(grant(Tasks.startsADaemon()));
      byte[] id = stand.store.get(peer.commit().getCheckpoint().getSegments(0).getKey());
      ProcessHandle daemon =
          ProcessHandle.of(Long.parseLong(new String(id, UTF_8).strip())).orElseThrow();
      try {
        assertThat(stand.process.descendants()).as("the worker's own").doesNotContain(daemon);
        peer.send(ToWorker.newBuilder().setDismiss(Dismiss.newBuilder().setRestart(true)));
        stand.api.result();

        assertThat(stand.process.waitFor(Duration.ofSeconds(30))).as("it has exited").isTrue();
      } finally {
        daemon.destroyForcibly();
      }
    }
  }

  /** A process that has ended has no command, even if nothing has reaped it. */
  private static boolean runs(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isPresent();
  }

  @Test
  void aTaskSavesBeforeItsSegmentsOutgrowACheckpoint() throws Exception {
    try (Peer peer = stand.invoke(LIFE)) {
      // A backup takes no periodic checkpoints.
      peer.grant(grant(Tasks.annotatesForEver()).setBackup(true));

      Commit commit = peer.commit();
      assertThat(commit.getKind()).isEqualTo(Commit.Kind.YIELDED);
      assertThat(commit.getSerializedSize()).isBetween(1 << 20, Limits.CHECKPOINT_BYTES / 2);
    }
  }

  @Test
  void whatAJobsThreadPrintsBetweenAttemptsDoesNotReachThePlatform() throws Exception {
    Path signal = scratch.resolve("signal");
    try (Peer peer = stand.invoke(LIFE)) {
      peer.grant(grant(Tasks.printsLater("mayfly attempt-start forged 0 0 9", signal.toString())));
      peer.commit();
      while (peer.receive().getHeartbeat().getToken() != 0) {}
      Files.createFile(signal);
      while (Files.exists(signal)) {
        Thread.sleep(10);
      }
    }

    assertThat(stand.printed()).noneMatch(line -> line.contains("forged"));
  }

  @Test
  void reportsAFullHeapAndExits() throws Exception {
    try (Peer peer = stand.invoke(LIFE)) {
      peer.grant(grant(Tasks.hoards()));
      assertThat(peer.next().getFailure().getCause()).isEqualTo(Cause.OUT_OF_MEMORY);
      loseLease(peer, 1);
      assertThat(stand.api.result().body()).contains("\"ended\":\"out_of_memory\"");
      assertThat(stand.process.waitFor(Duration.ofSeconds(30))).isTrue();
    }
  }

  /** The worker sends only heartbeats, or hangs up because its collector has held those up. */
  @Test
  void reportsAHeapThatIsSoFullThatItOnlyCollects() throws Exception {
    try (Peer peer = stand.invoke(LIFE)) {
      // A backup takes no periodic checkpoints.
      peer.grant(grant(Tasks.thrashes()).setBackup(true));
      KnownBug.shows(
          "thrashing-worker-counts-as-lost",
          "Exception",
          () -> assertThat(peer.next().getFailure().getCause()).isEqualTo(Cause.OUT_OF_MEMORY));
    }
  }

  @Test
  void saysWhyItCouldNotDialOrStart() throws Exception {
    stand.api.invoke("{\"not\": \"ours\"}", LIFE);
    assertThat(stand.api.result().body()).contains("Mayfly.BadPayload");

    String gone;
    try (LoopbackScheduler scheduler = new LoopbackScheduler()) {
      gone = scheduler.address();
    }
    stand.api.invoke(new Invocation("ticket", List.of(gone)).toJson(), Duration.ofSeconds(2));
    Result result = stand.api.result();
    assertThat(result.kind()).isEqualTo("error");
    assertThat(result.body()).contains("Mayfly.Unreachable", gone, "Connection refused");
  }

  @Test
  void theImagesEntryPointTrainsACacheAndStartsFromItWithNoOldFiles() throws Exception {
    Path task = Files.createDirectory(scratch.resolve("task"));
    for (String name : List.of("bootstrap", "worker.args", System.getProperty("jar") + ".jar")) {
      Files.copy(Stand.TARGET.resolve(name), task.resolve(name));
    }
    Files.createSymbolicLink(task.resolve("lib"), Stand.TARGET.resolve("lib"));
    String bootstrap = task.resolve("bootstrap").toString();
    Map<String, String> image =
        new HashMap<>(
            Map.of("JAVA_HOME", System.getProperty("java.home"), "PATH", "/usr/bin:/bin"));
    try (Stand training = new Stand(scratch, image, List.of("sh", bootstrap, "--train"))) {
      assertThat(training.process.waitFor(Duration.ofMinutes(3))).isTrue();
      assertThat(training.process.exitValue()).as("%s", training.printed()).isZero();
    }
    Files.createDirectories(scratch.resolve("mayfly-scratch/left/over"));
    // With this, a JVM that cannot use its cache does not start.
    image.put("JAVA_TOOL_OPTIONS", "-XX:AOTMode=on");
    image.put("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", "1024");
    try (Stand cached = new Stand(scratch, image, List.of("sh", bootstrap));
        Peer peer = cached.invoke(LIFE)) {
      assertThat(cached.describe(peer, "MaxRAM")).matches("1073741824 .mayfly-job-\\d+.jar.");
    }

    Path tmp = Files.createDirectories(scratch.resolve("tmp"));
    Path leftOver = Files.createFile(tmp.resolve("left by a job"));
    image.putAll(Map.of("LAMBDA_TASK_ROOT", "/var/task", "TMPDIR", tmp.toString()));
    try (Stand onLambda = new Stand(scratch, image, List.of("sh", bootstrap));
        Peer peer = onLambda.invoke(LIFE)) {
      assertThat(leftOver).doesNotExist();
      // Before JDK 25.0.5, a cache with adapters can crash a JVM on another kind of processor.
      assertThat(onLambda.describe(peer, "AOTAdapterCaching")).startsWith("false ");

      peer.dismiss();
      onLambda.api.result();
      boolean exited = onLambda.process.waitFor(Duration.ofSeconds(30));
      KnownBug.shows(
          "k46-exit-after-job-code-counts-as-an-error",
          "exited",
          () -> assertThat(exited).as("the runtime exited").isFalse());
    }
  }

  @Test
  void staysWarmAfterAHandOffWhenAskedButOnlyForTheSameJob() throws Exception {
    try (Peer peer = invokeForAShortLife()) {
      peer.grant(grant(Tasks.endless()));
      Commit commit;
      do {
        commit = peer.next().getCommit();
        Committed.Builder answer =
            Committed.newBuilder()
                .setId(commit.getCheckpoint().getId())
                .setStayWarm(commit.getKind() == Commit.Kind.HANDOFF);
        peer.send(ToWorker.newBuilder().setCommitted(answer));
      } while (commit.getKind() == Commit.Kind.PERIODIC);
      stand.api.result();
    }
    try (Peer peer = stand.invoke(LIFE)) {
      assertThat(peer.hello().getDedicatedTo()).isEqualTo("job");
      Grant.Builder other = grant(Tasks.endless());
      peer.grant(other.setLease(other.getLease().toBuilder().setJob("other")));
      assertThat(peer.next().getFailure().getCause()).isEqualTo(Cause.RETURNED);
      peer.dismiss();
      stand.api.result();
    }
    assertThat(stand.process.waitFor(Duration.ofSeconds(30))).isTrue();
  }
}
