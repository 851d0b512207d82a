package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.CommitCheckpoint;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.state.rules.PlanLoad;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rig's cluster holds 10,000 tasks. */
class TaskRoomTest {
  private final Rig rig = new Rig(8);

  private ScriptedWorker workerOf(String job) {
    while (true) {
      for (ScriptedWorker worker : rig.workers) {
        if (worker.working && worker.grant.getLease().getJob().equals(job)) {
          return worker;
        }
      }
      assertThat(rig.workers).as("the workers that got no task of " + job).hasSizeLessThan(40);
      rig.dial();
    }
  }

  private void plan(String job, int tasks) {
    ScriptedWorker worker = workerOf(job);
    Commit.Builder result = worker.prepare(Commit.Kind.FINISHED, 100);
    worker.working = false;
    worker.send(result.setCheckpoint(result.getCheckpoint().toBuilder().addPlan(stage(tasks))));
    rig.passSeconds(1);
  }

  /** Runs the one task of the job's first stage as two. */
  private void splitAndFinish(String job) {
    ScriptedWorker worker = workerOf(job);
    Commit.Builder commit = worker.prepare(Commit.Kind.PERIODIC, 10);
    worker.grant = worker.grant.toBuilder().setEnd(50).build();
    worker.send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().addCuts(50)));
    worker.finish();
    workerOf(job).finish();
    assertThat(PlanLoad.tasks(rig.core.state())).isEqualTo(3);
  }

  private void cancel(String job) {
    rig.request(number -> new Event.Cancel(number, ANA, job));
    rig.passSeconds(1);
  }

  @Test
  void aPlanThatDoesNotFitWaitsAndItsRoomIsThenKept() {
    String first = rig.submit(ANA, stage(1));
    String second = rig.submit(BO, stage(1));
    workerOf(second);
    plan(first, 7000);
    plan(second, 7000);

    assertThat(PlanLoad.tasks(rig.core.state())).isEqualTo(7002);
    assertThat(rig.status(second).waitingFor()).contains("room for its next stages");
    assertThat(rig.status(second).counts().failures()).isZero();

    cancel(first);
    String later = idOf(rig.reserve(ANA, "later"));
    assertThat(refusalOf(rig.plan(ANA, later, stage(7000))).reason())
        .isEqualTo(Refusal.Reason.OVERLOADED);
    assertThat(
            rig.applied.stream()
                .filter(each -> each.record().hasSubmit())
                .toList()
                .getLast()
                .record()
                .getSubmit()
                .hasSpec())
        .isFalse();
    plan(second, 7000);
    assertThat(rig.status(second).stages().getLast().tasks()).isEqualTo(7000);
  }

  @Test
  void aPlanDoesNotWaitForTheRoomOfAJobThatWaitsForItsKey() {
    String holder = submitUnderOneKey(ANA, 1);
    workerOf(holder);
    String next = submitUnderOneKey(BO, 7000);
    assertThat(rig.status(next).waitingFor()).contains("another job with its key");

    plan(holder, 7000);

    assertThat(rig.status(holder).state()).isEqualTo(JobState.FAILED);
    assertThat(rig.status(holder).failure().message()).contains("submit it again");
    assertThat(workerOf(next).working).isTrue();
  }

  private String submitUnderOneKey(Event.Caller caller, int tasks) {
    TransactionSpec.Builder transaction =
        TransactionSpec.newBuilder()
            .setKey("day")
            .setStatementHash(caller.analyst())
            .addWrites(
                WriteSpec.newBuilder().setName(TableRig.name("")).setKind(WriteSpec.Kind.SCHEMA));
    String job = idOf(rig.reserve(caller, ""));
    return idOf(
        rig.plan(caller, job, JobSpec.newBuilder().setTransaction(transaction), stage(tasks)));
  }

  @Test
  void plansAndSubmitsOnTheirWayToTheLogCount() {
    String planner = rig.submit(ANA, stage(1));
    String other = idOf(rig.reserve(BO, "other"));
    workerOf(planner);
    rig.logStalled = true;
    rig.plan(BO, other, stage(7000));
    plan(planner, 7000);
    rig.logStalled = false;
    rig.passSeconds(1);

    assertThat(PlanLoad.tasks(rig.core.state())).isEqualTo(7001);
  }

  @Test
  void aJobThatOutgrowsTheClusterFails() {
    String job = rig.submit(ANA, stage(1));
    plan(job, 10_000);
    assertThat(rig.status(job).failure().message()).contains("10001 tasks", "at most 10000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobsOwnSplitsDoNotCountAgainstItsPlan(boolean mustWait) {
    String job = rig.submit(ANA, stage(1).setMinSplit(5), stage(1, 0));
    splitAndFinish(job);

    if (mustWait) {
      String other = rig.submit(BO, stage(1));
      plan(job, 9998);
      assertThat(rig.status(job).waitingFor()).contains("room for its next stages");
      rig.request(number -> new Event.Cancel(number, BO, other));
      rig.passSeconds(1);
    }
    plan(job, 9998);

    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
    assertThat(rig.status(job).stages().getLast().tasks()).isEqualTo(9998);
  }

  @Test
  void aJobsOwnSplitsDoNotCountAgainstTheMostTasksThatAJobMayPlan() {
    String job = rig.submit(ANA, stage(1).setMinSplit(5), stage(1, 0));
    splitAndFinish(job);

    // Straight to the log, since this cluster has no room for so many.
    ScriptedWorker planner = workerOf(job);
    Commit.Builder result = planner.prepare(Commit.Kind.FINISHED, 100);
    result.setCheckpoint(result.getCheckpoint().toBuilder().addPlan(stage(Limits.JOB_TASKS - 2)));
    rig.apply(
        LogRecord.newBuilder()
            .setCommit(CommitCheckpoint.newBuilder().setWorker(planner.id).setCommit(result)));

    assertThat(PlanLoad.tasks(rig.core.state())).isEqualTo(Limits.JOB_TASKS + 1);
  }

  @Test
  void jobsThatWaitForEachOtherDoNotWaitForEver() {
    String first = rig.submit(ANA, stage(1000), stage(1));
    String second = rig.submit(BO, stage(1000), stage(1));
    for (int round = 0;
        round < 3000 && rig.status(first).state() == rig.status(second).state();
        round++) {
      ScriptedWorker worker =
          rig.workers.stream().filter(each -> each.working).findFirst().orElseGet(rig::dial);
      if (worker.working && worker.grant.getLease().getStage() == 0) {
        worker.finish();
      } else if (worker.working) {
        plan(worker.grant.getLease().getJob(), 8500);
      }
    }
    assertThat(List.of(rig.status(first).state(), rig.status(second).state()))
        .containsExactlyInAnyOrder(JobState.RUNNING, JobState.FAILED);
    String left = rig.status(first).state() == JobState.RUNNING ? first : second;
    rig.passSeconds(1);
    assertThat(rig.status(left).waitingFor())
        .satisfiesAnyOf(
            wait -> assertThat(wait).isNull(), wait -> assertThat(wait).doesNotContain("room"));
  }
}
