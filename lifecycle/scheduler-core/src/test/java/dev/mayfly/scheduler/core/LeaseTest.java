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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private final Rig rig = new Rig(100, Duration.ofSeconds(30));

  private long lost(String job) {
    return rig.status(job).counts().lost();
  }

  @Test
  void schedulersOwnPauseDoesNotCountAgainstWorkers() {
    String job = rig.submit(ANA, stage(1));
    rig.dial();
    rig.now = rig.now.plusSeconds(25);
    rig.passSeconds(3);
    assertThat(lost(job)).isZero();
  }

  @Test
  void anAttemptKeepsItsStartThroughASnapshot() {
    String job = rig.submit(ANA, stage(1));
    rig.dial().commit(Commit.Kind.HANDOFF, 10);
    ScriptedWorker second = rig.dial();
    second.commit(Commit.Kind.PERIODIC, 20);
    rig.failOver();
    second.dial(false);
    second.finish();
    assertThat(rig.core.attempts(job).orElseThrow().getLast().startPosition()).isEqualTo(10);
  }

  @Test
  void stalledLogEndsNoHealthyLease() {
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    rig.logStalled = true;
    worker.commit(Commit.Kind.PERIODIC, 10);
    worker.stuck = true;
    rig.passSeconds(45);
    rig.logStalled = false;
    rig.passSeconds(2);
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.DONE);
    assertThat(lost(job)).isZero();
  }

  @Test
  void loneResetHasAShortGraceAndACrowdALongOne() {
    String job = rig.submit(ANA, stage(40));
    List<ScriptedWorker> workers = Stream.generate(rig::dial).limit(40).toList();
    workers.getFirst().reset();
    rig.passSeconds(2);
    assertThat(lost(job)).isEqualTo(1);

    workers.stream().skip(1).forEach(ScriptedWorker::reset);
    rig.passSeconds(8);
    workers.stream().skip(1).forEach(worker -> worker.dial(true));
    rig.passSeconds(15);
    assertThat(lost(job)).isEqualTo(1);
  }

  /** Half of a fleet whose workers have been at their tasks for a while. */
  private List<ScriptedWorker> resetHalf(Rig large) {
    List<ScriptedWorker> half = large.dial(200, 1).subList(0, 100);
    large.passSeconds(3);
    half.forEach(ScriptedWorker::reset);
    return half;
  }

  @Test
  void aMassOfResetsIsBackedUpAtOnceAndTheBackupsTakeOver() {
    Rig large = new Rig(200);
    String job = large.submit(ANA, stage(200));
    resetHalf(large);
    large.passSeconds(2);

    List<ScriptedWorker> backups = large.dial(100, 1);

    assertThat(backups).allMatch(worker -> worker.got(ToWorker.MessageCase.GRANT));
    large.passSeconds(10);
    assertThat(large.status(job).counts().grants()).isEqualTo(300);
    assertThat(backups).noneMatch(worker -> worker.got(ToWorker.MessageCase.LEASE_LOST));
  }

  @Test
  void thoseThatReturnKeepTheirLeases() {
    Rig large = new Rig(200);
    large.submit(ANA, stage(200));
    List<ScriptedWorker> half = resetHalf(large);
    large.passSeconds(2);
    List<ScriptedWorker> backups = large.dial(100, 1);

    half.forEach(worker -> worker.dial(true));
    large.passSeconds(12);

    assertThat(half).noneMatch(worker -> worker.got(ToWorker.MessageCase.LEASE_LOST));
    assertThat(backups).allMatch(worker -> worker.got(ToWorker.MessageCase.LEASE_LOST));
  }

  @Test
  void noMassOfWorkersIsInvokedWhileTheCrowdIsComingBack() {
    Rig large = new Rig(200);
    large.submit(ANA, stage(200));
    List<ScriptedWorker> half = resetHalf(large);
    long before = large.core.cluster().invoked();

    for (ScriptedWorker worker : half) {
      large.pass(Duration.ofMillis(half.indexOf(worker) % 2 * 100L));
      worker.dial(true);
    }

    assertThat(large.core.cluster().invoked() - before).isLessThan(half.size() / 2);
  }

  @Test
  void resetsThatTrickleInAreACrowdToo() {
    String job = rig.submit(ANA, stage(10));
    List<ScriptedWorker> workers = Stream.generate(rig::dial).limit(10).toList();
    for (ScriptedWorker worker : workers) {
      worker.reset();
      rig.pass(Duration.ofMillis(200));
    }
    workers.forEach(worker -> worker.dial(true));
    assertThat(lost(job)).isZero();
  }

  @Test
  void reportedDeathHasNoGrace() {
    String job = rig.submit(ANA, stage(1));
    rig.dial().die();
    assertThat(lost(job)).isEqualTo(1);
    assertThat(rig.invocations).hasSize(1);
  }

  @Test
  void inheritedLeaseGetsAFullTermAndThenEnds() {
    String job = rig.submit(ANA, stage(1));
    rig.dial().silent = true;
    rig.passSeconds(9);
    rig.failOver();
    rig.passSeconds(9);
    assertThat(lost(job)).isZero();
    rig.passSeconds(2);
    assertThat(lost(job)).isEqualTo(1);
  }

  @Test
  void grantLostWithItsConnectionIsSentAgain() {
    rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    worker.working = false;
    worker.reset();
    worker.dial(false);
    assertThat(worker.working).isTrue();
    assertThat(worker.token()).isEqualTo(1);
  }

  @Test
  void grantThatIsStillArrivingIsNotSentAgain() {
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    worker.working = false;
    worker.receiving = true;
    rig.passSeconds(30);
    assertThat(worker.working).isFalse();
    assertThat(rig.status(job).counts().grants()).isOne();

    worker.receiving = false;
    rig.passSeconds(2);
    assertThat(worker.working).isTrue();
  }

  @Test
  void taskThatKillsItsWorkersFailsWithTheCause() {
    String job = rig.submit(ANA, stage(1));
    for (int i = 0; i < 20; i++) {
      assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
      rig.dial().die("exit status 9");
    }
    assertThat(rig.status(job).failure().message()).contains("exit status 9");
  }

  @Test
  void progressRestoresTheBudget() {
    String job = rig.submit(ANA, stage(1));
    for (int i = 1; i < 60; i++) {
      ScriptedWorker worker = rig.dial();
      worker.commit(Commit.Kind.PERIODIC, i);
      worker.die();
    }
    rig.dial().finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void badInputFailsAtOnceAndJobCodeOnTheThirdTry() {
    String bad = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    worker.fail(Failure.Cause.BAD_INPUT, "");
    assertThat(rig.status(bad).failure().message()).isEqualTo("it broke");

    String throwing = rig.submit(ANA, stage(1));
    for (int i = 0; i < 3; i++) {
      assertThat(rig.status(throwing).state()).isEqualTo(JobState.RUNNING);
      worker.fail(Failure.Cause.JOB_CODE, "");
      worker = rig.nextAttempt("host");
    }
    assertThat(rig.status(throwing).state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void badHostDoesNotUseUpBudgets() {
    String job = rig.submit(ANA, stage(8));
    ScriptedWorker good = rig.dial("good");
    List<ScriptedWorker> bad = Stream.generate(() -> rig.dial("bad")).limit(4).toList();
    for (int round = 1; round < 50; round++) {
      good.commit(Commit.Kind.PERIODIC, round);
      bad.stream()
          .filter(worker -> worker.working)
          .forEach(worker -> worker.fail(Failure.Cause.JOB_CODE, ""));
    }
    assertThat(bad).noneMatch(worker -> worker.working);
    rig.passSeconds(1);
    while (good.working) {
      good.finish();
    }
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(job).counts().failures()).isBetween(3L, 8L);
  }

  @Test
  void spinningTaskFailsInBoundedTime() {
    String job = rig.submit(ANA, stage(1));
    for (int tries = 0; tries < 4; tries++) {
      rig.dial().stuck = true;
      rig.passSeconds(32);
    }
    assertThat(rig.status(job).failure().message()).contains("no progress");
  }
}
