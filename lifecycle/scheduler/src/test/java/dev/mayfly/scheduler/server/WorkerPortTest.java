package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerPortTest {
  private static Rig rig;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    rig = Rig.started(dir, 1);
  }

  @AfterAll
  static void stop() throws IOException {
    rig.close();
  }

  private static String dismissal(ScriptedWorker worker) throws IOException {
    ToWorker answer = worker.greet(rig.dial(0));
    assertThat(worker.awaitClose()).isEmpty();
    return answer.getDismiss().getReason();
  }

  private static double dropped(Rig from, String reason) {
    return from.api(0).metric("mayfly_connections_dropped_total{reason=\"" + reason + "\"}");
  }

  @Test
  void aWorkerThatCannotBeLetInIsToldWhy() throws Exception {
    Instant now = Instant.now();
    assertThat(dismissal(rig.worker(Rig.ticket("another cluster", now.plusSeconds(60)))))
        .contains("not signed by this cluster");
    assertThat(dismissal(rig.worker(""))).contains("not signed by this cluster");
    assertThat(dismissal(rig.worker(Rig.ticket(Rig.SECRET, now.minusSeconds(60)))))
        .contains("expired");
    ScriptedWorker newer = rig.worker();
    newer.hello.setProtocolVersion(99);
    assertThat(dismissal(newer)).contains("protocol 99");
    ScriptedWorker secretless = rig.worker();
    secretless.hello.setSecret(ByteString.empty());
    assertThat(dismissal(secretless)).contains("secret");
  }

  @Test
  void framesThatBreakTheProtocolCloseTheConnection() throws Exception {
    double before = dropped(rig, "malformed");
    ScriptedWorker large = rig.worker().attach(rig.dial(0));
    large.sendRaw(ByteBuffer.allocate(4).putInt(Limits.HELLO_BYTES + 1).array());
    ScriptedWorker garbled = rig.worker().attach(rig.dial(0));
    garbled.sendRaw(new byte[] {0, 0, 0, 2, -1, -1});
    ScriptedWorker early = rig.worker().attach(rig.dial(0));
    early.heartbeat(1);
    ScriptedWorker twice = rig.welcomedWorker(0);
    twice.send(FromWorker.newBuilder().setHello(twice.hello));
    ScriptedWorker huge = rig.welcomedWorker(0);
    huge.sendRaw(ByteBuffer.allocate(4).putInt(Limits.FRAME_BYTES + 1).array());

    for (ScriptedWorker worker : new ScriptedWorker[] {large, garbled, early, twice, huge}) {
      assertThat(worker.awaitClose()).isEmpty();
    }
    assertThat(dropped(rig, "malformed") - before).isEqualTo(5);
  }

  @Test
  void aWorkerThatFreezesInsideALongFrameIsDroppedLongBeforeASilentOne() throws Exception {
    ScriptedWorker frozen = rig.welcomedWorker(0);
    double before = dropped(rig, "silent");
    frozen.sendRaw(ByteBuffer.allocate(1000).putInt(Limits.FRAME_BYTES).array());

    frozen.awaitClose();

    assertThat(dropped(rig, "silent") - before).isEqualTo(1);
  }

  @Test
  void aWorkerThatNeverReadsIsDropped() throws Exception {
    ScriptedWorker deaf = rig.welcomedWorker(0);
    // It has no lease, so each heartbeat draws nothing but its acknowledgement.
    Rig.eventually(
        "the connection to close",
        () -> {
          try {
            for (int i = 0; i < 50_000; i++) {
              deaf.heartbeat(Long.MAX_VALUE);
            }
            return false;
          } catch (IOException closed) {
            return true;
          }
        });
    assertThat(dropped(rig, "slow_reader")).isEqualTo(1);
  }

  @Test
  void quietConnectionsAreClosed(@TempDir Path dir) throws Exception {
    String[] options = {
      "--hello-timeout=2s", "--silence-timeout=1s", "--heartbeat=100ms", "--lease=700ms"
    };
    try (Rig impatient = Rig.started(dir, 1, options)) {
      ScriptedWorker mute = impatient.worker().attach(impatient.dial(0));
      ScriptedWorker vanished = impatient.welcomedWorker(0);

      assertThat(mute.awaitClose()).isEmpty();
      vanished.awaitClose();
      assertThat(dropped(impatient, "no_hello")).isEqualTo(1);
      Rig.eventually("no connections", () -> impatient.api(0).metric("mayfly_connections") == 0);
    }
  }

  @Test
  void manyWorkersShareLogWritesAndEachTaskIsGrantedOnce(@TempDir Path dir) throws Exception {
    int tasks = 3000;
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try (threads;
        Rig busy = Rig.started(dir, 1, "--slots=200")) {
      ApiClient api = busy.api(0);
      String job = api.submit("out", tasks);
      for (int i = 0; i < 200; i++) {
        var _ =
            threads.submit(
                () -> {
                  ScriptedWorker worker = busy.welcomedWorker(0);
                  // Ends when the rig closes the socket.
                  while (true) {
                    worker.commit(Commit.Kind.FINISHED, worker.awaitGrant().getEnd());
                  }
                });
      }

      JobStatus ended = api.awaitEnd(job);
      assertThat(ended.state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(ended.counts().grants()).isEqualTo(tasks);
      assertThat(api.metric("mayfly_log_append_seconds_count")).isLessThan(tasks);
    }
  }
}
