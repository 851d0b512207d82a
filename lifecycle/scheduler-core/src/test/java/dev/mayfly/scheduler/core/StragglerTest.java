package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Writing;
import dev.mayfly.scheduler.api.JobState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StragglerTest {
  private final Rig rig = new Rig(10);

  /** A cut would leave part of the task on the slow worker. */
  private void assertOnlyThisIsMoved(ScriptedWorker slow) {
    assertThat(askedToYieldOrCut()).containsExactly(slow);
    assertThat(slow.got(ToWorker.MessageCase.YIELD)).isTrue();
  }

  private List<ScriptedWorker> askedToYieldOrCut() {
    return rig.workers.stream()
        .filter(worker -> worker.got(ToWorker.MessageCase.YIELD) || worker.askedToCut())
        .toList();
  }

  @Test
  void spareSlotsShareAStragglersUnreadRange() {
    Rig four = new Rig(4);
    String job = four.submit(ANA, stage(1).setMinSplit(5));
    ScriptedWorker first = four.dial(1, 1).getFirst();
    four.passSeconds(3);
    assertThat(first.askedToCut()).isTrue();

    first.cut(4);
    assertThat(four.status(job).counts().grants()).isOne();
    four.dial(3, 1);
    assertThat(four.workers)
        .allSatisfy(each -> assertThat(each.grant.getEnd() - each.position).isBetween(20L, 28L));
    assertThat(four.workers.stream().mapToLong(each -> each.grant.getEnd() - each.position).sum())
        .isEqualTo(96);
    four.failOver();
    four.workers.forEach(worker -> worker.dial(true));
    four.workers.forEach(ScriptedWorker::finish);
    assertThat(four.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aCutOutsideTheUnreadRangeIsRefused() {
    for (List<Long> cuts : List.of(List.of(10L), List.of(100L), List.of(50L, 50L))) {
      Rig one = new Rig(1);
      String job = one.submit(ANA, stage(1).setMinSplit(5));
      ScriptedWorker worker = one.dial(1, 1).getFirst();
      long token = worker.token();
      Commit.Builder commit = worker.prepare(Commit.Kind.PERIODIC, 10);
      worker.send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().addAllCuts(cuts)));
      assertThat(worker.inbox).anyMatch(message -> message.getLeaseLost().getToken() == token);
      assertThat(one.status(job).stages().getFirst().tasks()).isOne();
    }
  }

  @Test
  void aTaskIsCutOnlyBetweenItsWholeFiles() {
    Rig four = new Rig(4);
    String job = four.submit(ANA, ofWholeFiles(0L, 40L, 40L, 100L));
    ScriptedWorker first = four.dial(1, 1).getFirst();
    four.passSeconds(3);
    first.cut(4);
    four.dial(3, 1);
    four.passSeconds(10);
    assertThat(four.workers.stream().filter(each -> each.working))
        .extracting(each -> each.grant.getEnd())
        .containsExactlyInAnyOrder(40L, 100L);
    assertThat(four.status(job).counts().splits()).isOne();
  }

  @Test
  void aTaskOfOneWholeFileIsNotAskedToYield() {
    rig.submit(ANA, ofWholeFiles(0L, 100L));
    rig.dial(4, 1);
    rig.passSeconds(20);
    assertThat(askedToYieldOrCut()).isEmpty();
  }

  private static StageSpec.Builder ofWholeFiles(Long... spans) {
    return stage(0)
        .setMinSplit(5)
        .addTasks(TaskSpec.newBuilder().setEnd(100).addAllUncut(List.of(spans)));
  }

  @Test
  void lastTaskInTheQueueIsSplitBeforeItStarts() {
    String job = rig.submit(ANA, stage(11).setMinSplit(5));
    List<ScriptedWorker> workers = rig.dial(10, 5);
    rig.passSeconds(20);
    workers.forEach(ScriptedWorker::finish);
    assertThat(rig.status(job).stages().getFirst().running()).isGreaterThanOrEqualTo(5);
    assertThat(askedToYieldOrCut()).isEmpty();
  }

  @Test
  void aLateTaskIsCutOnceJustBeforeSlotsComeFree() {
    String job = rig.submit(ANA, stage(10).setMinSplit(1));
    ScriptedWorker late = rig.dial(10, 2).getFirst();
    late.positionsPerBeat = 1;
    rig.passSeconds(47);
    assertThat(askedToYieldOrCut()).isEmpty();

    rig.passSeconds(2);
    assertThat(askedToYieldOrCut()).containsExactly(late);
    late.cut(late.position);
    assertThat(rig.status(job).counts().splits()).isBetween(8L, 10L);
  }

  @Test
  void aJobSplitsItsLastTasksOverItsShareOfABusyCluster() {
    Rig busy = new Rig(20);
    String job = busy.submit(ANA, stage(10).setMinSplit(1));
    busy.submit(BO, stage(100));
    List<ScriptedWorker> own =
        busy.dial(20, 1).stream()
            .filter(each -> each.grant.getLease().getJob().equals(job))
            .toList();
    ScriptedWorker late = own.getFirst();
    own.stream().skip(1).forEach(each -> each.positionsPerBeat = 2);
    busy.passSeconds(49);
    assertThat(busy.workers.stream().filter(ScriptedWorker::askedToCut)).containsExactly(late);

    late.cut(late.position);
    own.stream().skip(1).forEach(ScriptedWorker::finish);
    assertThat(busy.status(job).stages().getFirst().running()).isBetween(9, 10);
  }

  @Test
  void aFullStoreGetsFewerAndLongerPieces() {
    String job = rig.submit(ANA, stage(10).setMinSplit(1));
    ScriptedWorker late = rig.dial(10, 2).getFirst();
    late.positionsPerBeat = 1;
    rig.workers.forEach(each -> each.saveMs = 4000);
    rig.passSeconds(40);
    rig.fillStore();
    rig.passSeconds(5);

    late.cut(late.position);
    assertThat(rig.status(job).counts().splits()).isBetween(3L, 5L);
  }

  @Test
  void nothingIsCutWhileTheFleetStarts() {
    Rig large = new Rig(100);
    String job = large.submit(ANA, stage(100).setMinSplit(1));
    for (int second = 0; second < 10; second++) {
      List<ScriptedWorker> cold = large.dial(10, 0);
      large.passSeconds(1);
      cold.forEach(worker -> worker.positionsPerBeat = 1 + worker.token() % 2);
    }
    assertThat(large.workers)
        .noneMatch(each -> each.askedToCut() || each.got(ToWorker.MessageCase.YIELD));
    assertThat(large.status(job).counts().splits()).isZero();
  }

  @Test
  void crawlingWorkerLosesItsTask() {
    rig.submit(ANA, stage(30));
    ScriptedWorker slow = rig.dial(10, 10).getFirst();
    slow.positionsPerBeat = 1;
    rig.passSeconds(6);
    assertOnlyThisIsMoved(slow);
    slow.commit(Commit.Kind.YIELDED, 6);
    assertThat(slow.got(ToWorker.MessageCase.DISMISS)).isTrue();
  }

  @Test
  void aCrawlIsSeenWhereThePositionStandsStill() {
    rig.submit(ANA, stage(10));
    rig.dial(10, 0).forEach(worker -> worker.bytesPerBeat = 1000);
    rig.workers.getFirst().bytesPerBeat = 100;
    rig.passSeconds(6);
    assertOnlyThisIsMoved(rig.workers.getFirst());
  }

  @Test
  void fetchingCodeAndStateDoesNotMakeTheStepsAfterItACrawl() {
    rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial(1, 0).getFirst();
    worker.bytesPerBeat = 1_000_000;
    rig.passSeconds(1);
    worker.bytesPerBeat = 50;
    rig.passSeconds(30);
    assertThat(askedToYieldOrCut()).isEmpty();
  }

  @Test
  void aTaskThatHasLostWorkersIsStillHelped() {
    rig.submit(ANA, stage(10));
    ScriptedWorker slow = rig.dial(10, 10).getFirst();
    for (int i = 0; i < 3; i++) {
      slow.die();
      slow = rig.dial(1, 1).getFirst();
    }
    rig.passSeconds(6);
    assertOnlyThisIsMoved(slow);
  }

  @Test
  void noTaskMovesWhileMuchOfTheFleetIsSlow() {
    rig.submit(ANA, stage(30));
    List<ScriptedWorker> workers = rig.dial(10, 0);
    // Five have not got going, so the three fast ones set the median.
    workers.subList(0, 3).forEach(worker -> worker.positionsPerBeat = 10);
    workers.subList(3, 5).forEach(worker -> worker.positionsPerBeat = 1);
    rig.passSeconds(6);
    assertThat(askedToYieldOrCut()).isEmpty();
  }

  @Test
  void remediesThatDoNotHelpAreNotRepeatedForLong() {
    Rig large = new Rig(100);
    String job = large.submit(ANA, stage(100));
    large.dial(100, 0).forEach(worker -> worker.bytesPerBeat = 1000);
    for (int second = 0; second < 300; second++) {
      for (ScriptedWorker worker : List.copyOf(large.workers)) {
        worker.bytesPerBeat = worker.working && worker.grant.getLease().getTask() < 10 ? 100 : 1000;
        if (worker.working && worker.got(ToWorker.MessageCase.YIELD)) {
          worker.commit(Commit.Kind.YIELDED, 0);
        }
      }
      large.passSeconds(1);
      large.dial(large.invocations.size(), 0);
    }
    assertThat(large.status(job).counts().grants()).isBetween(101L, 106L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void attemptsThatWaitForStorageKeepTheirLeases(int heldUp) {
    Rig strict = new Rig(50, Duration.ofSeconds(30));
    String job = strict.submit(ANA, stage(100));
    List<ScriptedWorker> workers = strict.dial(50, 1);
    strict.passSeconds(6);
    workers.subList(0, heldUp).forEach(worker -> worker.awaitsStorage = true);
    strict.passSeconds(45);
    workers.forEach(worker -> worker.awaitsStorage = false);
    strict.passSeconds(10);
    assertThat(strict.status(job).counts().lost()).isZero();
    assertThat(workers).noneMatch(worker -> worker.got(ToWorker.MessageCase.YIELD));
  }

  @Test
  void taskThatSpinsDuringAnOutageIsStillStuck() {
    Rig strict = new Rig(50, Duration.ofSeconds(30));
    String job = strict.submit(ANA, stage(100));
    List<ScriptedWorker> workers = strict.dial(50, 0);
    workers.subList(1, 50).forEach(worker -> worker.awaitsStorage = true);
    workers.getFirst().stuck = true;
    strict.passSeconds(35);
    assertThat(strict.status(job).counts().lost()).isEqualTo(1);
    assertThat(workers.getFirst().working).isFalse();
  }

  @Test
  void theWorkOfASilentWorkerIsSharedOutAtTheEndOfAScan() {
    String job = rig.submit(ANA, stage(10).setMinSplit(1));
    List<ScriptedWorker> workers = rig.dial(10, 5);
    rig.passSeconds(19);
    workers.getFirst().silent = true;
    rig.passSeconds(1);
    workers.stream().skip(1).forEach(ScriptedWorker::finish);
    rig.passSeconds(1);
    assertThat(workers.getFirst().working).isFalse();
    assertThat(rig.status(job).stages().getFirst().running()).isGreaterThanOrEqualTo(8);
  }

  @Test
  void aSmallJobDoesNotWaitForAnotherJobsLongCalls() {
    String blocked = rig.submit(ANA, stage(10));
    List<ScriptedWorker> workers = rig.dial(10, 0);
    workers.forEach(worker -> worker.stuck = true);
    rig.passSeconds(25);
    String small = rig.submit(BO, stage(1));
    rig.pass(Duration.ofMillis(300));
    assertThat(rig.status(small).stages().getFirst().running()).isOne();
    assertThat(rig.endings(blocked)).containsOnlyOnce("EVICTED").endsWith("EVICTED");
  }

  @Test
  void theOldestOfAJobsLongCallsIsNeverEvicted() {
    String blocked = rig.submit(ANA, stage(10));
    rig.dial(10, 0).forEach(worker -> worker.stuck = true);
    rig.passSeconds(25);
    rig.submit(BO, stage(9));
    rig.submit(BO, stage(9));
    rig.passSeconds(5);
    assertThat(rig.endings(blocked)).startsWith("null").contains("EVICTED");
  }

  @Test
  void aStalledWorkerGivesUpItsSlotIfThereIsNoneForABackup() {
    String job = rig.submit(ANA, stage(10));
    List<ScriptedWorker> workers = rig.dial(10, 1);
    rig.passSeconds(8);
    workers.getFirst().stuck = true;
    rig.passSeconds(4);
    assertThat(rig.endings(job).getFirst()).isEqualTo("STUCK");
    assertThat(rig.dial(1, 1).getFirst().grant.getBackup()).isFalse();
  }

  @Test
  void soDoesOneThatWaitsForTheStoreButLater() {
    String job = rig.submit(ANA, stage(10));
    List<ScriptedWorker> workers = rig.dial(10, 1);
    rig.passSeconds(8);
    workers.getFirst().awaitsStorage = true;
    rig.passSeconds(4);
    assertThat(workers.getFirst().working).isTrue();
    rig.passSeconds(2);
    assertThat(rig.endings(job).getFirst()).isEqualTo("STUCK");
    assertThat(rig.dial(1, 1).getFirst().grant.getBackup()).isFalse();
  }

  @Test
  void aSilentWorkerLeavesItsSlotToItsBackup() {
    String job = rig.submit(ANA, stage(30));
    List<ScriptedWorker> workers = rig.dial(10, 1);
    rig.passSeconds(4);
    workers.getFirst().silent = true;
    rig.passSeconds(2);
    assertThat(rig.endings(job).getFirst()).isEqualTo("null");
    assertThat(rig.invocations).hasSize(1);
    assertThat(rig.dial(1, 1).getFirst().grant.getBackup()).isTrue();
    rig.passSeconds(6);
    assertThat(rig.endings(job).getFirst()).isEqualTo("OVERTAKEN");
    assertThat(rig.invocations).isEmpty();
  }

  @Test
  void aStagesOnlyTaskIsBackedUpWithinSeconds() {
    rig.submit(ANA, stage(1));
    rig.dial(1, 1).getFirst().awaitsStorage = true;
    rig.passSeconds(7);
    assertThat(rig.dial(1, 1).getFirst().grant.getBackup()).isTrue();
  }

  @Test
  void aCrawlInTheLastWriteIsBackedUpAndNotMoved() {
    rig.submit(ANA, stage(4));
    List<ScriptedWorker> workers = rig.dial(4, 10);
    workers.forEach(worker -> worker.bytesPerBeat = 1000);
    rig.passSeconds(10);
    workers.getFirst().bytesPerBeat = 20;
    workers.stream().skip(1).forEach(ScriptedWorker::finish);
    rig.passSeconds(3);
    assertThat(askedToYieldOrCut()).isEmpty();
    assertThat(rig.dial(1, 1).getFirst().grant.getBackup()).isTrue();
  }

  @Test
  void aWorkerThatCrawledToItsFinishGetsNoTaskOfTheNextStage() {
    rig.submit(ANA, stage(4), stage(4).addInputs(0));
    List<ScriptedWorker> workers = rig.dial(4, 10);
    workers.forEach(worker -> worker.bytesPerBeat = 1000);
    rig.passSeconds(10);
    workers.getFirst().bytesPerBeat = 20;
    rig.passSeconds(2);
    workers.reversed().forEach(ScriptedWorker::finish);
    assertThat(workers.getFirst().got(ToWorker.MessageCase.DISMISS)).isTrue();
    assertThat(workers.subList(1, 4)).allMatch(worker -> worker.working);
  }

  @Test
  void wrongGuessesDoNotUseUpTheRemedies() {
    Rig roomy = new Rig(60);
    roomy.submit(ANA, stage(50));
    List<ScriptedWorker> workers = roomy.dial(50, 0);
    workers.forEach(worker -> worker.bytesPerBeat = 1000);
    for (ScriptedWorker worker : workers.subList(1, 9)) {
      worker.stuck = true;
      roomy.passSeconds(3);
      worker.stuck = false;
      roomy.passSeconds(2);
    }
    workers.getFirst().bytesPerBeat = 100;
    roomy.passSeconds(4);
    assertThat(workers.getFirst().got(ToWorker.MessageCase.YIELD)).isTrue();
  }

  @Test
  void nothingIsCutMovedOrBackedUpWhileAllWaitForTheStore() {
    Rig large = new Rig(120);
    String job = large.submit(ANA, stage(100).setMinSplit(1));
    List<ScriptedWorker> workers = large.dial(100, 5);
    large.passSeconds(20);
    for (ScriptedWorker worker : workers) {
      worker.awaitsStorage = true;
      worker.writing(Writing.State.WAITS, 0);
    }
    large.passSeconds(90);
    workers.getFirst().fail(Failure.Cause.STORAGE, "");
    workers.subList(1, 11).forEach(ScriptedWorker::finish);
    large.passSeconds(5);
    assertThat(large.status(job).counts().splits()).isZero();
    assertThat(large.status(job).counts().grants()).isEqualTo(101);
  }

  @Test
  void aWriteThatHangsWhileOthersPassIsNoticedThoughItsTaskReadsOn() {
    Rig large = new Rig(100);
    String job = large.submit(ANA, stage(100).setMinSplit(1));
    List<ScriptedWorker> workers = large.dial(100, 5);
    large.passSeconds(20);
    workers.forEach(worker -> worker.writing(Writing.State.WAITS, 0));
    ScriptedWorker hung = workers.get(0);
    ScriptedWorker slow = workers.get(1);
    hung.writeStalls = true;
    large.passSeconds(30);
    assertThat(large.status(job).counts().grants()).as("while no write ends").isEqualTo(100);
    assertThat(hung.working).isTrue();

    for (int second = 0; second < 60; second++) {
      for (ScriptedWorker worker : workers.subList(2, 100)) {
        if (worker.got(ToWorker.MessageCase.WRITE_NOW)) {
          worker.wrote(16_000_000, 1);
          worker.writing(Writing.State.WAITS, 0);
        }
      }
      large.passSeconds(1);
    }
    assertThat(hung.working).isFalse();
    assertThat(slow.working).as("a long write that moves").isTrue();
    assertThat(workers.subList(2, 100)).allMatch(worker -> worker.working);
  }

  @Test
  void aSilenceThatAllWorkersShareStartsNoBackup() {
    Rig roomy = new Rig(20);
    roomy.submit(ANA, stage(10));
    roomy.dial(10, 1).forEach(worker -> worker.silent = true);
    roomy.passSeconds(8);
    assertThat(roomy.invocations).isEmpty();
  }

  private List<ScriptedWorker> dialAndFetch(int workers) {
    List<ScriptedWorker> dialled = rig.dial(workers, 0);
    for (ScriptedWorker each : dialled) {
      each.fetching = true;
      each.bytesPerBeat = 1;
    }
    return dialled;
  }

  private static void endFetch(ScriptedWorker worker) {
    worker.fetching = false;
    worker.positionsPerBeat = 1;
  }

  @Test
  void theFirstWorkersOfAStormAreNotSlowForHavingFetchedLongest() {
    rig.submit(ANA, stage(10));
    dialAndFetch(2);
    rig.passSeconds(6);
    dialAndFetch(8);
    rig.passSeconds(2);
    assertThat(askedToYieldOrCut()).isEmpty();
  }

  @Test
  void aWorkerThatStillFetchesLongAfterTheOthersIsMoved() {
    rig.submit(ANA, stage(10));
    List<ScriptedWorker> workers = dialAndFetch(10);
    rig.passSeconds(2);
    workers.stream().skip(1).forEach(StragglerTest::endFetch);
    rig.passSeconds(5);
    assertOnlyThisIsMoved(workers.getFirst());
  }
}
