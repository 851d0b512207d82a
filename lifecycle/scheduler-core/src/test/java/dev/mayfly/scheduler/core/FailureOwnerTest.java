package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.testports.KnownBug;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

  /** Waits out any pause, and returns the worker that has a task of the job then. */
  private ScriptedWorker awaitAttempt(String job) {
    for (int tenths = 0; tenths < 400; tenths++) {
      if (!rig.invocations.isEmpty()) {
        rig.dial();
      }
      rig.workers.removeIf(each -> each.got(ToWorker.MessageCase.DISMISS));
      for (ScriptedWorker worker : rig.workers) {
        if (worker.working && worker.grant.getLease().getJob().equals(job)) {
          return worker;
        }
      }
      rig.pass(Duration.ofMillis(100));
    }
    throw new AssertionError("the task was not tried again");
  }

  private void lose(ScriptedWorker worker, long starvedMs, @Nullable String report) {
    worker.starvedMs = starvedMs;
    worker.beat();
    worker.reset();
    rig.workers.remove(worker);
    if (report != null) {
      rig.handle(new Event.InvocationEnded(worker.invocation, Event.InvocationResult.DIED, report));
    }
    rig.passSeconds(2);
  }

  @ParameterizedTest
  @CsvSource({
    "Runtime.OutOfMemory signal: killed, 0, false, 3",
    "exit status 42, 5000, false, 20",
    "Runtime exited without providing a reason, 0, false, 20",
    "signal: segmentation fault, 0, false, 20",
    "signal: killed, 0, true, 21",
    ", 0, true, 21"
  })
  void lostWorkersEndAJobAsSoonAsTheEvidenceAgainstItAllows(
      String report, long starvedMs, boolean othersThrive, int lives) {
    String job = rig.submit(ANA, stage(1));
    int lost = 0;
    for (; rig.status(job).state() == JobState.RUNNING && lost <= lives; lost++) {
      ScriptedWorker worker = awaitAttempt(job);
      if (othersThrive) {
        awaitAttempt(rig.submit(BO, stage(1))).finish();
      }
      lose(worker, starvedMs, report);
    }

    assertThat(lost).isEqualTo(lives);
    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
  }

  @ParameterizedTest
  @CsvSource({
    ", 5000, true",
    "signal: killed, 0, false",
    "exit status 143, 0, false",
    ", 0, false"
  })
  void lostWorkersWithNoEvidenceAgainstATaskAreWaitedOut(
      String report, long starvedMs, boolean othersThrive) {
    String job = rig.submit(ANA, stage(1));
    for (int lost = 0; lost < 300; lost++) {
      ScriptedWorker worker = awaitAttempt(job);
      if (othersThrive) {
        awaitAttempt(rig.submit(BO, stage(1))).finish();
      }
      lose(worker, starvedMs, report);
    }
    assertThat(rig.status(job).waitingFor()).startsWith("workers: the worker");
    awaitAttempt(job).finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  /** An event has no reply in which the platform could report the end. */
  @ParameterizedTest
  @CsvSource({"exit status 3, 23", "Runtime.OutOfMemory signal: killed, 6"})
  void amongEventsALoneTaskThatEndsItsWorkersFailsThreeTriesLater(String report, int lives) {
    String job = rig.submit(ANA, stage(1));
    int lost = 0;
    for (; rig.status(job).state() == JobState.RUNNING && lost <= lives; lost++) {
      ScriptedWorker worker = awaitAttempt(job);
      lose(worker, 0, rig.watched.contains(worker.invocation) ? report : null);
    }

    assertThat(lost).isEqualTo(lives);
    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void workersAreWatchedOnlyUntilTheTaskGetsOverItsLosses() {
    String job = rig.submit(ANA, stage(1));
    for (int lost = 0; lost < 3; lost++) {
      lose(awaitAttempt(job), 0, null);
    }
    ScriptedWorker last = awaitAttempt(job);
    assertThat(rig.watched).containsExactly(last.invocation);

    last.commit(Commit.Kind.PERIODIC, 1);
    rig.submit(BO, stage(3));
    assertThat(rig.invocations).isNotEmpty().doesNotContainAnyElementsOf(rig.watched);
  }

  @Test
  void aTaskIsNotSuspectedWhileSoundOnesLoseWorkersToo() {
    String job = rig.submit(ANA, stage(1));
    for (int lost = 0; lost < 30; lost++) {
      ScriptedWorker worker = awaitAttempt(job);
      String other = rig.submit(BO, stage(1));
      if (lost == 3) {
        lose(awaitAttempt(other), 0, "signal: killed");
      }
      awaitAttempt(other).finish();
      lose(worker, 0, "signal: killed");
    }
    awaitAttempt(job).finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void storageThatKeepsLosingATasksObjectsIsWaitedOutWithPauses() {
    String job = rig.submit(ANA, stage(1), stage(1, 0));
    Instant began = rig.now;
    for (int lost = 0; lost < 25; lost++) {
      String segment = awaitAttempt(job).finish();
      rig.objects.remove(segment);
      awaitAttempt(job).fail(Failure.Cause.LOST_OBJECT, segment);
    }
    assertThat(rig.status(job).counts().rollbacks()).isEqualTo(25);
    assertThat(rig.status(job).waitingFor())
        .startsWith("storage: what task 0 of stage 'stage' wrote was lost or damaged 25 times");
    assertThat(Duration.between(began, rig.now)).isGreaterThan(Duration.ofMinutes(9));
    awaitAttempt(job).finish();
    awaitAttempt(job).finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void storageThatKeepsLosingAnAttemptsSpillsIsWaitedOutToo() {
    String job = rig.submit(ANA, stage(1));
    Instant began = rig.now;
    for (int lost = 0; lost < 25; lost++) {
      ScriptedWorker worker = awaitAttempt(job);
      String attempt = Layout.attemptFolder(worker.grant.getLease().getToken(), "w");
      worker.fail(Failure.Cause.LOST_OBJECT, Layout.jobFolder(job) + attempt + "0.state");
    }
    assertThat(Duration.between(began, rig.now)).isGreaterThan(Duration.ofMinutes(1));
    awaitAttempt(job).finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aJobThatKeepsFailingOnAHostLeavesItToOthers() {
    String failing = rig.submit(ANA, stage(500));
    failEverythingOn("host", Failure.Cause.STORAGE, 10);
    String sound = rig.submit(BO, stage(200));
    for (int tenths = 0; tenths < 100; tenths++) {
      if (!rig.invocations.isEmpty()) {
        rig.dial();
      }
      for (ScriptedWorker worker : List.copyOf(rig.workers)) {
        if (worker.working && worker.grant.getLease().getJob().equals(failing)) {
          worker.fail(Failure.Cause.STORAGE, "");
        } else if (worker.working) {
          worker.finish();
        }
      }
      rig.pass(Duration.ofMillis(100));
    }

    assertThat(rig.status(sound).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(failing).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void aHostThatCannotStoreAJobsCodeIsWaitedOutAndPassedOver() {
    String job = rig.submit(ANA, stage(1));
    failEverythingOn("full", Failure.Cause.HOST, 60);
    assertThat(rig.status(job).counts().failures()).isBetween(4L, 10L);
    assertThat(rig.status(job).waitingFor()).startsWith("workers: it broke (on full");

    awaitAttempt(job).finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, RUNNING", "false, 800, RUNNING", "false, 0, FAILED"})
  void checkpointsThatStayTheSameFailAJobUnlessStorageHoldsItUp(
      boolean awaitsStorage, long delayMsPerBeat, JobState state) {
    String job = rig.submit(ANA, stage(1));
    for (int life = 0; life < 6 && rig.status(job).state() == JobState.RUNNING; life++) {
      ScriptedWorker worker = awaitAttempt(job);
      worker.awaitsStorage = awaitsStorage;
      worker.delayMsPerBeat = delayMsPerBeat;
      rig.passSeconds(450);
      worker.timeLeftMs = 0;
      worker.commitNothing(Commit.Kind.HANDOFF);
    }

    assertThat(rig.status(job).state()).isEqualTo(state);
  }

  @Test
  void aChangedInputIsNotCalledALackOfProgress() {
    String job = rig.submit(ANA, stage(1));
    for (int tries = 0; tries < 2; tries++) {
      awaitAttempt(job)
          .fail(Failure.newBuilder().setCause(Failure.Cause.BAD_INPUT).setInputGone(true));
      rig.passSeconds(1);
    }

    assertThat(rig.status(job).failure().message()).isEqualTo("it broke");
  }

  @Test
  void aJobOutlastsAnOldBucketThatComesAndGoesTwiceBetweenTheLeadersLooks() {
    String job = rig.submit(ANA, stage(1));
    missInputTwice(job, rig.core.state().markers().floor() - 1);
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);

    missInputTwice(job, Long.MAX_VALUE);
    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void soItDoesOnAStoreThatSaysNothingOfItsDisk() {
    String job = rig.submit(ANA, stage(1));
    for (int visits = 0; visits < 2; visits++) {
      awaitAttempt(job)
          .fail(Failure.newBuilder().setCause(Failure.Cause.BAD_INPUT).setInputGone(true));
      rig.passSeconds(1);
    }

    KnownBug.shows(
        "k43-old-bucket-comes-and-goes-twice",
        "FAILED",
        () -> assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING));
  }

  private void missInputTwice(String job, long marker) {
    for (int visits = 0; visits < 2; visits++) {
      awaitAttempt(job)
          .fail(
              Failure.newBuilder()
                  .setCause(Failure.Cause.BAD_INPUT)
                  .setInputGone(true)
                  .setDiskMarker(marker));
      rig.passSeconds(1);
    }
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
