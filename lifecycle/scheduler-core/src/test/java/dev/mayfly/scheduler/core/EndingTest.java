package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Writing;
import dev.mayfly.scheduler.api.JobState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What held up the ends of stages on thousands of workers, each cause by itself. */
class EndingTest {
  private Rig rig = new Rig(10);

  private static StageSpec.Builder scan(int tasks, long positions) {
    return stage(0)
        .setMinSplit(1)
        .addAllTasks(Collections.nCopies(tasks, TaskSpec.newBuilder().setEnd(positions).build()));
  }

  /** Returns the one worker of ten that has 80 s left when the others are about to finish. */
  private ScriptedWorker oneRunsLate() {
    rig.submit(ANA, scan(10, 200));
    List<ScriptedWorker> workers = rig.dial(10, 10);
    workers.getFirst().positionsPerBeat = 4;
    rig.passSeconds(15);
    return workers.getFirst();
  }

  @Test
  void aTaskWhoseOneSaveWasSlowIsStillSplit() {
    ScriptedWorker late = oneRunsLate();
    // A worker expects its second save to take up to three times as long as its first.
    late.saveMs = 3 * 17_000;
    rig.passSeconds(5);
    assertThat(late.askedToCut()).isTrue();
  }

  @Test
  void aRequestToCutThatWasLostWithItsConnectionIsRepeated() {
    ScriptedWorker late = oneRunsLate();
    rig.passSeconds(4);
    assertThat(late.inbox.removeIf(ToWorker::hasSaveNow)).isTrue();
    late.reset();
    late.dial(false);
    rig.pass(Duration.ofMillis(400));
    assertThat(late.askedToCut()).isTrue();
  }

  @Test
  void aStoreThatAllWritersFilledDoesNotMakeTheLastTasksPiecesLong() {
    rig = new Rig(100);
    String job = rig.submit(ANA, scan(100, 200));
    List<ScriptedWorker> workers = rig.dial(100, 10);
    ScriptedWorker late = workers.getFirst();
    late.positionsPerBeat = 4;
    rig.passSeconds(10);
    workers.forEach(each -> each.saveMs = 3000);
    late.wrote(50_000_000, 1);
    writeAmong(workers, 4_000_000);
    // The last few writers are slow by themselves.
    writeAmong(workers.subList(0, 4), 1_000_000);
    rig.passSeconds(5);

    late.cut(late.position);
    assertThat(rig.status(job).counts().splits()).isGreaterThan(15);
  }

  private void writeAmong(List<ScriptedWorker> crowd, long bytesPerSecond) {
    for (int turn = 0; turn < 40; turn++) {
      crowd.forEach(each -> each.writing(Writing.State.WRITES, 0));
      crowd.getFirst().wrote(3 * bytesPerSecond, 3);
    }
    crowd.forEach(each -> each.writing(Writing.State.DONE, 0));
  }

  @Test
  void pausesThatKeepPassingInTheMiddleOfAScanGetFewRemedies() {
    rig = new Rig(220);
    String job = rig.submit(ANA, scan(200, 100));
    List<ScriptedWorker> workers = rig.dial(200, 1);
    rig.passSeconds(20);
    for (ScriptedWorker paused : workers.subList(0, 20)) {
      // A collector runs when a flush has let go of a large table.
      paused.commit(Commit.Kind.PERIODIC, paused.position);
      paused.silent = true;
      passAndStartWorkers(2);
      paused.silent = false;
      passAndStartWorkers(1);
    }
    assertThat(rig.status(job).counts().lost()).isZero();
    assertThat(rig.status(job).counts().grants()).isBetween(201L, 202L);

    long grants = rig.status(job).counts().grants();
    workers.getLast().silent = true;
    passAndStartWorkers(6);
    assertThat(rig.status(job).counts().grants()).as("a longer one").isGreaterThan(grants);
  }

  @Test
  void workersThatWereGivenUpAndCameBackMakeTheLeaderMorePatient() {
    rig = new Rig(100);
    String job = rig.submit(ANA, scan(100, 100));
    List<ScriptedWorker> workers = rig.dial(100, 1);
    rig.passSeconds(96);
    for (ScriptedWorker paused : workers.subList(0, 2)) {
      paused.silent = true;
      passAndStartWorkers(2);
      paused.silent = false;
      paused.dial(false);
      passAndStartWorkers(1);
    }
    assertThat(rig.endings(job)).startsWith("EXPIRED", "null");
  }

