package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.ToWorker;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StorageOutageTest {
  private final Rig rig = new Rig(50, Duration.ofSeconds(30));
  private final String job = rig.submit(ANA, stage(100));
  private final List<ScriptedWorker> workers = Stream.generate(rig::dial).limit(50).toList();

  private long lost() {
    return rig.status(job).counts().lost();
  }

  @Test
  void attemptsThatWaitForStorageTogetherAreNeitherStuckNorSlow() {
    workers.forEach(worker -> worker.positionsPerBeat = 1);
    rig.passSeconds(6);
    List<ScriptedWorker> heldUp = workers.subList(0, 10);
    heldUp.forEach(worker -> worker.awaitsStorage = true);
    rig.passSeconds(45);
    heldUp.forEach(worker -> worker.awaitsStorage = false);
    rig.passSeconds(10);
    assertThat(lost()).isZero();
    assertThat(workers).noneMatch(worker -> worker.got(ToWorker.MessageCase.YIELD));
  }

  @Test
  void fewThatWaitForStorageAreStuck() {
    workers.subList(0, 2).forEach(worker -> worker.awaitsStorage = true);
    rig.passSeconds(35);
    assertThat(lost()).isEqualTo(2);
  }

  @Test
  void taskThatSpinsDuringAnOutageIsStillStuck() {
    workers.subList(1, 50).forEach(worker -> worker.awaitsStorage = true);
    workers.getFirst().stuck = true;
    rig.passSeconds(35);
    assertThat(lost()).isEqualTo(1);
    assertThat(workers.getFirst().working).isFalse();
  }
}
