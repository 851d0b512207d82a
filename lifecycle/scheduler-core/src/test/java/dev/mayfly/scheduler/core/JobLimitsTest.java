package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.Event.InvocationResult;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobLimitsTest {
  private final Rig rig = new Rig(2);

  private String submit(Event.Caller caller, JobSpec.Builder limits, int tasks) {
    return idOf(
        rig.plan(
            caller, idOf(rig.reserve(caller, "out" + rig.nextNumber())), limits, stage(tasks)));
  }

  private void end(ScriptedWorker worker) {
    worker.reset();
    rig.handle(new Event.InvocationEnded(worker.invocation, InvocationResult.RETURNED, ""));
  }

  @Test
  void aDeadlineOutlivesItsLeaderAndSaysWhatTheJobWaitedFor() {
    String job = submit(ANA, JobSpec.newBuilder().setDeadlineMs(5000), 1);
    rig.passSeconds(4);
    rig.failOver();
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
    rig.passSeconds(2);
    assertThat(rig.status(job).failure().message())
        .contains("deadline of 5 s", "waited for workers");
  }

  @Test
  void aWorkerThatIsLostInAnOutageIsBilledUntilItsLastCheckpoint() {
    String job = submit(ANA, JobSpec.newBuilder().setMaxDollars(0.001), 2);
    ScriptedWorker saving = rig.dial();
    rig.dial();
    rig.passSeconds(3);
    saving.commit(Commit.Kind.PERIODIC, 10);
    rig.now = rig.now.plus(Duration.ofHours(1));
    rig.failOver();
    rig.passSeconds(15);

    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
    assertThat(rig.status(job).stages().getFirst().cost().workerSeconds()).isEqualTo(3);
  }

  @Test
  void aJobThatIsCancelledJustAfterAnOutageIsNotBilledForIt() {
    String job = submit(ANA, JobSpec.newBuilder(), 1);
    ScriptedWorker saving = rig.dial();
    rig.passSeconds(3);
    saving.commit(Commit.Kind.PERIODIC, 10);
    rig.now = rig.now.plus(Duration.ofHours(1));
    rig.failOver();

    rig.request(number -> new Event.Cancel(number, ANA, job));

    assertThat(rig.status(job).state()).isEqualTo(JobState.CANCELLED);
    assertThat(rig.status(job).stages().getFirst().cost().workerSeconds()).isEqualTo(3);
  }

  @Test
  void aCostLimitCountsAttemptsThatAreStillRunning() {
    // Two workers of 2 GB spend this in 15 s.
    String job = submit(ANA, JobSpec.newBuilder().setMaxDollars(0.001), 2);
    ScriptedWorker worker = rig.dial();
    rig.dial();
    rig.passSeconds(14);
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
    rig.passSeconds(2);
    assertThat(rig.status(job).failure().message()).contains("cost limit of $0.001");
    assertThat(rig.status(job).cost().dollars()).isCloseTo(0.001, within(0.00003));
    assertThat(worker.working).isFalse();
  }

  @Test
  void priorityOrdersAnAnalystsOwnJobsAndNobodyElses() {
    String low = submit(ANA, JobSpec.newBuilder().setPriority(-1), 1);
    String high = submit(ANA, JobSpec.newBuilder().setPriority(5), 50);
    String other = submit(BO, JobSpec.newBuilder().setPriority(-9), 50);
    List<ScriptedWorker> workers = List.of(rig.dial(), rig.dial());
    for (int round = 0; round < 49; round++) {
      assertThat(workers)
          .extracting(each -> each.grant.getLease().getJob())
          .containsExactlyInAnyOrder(high, other);
      workers.forEach(ScriptedWorker::finish);
    }
    // The last task of the higher job has just been granted.
    assertThat(workers)
        .extracting(each -> each.grant.getLease().getJob())
        .containsExactly(high, low);
  }

  @Test
  void aHigherPriorityTakesAllOfItsAnalystsSlots() {
    submit(ANA, JobSpec.newBuilder(), 50);
    List<ScriptedWorker> workers = List.of(rig.dial(), rig.dial());
    submit(ANA, JobSpec.newBuilder().setPriority(1), 50);
    rig.passSeconds(1);
    assertThat(workers).allMatch(each -> each.got(ToWorker.MessageCase.YIELD));
  }

  @Test
  void everyBilledSecondBelongsToAJob() {
    String first = rig.submit(ANA, stage(1));
    rig.passSeconds(1);
    ScriptedWorker worker = rig.dial();
    rig.passSeconds(3);
    worker.finish();
    rig.pass(Duration.ofMillis(500));
    String second = rig.submit(BO, stage(1));
    rig.passSeconds(2);
    rig.request(number -> new Event.Cancel(number, BO, second));
    rig.pass(Duration.ofMillis(700));
    end(worker);
    rig.passSeconds(1);
    rig.failOver();

    assertThat(rig.status(first).stages().getFirst().cost().workerSeconds()).isEqualTo(3);
    assertThat(rig.status(first).cost().gbSeconds()).isEqualTo(2 * (1 + 3));
    assertThat(rig.status(first).cost().invocations()).isOne();
    assertThat(rig.status(second).cost().workerSeconds()).isEqualTo(3.2);
  }

  @ParameterizedTest(name = "a worker that says it started {0} s ago has cost {1} s")
  @CsvSource({"2, 2", "3600, 10", "-3600, 0"})
  void timeInThePlatformsQueueIsFreeAndAWrongClockChargesNoMoreThanTheCall(int age, int billed) {
    String job = rig.submit(ANA, stage(1));
    rig.passSeconds(10);
    ScriptedWorker worker = new ScriptedWorker(rig, "host", rig.invocations.removeFirst());
    worker.startedAtMs = rig.now.minusSeconds(age).toEpochMilli();
    rig.workers.add(worker);
    worker.dial(false);
    worker.finish();

    assertThat(rig.status(job).cost().workerSeconds()).isEqualTo(billed);
  }

  @Test
  void timeLeftIncludesLaterStagesAndNothingIsCompleteWhileATaskRuns() {
    String job = rig.submit(ANA, stage(1), stage(1, 0));
    ScriptedWorker worker = rig.dial();
    worker.positionsPerBeat = 10;
    rig.passSeconds(5);
    assertThat(rig.status(job).progress().secondsLeft()).isCloseTo(15, within(1.0));
    assertThat(rig.status(job).progress().done()).isCloseTo(0.25, within(0.02));
    rig.passSeconds(5);
    worker.finish();
    rig.passSeconds(11);

    assertThat(worker.position).isEqualTo(100);
    assertThat(rig.status(job).stages())
        .extracting(JobStatus.Stage::done)
        .containsExactly(1.0, 0.99);
    assertThat(rig.status(job).progress().done()).isLessThan(1);
    worker.finish();
    assertThat(rig.status(job).progress().done()).isOne();
  }

  @Test
  void aLaterStageWithPositionsInAnotherUnitDoesNotSwellTheTimeLeft() {
    String job =
        rig.submit(ANA, stage(1), stage(0, 0).addTasks(TaskSpec.newBuilder().setEnd(1L << 40)));
    rig.dial().positionsPerBeat = 10;
    rig.passSeconds(5);
    assertThat(rig.status(job).progress().secondsLeft()).isCloseTo(5, within(1.0));
  }
}
