package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.JobState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a job's own failures may end it. */
class FailureOwnerTest {
  private final Rig rig = new Rig(4);

  /** For some seconds, starts workers on a host as they are invoked, and fails their attempts. */
  private void failEverythingOn(String host, Failure.Cause cause, int seconds) {
    for (int tenths = 0; tenths < 10 * seconds; tenths++) {
      if (!rig.invocations.isEmpty()) {
        rig.dial(host);
      }
      List.copyOf(rig.workers).stream()
          .filter(each -> each.working)
          .forEach(each -> each.fail(cause, ""));
      rig.workers.removeIf(each -> each.got(ToWorker.MessageCase.DISMISS));
      rig.pass(Duration.ofMillis(100));
    }
  }

  @Test
  void aTaskThatStorageRefusedGoesToAnotherHost() {
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker wrongKey = rig.dial("wrong key");
    wrongKey.fail(Failure.Cause.STORAGE, "");
    rig.passSeconds(1);
    assertThat(wrongKey.working).isFalse();
    assertThat(rig.invocations).isNotEmpty();
    assertThat(rig.dial("wrong key").working).isFalse();
    rig.dial("right key").finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void anHourOfStorageRefusalsIsWaitedOutWithFewTries() {
    String job = rig.submit(ANA, stage(1));
    failEverythingOn("host", Failure.Cause.STORAGE, 3600);
    assertThat(rig.status(job).waitingFor()).startsWith("storage: it broke (on host");
    assertThat(rig.status(job).counts().failures()).isBetween(100L, 130L);
    assertThat(rig.core.cluster().invoked()).isLessThan(1000);

    rig.passSeconds(30);
    ScriptedWorker worker = rig.nextAttempt("another");
    worker.commit(Commit.Kind.PERIODIC, 1);
    assertThat(rig.status(job).waitingFor()).isNull();
    worker.finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void anInputThatMayNotBeReadFailsTheJobWithinSeconds() {
    String job = rig.submit(ANA, stage(50));
    failEverythingOn("host", Failure.Cause.INPUT_DENIED, 3);
    assertThat(rig.status(job).failure().message()).contains("it broke");
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "900, 31"})
  void runningOutOfTimeEndsAJobAfterThreeLivesOfItsOwnTime(int excusedPermille, int lives) {
    String job = rig.submit(ANA, stage(1));
    for (int life = 0; life < lives; life++) {
      assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
      rig.nextAttempt("host")
          .fail(
              Failure.newBuilder()
                  .setCause(Failure.Cause.OUT_OF_TIME)
                  .setExcusedPermille(excusedPermille));
    }
    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void theTimeForWhichAHostStarvesATaskIsNotTimeStuck() {
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    worker.stuck = true;
    rig.passSeconds(400);
    worker.starvedMs = 200_000;
    rig.passSeconds(390);
    assertThat(rig.endings(job)).doesNotContain("STUCK");
    rig.passSeconds(20);
    assertThat(rig.endings(job)).contains("STUCK");
  }

  @ParameterizedTest
  @CsvSource({"0, false, FAILED", "5000, false, RUNNING", "5000, true, FAILED"})
  void twentyLostWorkersEndAJobUnlessTheirHostWasStarvingThem(
      long starvedMs, boolean crashes, JobState state) {
    String job = rig.submit(ANA, stage(1));
    for (int life = 0; life < 20; life++) {
      ScriptedWorker worker = rig.nextAttempt("host");
      worker.starvedMs = starvedMs;
      worker.beat();
      worker.working = false;
      if (crashes) {
        worker.die();
      } else {
        worker.reset();
      }
      rig.passSeconds(2);
    }
    assertThat(rig.status(job).counts().lost()).isEqualTo(20);
    assertThat(rig.status(job).state()).isEqualTo(state);
  }

  @Test
  void aCallMayBlockForMostOfAWorkersLife() {
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    worker.stuck = true;
    rig.passSeconds(480);
    worker.finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(job).counts().lost()).isZero();
  }
}