  private void passAndStartWorkers(int seconds) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      rig.pass(Duration.ofMillis(100));
      rig.dial(rig.invocations.size(), 1);
    }
  }

  @Test
  void aWorkerThatWaitsForTheStoreKeepsItsWorkUntilTheWaitLooksEndless() {
    String job = rig.submit(ANA, scan(10, 100));
    List<ScriptedWorker> workers = rig.dial(10, 2);
    rig.passSeconds(30);
    workers.getFirst().awaitsStorage = true;
    rig.passSeconds(5);
    assertThat(workers.getFirst().working).isTrue();
    rig.passSeconds(10);
    assertThat(rig.endings(job).getFirst()).isEqualTo("STUCK");
  }

  @Test
  void aSilentBackupOfASilentWorkerIsReplacedAtOnce() {
    String job = rig.submit(ANA, stage(10));
    List<ScriptedWorker> workers = rig.dial(10, 10);
    rig.passSeconds(3);
    workers.stream().skip(1).forEach(ScriptedWorker::finish);
    workers.getFirst().silent = true;
    for (int backups = 1; backups <= 3; backups++) {
      passAndStartWorkers(2);
      assertThat(rig.status(job).counts().grants()).isEqualTo(10 + backups);
      rig.workers.forEach(each -> each.silent |= each.working);
    }
  }

  @Test
  void aTaskThatHasGotPastItsTroubleGetsAQuickRemedyEachTime() {
    rig = new Rig(20);
    rig.submit(ANA, scan(10, 1000));
    rig.dial(10, 10);
    rig.passSeconds(5);
    ScriptedWorker holder = working().getFirst();
    for (int fault = 0; fault < 4; fault++) {
      holder.commit(Commit.Kind.PERIODIC, holder.position);
      holder.silent = true;
      int known = rig.workers.size();
      passAndStartWorkers(4);
      holder =
          rig.workers.stream()
              .skip(known)
              .filter(each -> each.working && each.grant.getLease().getTask() == 0)
              .findFirst()
              .orElseThrow();
      holder.positionsPerBeat = 10;
      passAndStartWorkers(10);
    }
    assertThat(holder.working).isTrue();
  }

  @Test
  void aNarrowStageAvoidsTheHostOnWhichAllTheLastTasksFinished() {
    rig = new Rig(60);
    rig.submit(ANA, stage(60), stage(10, 0));
    List<ScriptedWorker> workers =
        IntStream.range(0, 60).mapToObj(each -> rig.dial(each < 20 ? "h" + each : "slow")).toList();
    workers.forEach(ScriptedWorker::finish);
    rig.pass(Duration.ofMillis(100));

    assertThat(workers.subList(20, 60)).filteredOn(each -> each.working).hasSize(1);
  }

  @Test
  void idleWorkersAreKeptForTheReadersThatWerePlannedWithALevel() {
    rig.submit(ANA, stage(10), stage(1, 0));
    List<ScriptedWorker> workers = rig.dial(10, 1);
    workers.forEach(ScriptedWorker::finish);
    ScriptedWorker planner = working().getFirst();
    Commit.Builder plan = planner.prepare(Commit.Kind.FINISHED, planner.grant.getEnd());
    planner.working = false;
    planner.send(
        plan.setCheckpoint(
            plan.getCheckpoint().toBuilder()
                .clearSegments()
                .addPlan(stage(2))
                .addPlan(stage(6, 2))));

    rig.passSeconds(10);
    assertThat(workers).filteredOn(each -> !each.got(ToWorker.MessageCase.DISMISS)).hasSize(8);
    rig.passSeconds(10);
    assertThat(workers).filteredOn(each -> !each.got(ToWorker.MessageCase.DISMISS)).hasSize(2);
  }

  @Test
  void anIdleWorkerThatHasFallenSilentIsPassedOver() {
    rig.submit(ANA, stage(3), stage(1, 0));
    List<ScriptedWorker> workers = rig.dial(3, 10);
    workers.get(0).finish();
    workers.get(1).finish();
    workers.get(1).silent = true;
    rig.passSeconds(2);
    workers.get(2).timeLeftMs = 0;
    workers.get(2).finish();
    assertThat(workers.get(0).working).isTrue();
  }

  /** Runs a wide stage of which so many workers are lost, and starts a last one of eight tasks. */
  private String startAShortLastStage(int losses) {
    rig = new Rig(300);
    String job = rig.submit(ANA, stage(300), stage(1, 0), stage(8, 1));
    List<ScriptedWorker> workers = rig.dial(300, 10);
    rig.passSeconds(5);
    workers.subList(0, losses).forEach(ScriptedWorker::die);
    rig.dial(losses, 10);
    working().forEach(ScriptedWorker::finish);
    working().forEach(ScriptedWorker::finish);
    rig.pass(Duration.ofMillis(300));
    return job;
  }

  private List<ScriptedWorker> working() {
    return rig.workers.stream().filter(each -> each.working && each.connection != 0).toList();
  }

  @Test
  void aShortLastStageRunsTwiceOnABadNightAndEndsWithTheQuickerOfEachPair() {
    String job = startAShortLastStage(15);
    assertThat(working()).hasSize(16);
    ScriptedWorker frozen =
        working().stream().filter(each -> !each.grant.getBackup()).findFirst().orElseThrow();
    frozen.silent = true;
    rig.passSeconds(1);

    working().stream().filter(each -> each.grant.getBackup()).forEach(ScriptedWorker::finish);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(job).counts().lost())
        .as("sound holders are not counted")
        .isBetween(15L, 16L);
  }

  @Test
  void itRunsOnceWhereFaultsAreTooRareToRepayThat() {
    startAShortLastStage(0);
    assertThat(working()).hasSize(8);
  }

  @Test
  void aShortTaskThatOutlastsItsPeersGetsATwinAlthoughItMoves() {
    String job = startAShortLastStage(0);
    ScriptedWorker slow = working().getFirst();
    working().stream().skip(1).forEach(ScriptedWorker::finish);

    rig.pass(Duration.ofMillis(600));
    working().stream().filter(each -> !each.equals(slow)).forEach(ScriptedWorker::finish);

    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aTwinIsWithdrawnOnceItsTaskTurnsOutToBeLong() {
    startAShortLastStage(15);
    assertThat(working()).hasSize(16);
    working().forEach(each -> each.positionsPerBeat = 1);
    rig.passSeconds(3);
    assertThat(working()).hasSize(8).noneMatch(each -> each.savesPaused);
  }

  @Test
  void aLargeJobKeepsAWarmWorkerForAFaultInItsLastStage() {
    startAShortLastStage(0);
    rig.passSeconds(2);
    working().getFirst().silent = true;
    rig.pass(Duration.ofMillis(1700));
    assertThat(working()).anyMatch(each -> each.grant.getBackup());
    assertThat(rig.invocations).isEmpty();
  }

  @Test
  void aStageThatNothingWaitsForYetIsNotSplit() {
    rig.submit(ANA, scan(1, 20), stage(1), stage(1, 0, 1));
    List<ScriptedWorker> workers = rig.dial(2, 1);
    rig.passSeconds(10);
    assertThat(workers).noneMatch(ScriptedWorker::askedToCut);
  }

  @Test
  void aStageTooWideToVisitStillHasEachLateAndSilentTaskSeenTo() {
    rig = new Rig(3100);
    String job = rig.submit(ANA, scan(3000, 100));
    List<ScriptedWorker> workers = rig.dial(3000, 10);
    List<ScriptedWorker> late = workers.subList(100, 110);
    List<ScriptedWorker> silent = workers.subList(200, 210);
    late.forEach(each -> each.positionsPerBeat = 4);
    rig.passSeconds(7);
    silent.forEach(each -> each.silent = true);
    rig.passSeconds(2);

    assertThat(late).allMatch(ScriptedWorker::askedToCut);
    assertThat(rig.endings(job).stream().filter("EXPIRED"::equals)).hasSize(10);
  }
}
