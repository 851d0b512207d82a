package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FailJob;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.Phases;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.ResumeSpec;
import dev.mayfly.proto.RollBack;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.JobState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that is submitted in phases commits once, and only what its one sender has planned. */
class PhasesTest {
  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;
  private String job = "";

  @BeforeEach
  void open() {
    tables.define(ANA, TableRig.creation("t"));
    tables.define(ANA, TableRig.creation("u"));
    job = idOf(rig.plan(ANA, idOf(rig.reserve(ANA, "")), phase(0, true), stage(1), stage(1, 0)));
  }

  private JobSpec.Builder phase(int number, boolean open) {
    return JobSpec.newBuilder()
        .setResume(ResumeSpec.newBuilder().setKeepMs(3_600_000))
        .setTransaction(
            TransactionSpec.newBuilder().addWrites(tables.write(WriteSpec.Action.COMMIT, "t")))
        .setPhases(Phases.newBuilder().setSender("first").setNumber(number).setOpen(open));
  }

  private List<String> finish(int tasks) {
    return IntStream.range(0, tasks).mapToObj(_ -> tables.workerOf(job).finish()).toList();
  }

  private List<List<Integer>> inputs() {
    return rig.core.state().job(job).stages().stream()
        .map(each -> each.spec().getInputsList())
        .toList();
  }

  private void failAwaiting(int phase) {
    rig.apply(
        LogRecord.newBuilder()
            .setFail(FailJob.newBuilder().setJob(job).setReason("gone").setAwaitedPhase(phase)));
  }

  @Test
  void itIsSealedOnlyAfterItsLastPhaseWhoeverLeads() {
    finish(2);
    rig.failOver();
    assertThat(rig.status(job).waitingFor()).contains("next statements");

    rig.plan(ANA, job, phase(1, false), stage(1), stage(1, 0).setCommits(true));
    rig.failOver();
    assertThat(inputs()).containsExactly(List.of(), List.of(0), List.of(), List.of(2));
    finish(1);
    tables.commit(job, 1, List.of());

    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(tables.entry("t").getVersion()).isEqualTo(2);
  }

  @Test
  void aTaskThatPlansNumbersTheStagesOfItsOwnPhase() {
    finish(2);
    rig.plan(ANA, job, phase(1, true), stage(1), stage(1, 0));
    finish(1);
    ScriptedWorker planner = tables.workerOf(job);
    Commit.Builder result = planner.prepare(Commit.Kind.FINISHED, planner.grant.getEnd());

    planner.send(
        result.setCheckpoint(
            result.getCheckpoint().toBuilder().addPlan(stage(1, 0)).addPlan(stage(1, 2))));

    assertThat(inputs().subList(3, 6)).containsExactly(List.of(2), List.of(2), List.of(4));
  }

  @Test
  void aPhaseIsAddedOnceInItsTurnAndOnlyByItsSender() {
    assertThat(refusalOf(rig.plan(ANA, job, phase(1, true), stage(1))).message())
        .contains("does not wait");
    finish(2);
    JobSpec.Builder others = phase(1, true);
    others.setPhases(others.getPhases().toBuilder().setSender("second"));
    assertThat(refusalOf(rig.plan(ANA, job, others, stage(1))).message())
        .contains("another client");
    assertThat(refusalOf(rig.plan(ANA, job, phase(2, true), stage(1))).message())
        .contains("does not wait");

    rig.plan(ANA, job, phase(1, true), stage(1));
    finish(1);
    assertThat(idOf(rig.plan(ANA, job, phase(1, true), stage(1)))).isEqualTo(job);

    assertThat(inputs()).hasSize(3);
  }

  @Test
  void aLaterPhaseMayReadOnlyWhatTheFirstHasPinned() {
    finish(2);
    JobSpec.Builder reading = phase(1, true);
    reading.setTransaction(
        reading.getTransaction().toBuilder()
            .addReads(ReadSpec.newBuilder().setId(tables.entry("u").getId()).setVersion(1)));

    assertThat(refusalOf(rig.plan(ANA, job, reading, stage(1))).message()).contains("pinned");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossOfWhatAPhaseMayBePlannedFromIsAConflict(boolean hasGoneOn) {
    String lost = finish(2).getFirst();
    if (hasGoneOn) {
      rig.plan(ANA, job, phase(1, true), stage(1));
    }

    rig.apply(
        LogRecord.newBuilder()
            .setRollBack(RollBack.newBuilder().setJob(job).addKeys(lost).setMaxPerTask(3)));

    assertThat(rig.status(job).needsANewPlan()).isTrue();
  }

  @Test
  void aLossWithinTheRunningPhaseOnlyRunsItsTaskAgain() {
    finish(2);
    rig.plan(ANA, job, phase(1, true), stage(1), stage(1, 0));
    String lost = finish(1).getFirst();

    rig.apply(
        LogRecord.newBuilder()
            .setRollBack(RollBack.newBuilder().setJob(job).addKeys(lost).setMaxPerTask(3)));

    assertThat(rig.status(job).stages())
        .extracting(each -> each.finished())
        .containsExactly(1, 1, 0, 0);
  }

  @Test
  void itFailsForAMissingPhaseOnlyWhileItWaitsForThatAndKeepsItsWork() {
    failAwaiting(1);
    finish(2);
    rig.plan(ANA, job, phase(1, true), stage(1));
    finish(1);
    failAwaiting(1);
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);

    failAwaiting(2);
    rig.plan(ANA, job, phase(2, false), stage(1).setCommits(true));

    assertThat(rig.status(job).canBeResumed()).isTrue();
    assertThat(tables.entry("t").getVersion()).isEqualTo(1);
  }
}
