package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.MergeSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PlanMerge;
import dev.mayfly.proto.RollBack;
import dev.mayfly.proto.SavedMerge;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Writing;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.jobs.Merge;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When the leader asks for flushes and merges, and what the readers of a merged stage get. */
class MergeTest {
  private static final int WIDTH = 20;
  private static final long MB = 1_000_000;

  private Rig rig = new Rig(WIDTH);
  private String job = "";
  private List<ScriptedWorker> scanners = List.of();

  private static StageSpec.Builder merging(boolean shrinks) {
    return StageSpec.newBuilder()
        .setName("merges")
        .setMerges(MergeSpec.newBuilder().setMostParts(1).setShrinks(shrinks));
  }

  /** Starts a scan of 100 s. */
  private void scan(int width, boolean shrinks) {
    job = rig.submit(ANA, stage(width), merging(shrinks), stage(1, 0));
    scanners = rig.dial(width, 1);
    rig.passSeconds(10);
  }

  private String commit(ScriptedWorker worker, Commit.Kind kind, long bytes) {
    long at = kind == Commit.Kind.FINISHED ? worker.grant.getEnd() : worker.position;
    Commit.Builder commit = worker.prepare(kind, at);
    ObjectRef segment = commit.getCheckpoint().getSegments(0).toBuilder().setSize(bytes).build();
    worker.working &= kind == Commit.Kind.PERIODIC;
    worker.send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().setSegments(0, segment)));
    return segment.getKey();
  }

  private List<String> allCommit(Commit.Kind kind, long bytes) {
    return working(0).stream().map(each -> commit(each, kind, bytes)).toList();
  }

  private List<ScriptedWorker> working(int stage) {
    return rig.workers.stream()
        .filter(each -> each.working && each.grant.getLease().getStage() == stage)
        .toList();
  }

  private static List<String> inputOf(ScriptedWorker worker) {
    try {
      return SegmentList.parseFrom(worker.grant.getInputs(0).getInline()).getSegmentsList().stream()
          .map(each -> each.getObject().getKey())
          .toList();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Has every scanner flush, and returns what the merge that follows reads. */
  private List<String> startAMerge() {
    scan(WIDTH, true);
    List<String> flushed = new ArrayList<>(allCommit(Commit.Kind.PERIODIC, 20 * MB));
    rig.passSeconds(1);
    List<ScriptedWorker> asked =
        scanners.stream().filter(each -> each.got(ToWorker.MessageCase.YIELD)).toList();
    assertThat(asked).as("one task makes room").hasSize(1);
    Commit.Builder yielded =
        asked.getFirst().prepare(Commit.Kind.YIELDED, asked.getFirst().position);
    asked.getFirst().working = false;
    asked
        .getFirst()
        .send(yielded.setCheckpoint(yielded.getCheckpoint().toBuilder().clearSegments()));
    assertThat(inputOf(working(1).getFirst())).isEqualTo(flushed);
    return flushed;
  }

  @Test
  void readersGetAMergeInThePlaceOfItsInputs() {
    startAMerge();
    String merged = commit(working(1).getFirst(), Commit.Kind.FINISHED, 30 * MB);
    rig.failOver();
    rig.workers.forEach(each -> each.dial(false));
    List<String> expected = new ArrayList<>(allCommit(Commit.Kind.FINISHED, MB));
    expected.add(merged);

    assertThat(inputOf(working(2).getFirst())).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void mergesAreNotShownAsDoneBeforeTheStageThatTheyMerge() {
    startAMerge();
    commit(working(1).getFirst(), Commit.Kind.FINISHED, 30 * MB);

    var stages = rig.status(job).stages();
    assertThat(stages.get(1).finished()).isEqualTo(stages.get(1).tasks());
    assertThat(stages.get(1).done()).isEqualTo(stages.getFirst().done()).isLessThan(0.5);
  }

  @Test
  void aTaskThatLostItsWorkerGoesBeforeTheMergesThatWait() {
    scan(WIDTH, true);
    allCommit(Commit.Kind.PERIODIC, 20 * MB);
    rig.passSeconds(1);
    assertThat(rig.status(job).stages().get(1).tasks()).isPositive();

    scanners.getLast().die();

    assertThat(rig.dial().grant.getLease().getStage()).isZero();
  }

  @Test
  void aWideScanKeepsWorkersForItsReadersThroughAStragglerAndLetsTheRestGoAtOnce() {
    rig = new Rig(1100);
    scan(1100, true);

    scanners.stream().skip(1).forEach(ScriptedWorker::finish);
    rig.pass(Duration.ofMillis(500));
    assertThat(stayed()).isBetween(512L, 600L);

    working(1).forEach(ScriptedWorker::finish);
    rig.passSeconds(10);
    assertThat(stayed()).isBetween(256L, 300L);
  }

  private long stayed() {
    return scanners.stream().filter(each -> !each.got(ToWorker.MessageCase.DISMISS)).count();
  }

  @Test
  void aMergeIsNotPacedToSaveOnItsWay() {
    startAMerge();

    assertThat(working(1).getFirst().grant.getMeanTimeToLossMs())
        .isGreaterThan(Duration.ofDays(1).toMillis());
  }

  @Test
  void aLostMergeGivesWayToItsInputsWithoutARescan() {
    List<String> expected = startAMerge();
    String merged = commit(working(1).getFirst(), Commit.Kind.FINISHED, 30 * MB);
    expected.addAll(allCommit(Commit.Kind.FINISHED, MB));
    rig.objects.remove(merged);
    working(2).getFirst().fail(Failure.Cause.LOST_OBJECT, merged);
    rig.passSeconds(1);

    assertThat(working(0)).isEmpty();
    assertThat(inputOf(working(2).getFirst())).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aMergeThatFailsLeavesItsJobAlone() {
    List<String> expected = startAMerge();
    working(1).getFirst().fail(Failure.Cause.BAD_INPUT, "");
    rig.passSeconds(5);
    assertThat(working(1)).as("it is not tried again").isEmpty();
    expected.addAll(allCommit(Commit.Kind.FINISHED, MB));

    assertThat(inputOf(working(2).getFirst())).containsExactlyInAnyOrderElementsOf(expected);
    working(2).getFirst().finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aMergeThatStallsLeavesItsJobAlone() {
    List<String> expected = startAMerge();
    ScriptedWorker merger = working(1).getFirst();
    for (int minute = 0; minute < 20 && merger.working; minute++) {
      rig.passSeconds(60);
      merger.commitNothing(Commit.Kind.PERIODIC);
    }
    rig.passSeconds(5);
    assertThat(rig.status(job).failure()).isNull();
    assertThat(working(1)).as("it is given up, and not tried again").isEmpty();
    while (!working(0).isEmpty()) {
      expected.addAll(allCommit(Commit.Kind.FINISHED, MB));
    }

    assertThat(inputOf(working(2).getFirst())).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aMergeThatHasHardlyBegunIsDroppedAtTheEnd() {
    List<String> expected = startAMerge();
    ScriptedWorker merger = working(1).getFirst();
    while (!working(0).isEmpty()) {
      expected.addAll(allCommit(Commit.Kind.FINISHED, MB));
    }

    assertThat(merger.got(ToWorker.MessageCase.LEASE_LOST)).isTrue();
    assertThat(inputOf(working(2).getFirst())).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aMergeThatIsNearlyDoneIsWaitedForButNotForEver() {
    startAMerge();
    ScriptedWorker merger = working(1).getFirst();
    merger.position = merger.grant.getEnd() - 100;
    rig.passSeconds(1);
    while (!working(0).isEmpty()) {
      allCommit(Commit.Kind.FINISHED, MB);
    }
    rig.passSeconds(2);
    assertThat(working(2)).isEmpty();

    rig.passSeconds(10);
    rig.dial();
    assertThat(working(2)).hasSize(1);
  }

  @Test
  void aMergeThatIsWellUnderWayIsDroppedIfItsReadersAreQuickerWithoutIt() {
    List<String> expected = startAMerge();
    ScriptedWorker merger = working(1).getFirst();
    merger.positionsPerBeat = merger.grant.getEnd() / 60;
    rig.passSeconds(30);
    while (!working(0).isEmpty()) {
      expected.addAll(allCommit(Commit.Kind.FINISHED, MB));
    }

    assertThat(working(2)).hasSize(1);
    assertThat(inputOf(working(2).getFirst())).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aMergeThatCannotBeSharedTakesOnlyWhatItCanReadBeforeItsStageEnds() {
    scan(WIDTH, true);
    rig.passSeconds(80);
    IntStream.range(0, 4).forEach(_ -> allCommit(Commit.Kind.PERIODIC, 10 * MB));
    scanners.getFirst().finish();
    rig.passSeconds(1);

    // A link reads 780 MB in the ten seconds that are left.
    assertThat(inputOf(working(1).getFirst())).hasSizeBetween(8, 39);
  }

  @Test
  void aLongMergeThatLosesItsWorkerNearTheEndIsDroppedAndNotRunAgain() {
    startAMerge();
    ScriptedWorker merger = working(1).getFirst();
    merger.positionsPerBeat = merger.grant.getEnd() / 90;
    rig.passSeconds(30);
    scanners.forEach(each -> each.positionsPerBeat = 0);
    while (working(0).size() > 1) {
      commit(working(0).getFirst(), Commit.Kind.FINISHED, 1);
    }
    ScriptedWorker last = working(0).getFirst();
    last.position = last.grant.getEnd() - 1;
    rig.passSeconds(1);
    assertThat(merges().getFirst().state()).isEqualTo(SavedMerge.State.OPEN);

    merger.die();
    rig.passSeconds(1);
    assertThat(merges().getFirst().state()).isEqualTo(SavedMerge.State.DROPPED);
    assertThat(last.working).isTrue();
  }

  private List<Merge> merges() {
    Stage scan = rig.core.state().activeJobs().iterator().next().stages().getFirst();
    return Objects.requireNonNull(scan.merges()).all();
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "0.6, 1"})
  void aLateTaskIsLeftAloneWhileAFullStoreTakesTheOthersSegments(double writeSeconds, int cut) {
    job = rig.submit(ANA, stage(WIDTH).setMinSplit(1), merging(false), stage(1, 0));
    scanners = rig.dial(WIDTH, 5);
    scanners.getLast().positionsPerBeat = 4;
    rig.passSeconds(10);
    allCommit(Commit.Kind.PERIODIC, 20 * MB);
    // Hosts that are short of cores make writes slow too, but only by a little.
    scanners.getFirst().wrote(5 * MB, 0.1);
    for (int turn = 0; turn < 20; turn++) {
      scanners.subList(0, 5).forEach(each -> each.writing(Writing.State.WRITES, 0));
      scanners.getFirst().wrote((long) (writeSeconds * 2 * MB), writeSeconds);
    }
    scanners.forEach(each -> each.writing(Writing.State.DONE, 0));
    rig.passSeconds(9);

    assertThat(scanners).filteredOn(ScriptedWorker::askedToCut).hasSize(cut);
  }

  @Test
  void aRushOfTinySegmentsDoesNotMakeAFullStoreSeemSlower() {
    job = rig.submit(ANA, stage(WIDTH).setMinSplit(1), merging(false), stage(1, 0));
    scanners = rig.dial(WIDTH, 5);
    scanners.getLast().positionsPerBeat = 2;
    rig.fillStore();
    for (int second = 0; second < 10; second++) {
      rig.passSeconds(1);
      IntStream.range(0, 2).forEach(_ -> allCommit(Commit.Kind.PERIODIC, 10));
    }
    commit(scanners.getFirst(), Commit.Kind.PERIODIC, MB);
    rig.passSeconds(9);

    assertThat(scanners.getLast().askedToCut()).isTrue();
  }

  @Test
  void aMergeWritesBeforeTheTasksThatWait() {
    startAMerge();
    rig.fillStore();
    working(0).forEach(each -> each.writing(Writing.State.WAITS, 0));
    ScriptedWorker merger = working(1).getFirst();
    merger.writing(Writing.State.WAITS, 0);
    assertThat(merger.got(ToWorker.MessageCase.WRITE_NOW)).isFalse();

    working(0).getFirst().writing(Writing.State.DONE, 0);
    assertThat(merger.got(ToWorker.MessageCase.WRITE_NOW)).isTrue();
  }

  @Test
  void mergesThatNeverMoveAreNotPlannedAgainAndAgainAfterTheLastTask() {
    scan(WIDTH, true);
    for (int round = 0; round < 4; round++) {
      allCommit(Commit.Kind.PERIODIC, 20 * MB);
      rig.passSeconds(1);
    }
    while (!working(0).isEmpty()) {
      allCommit(Commit.Kind.FINISHED, 20 * MB);
    }
    for (int second = 0; second < 60 && working(2).isEmpty(); second++) {
      rig.dial(rig.invocations.size(), 0);
      working(1).forEach(each -> each.stuck = true);
      rig.passSeconds(1);
    }

    assertThat(working(2)).hasSize(1);
  }

  @Test
  void noTaskYieldsForAMergeThatTheRequestBudgetHoldsBack() {
    rig = new Rig(WIDTH, new ClusterSpeeds(625, 0, 4400, 2800, 30));
    scan(WIDTH, true);
    for (int second = 0; second < 20; second++) {
      if (second == 0 || second == 9) {
        IntStream.range(0, second + 1).forEach(_ -> allCommit(Commit.Kind.PERIODIC, 20 * MB));
      }
      for (ScriptedWorker merger : working(1)) {
        merger.positionsPerBeat = merger.grant.getEnd() / 10;
        merger.storageReads += 5500;
      }
      rig.passSeconds(1);
      for (ScriptedWorker worker : List.copyOf(rig.workers)) {
        if (worker.inbox.removeIf(ToWorker::hasYield)) {
          commit(worker, Commit.Kind.YIELDED, MB);
        }
      }
    }

    assertThat(rig.status(job).stages().get(1).tasks()).isGreaterThan(working(1).size());
    assertThat(rig.status(job).counts().yields()).isLessThan(5);
  }

  @Test
  void largeSegmentsThatCannotShrinkAreNotMerged() {
    scan(WIDTH, false);
    IntStream.range(0, 20).forEach(_ -> allCommit(Commit.Kind.PERIODIC, 20 * MB));
    rig.passSeconds(1);
    assertThat(rig.status(job).stages().get(1).tasks()).isZero();

    IntStream.range(0, 20).forEach(_ -> allCommit(Commit.Kind.PERIODIC, 1000));
    rig.passSeconds(1);
    assertThat(rig.status(job).stages().get(1).tasks()).as("small ones are").isOne();
  }

  @Test
  void aStageDoesNotWaitForMergesThatOnlySaveRequests() {
    scan(WIDTH, false);
    IntStream.range(0, 20).forEach(_ -> allCommit(Commit.Kind.PERIODIC, 1000));
    rig.passSeconds(1);
    assertThat(rig.status(job).stages().get(1).tasks()).isOne();
    while (!working(0).isEmpty()) {
      allCommit(Commit.Kind.FINISHED, 1000);
    }

    assertThat(working(2)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"6, 1", "60, 0"})
  void aNarrowStageIsMergedEarlyOnlyAtASlowStore(int megabytesPerSecond, int merges) {
    rig = new Rig(7);
    scan(7, true);
    scanners.getFirst().wrote(megabytesPerSecond * MB, 1);
    rig.passSeconds(10);
    allCommit(Commit.Kind.PERIODIC, 6 * MB);
    rig.passSeconds(20);
    allCommit(Commit.Kind.PERIODIC, 6 * MB);
    rig.passSeconds(1);
    assertThat(rig.status(job).stages().get(1).tasks()).as("it waits for more").isZero();

    rig.passSeconds(12);
    assertThat(rig.status(job).stages().get(1).tasks()).isEqualTo(merges);
  }

  @ParameterizedTest
  @CsvSource({"1GB, 4", "2GB, 2"})
  void eachPartOfAMergeFitsItsWorker(String size, int parts) {
    rig = new Rig(WIDTH, List.of("worker=" + size));
    MergeSpec.Builder divisible = MergeSpec.newBuilder().setMostParts(256).setShrinks(true);
    job = rig.submit(ANA, stage(WIDTH), merging(true).setMerges(divisible), stage(1, 0));
    scanners = rig.dial(WIDTH, 1);
    rig.passSeconds(10);
    allCommit(Commit.Kind.PERIODIC, 24 * MB);
    rig.passSeconds(1);

    assertThat(rig.status(job).stages().get(1).tasks()).isEqualTo(parts);
  }

  @Test
  void theFirstMergeIsShortSinceTheOthersWaitToSeeItShrink() {
    rig = new Rig(2 * WIDTH);
    MergeSpec.Builder divisible = MergeSpec.newBuilder().setMostParts(256).setShrinks(true);
    job = rig.submit(ANA, stage(WIDTH), merging(true).setMerges(divisible), stage(1, 0));
    scanners = rig.dial(WIDTH, 1);
    rig.passSeconds(80);
    IntStream.range(0, 2).forEach(_ -> allCommit(Commit.Kind.PERIODIC, 12 * MB));
    rig.passSeconds(1);

    assertThat(merges()).extracting(each -> each.tasks().size()).containsExactly(2, 1);
  }

  @Test
  void mergesStopIfTheFirstDoesNotShrink() {
    startAMerge();
    commit(working(1).getFirst(), Commit.Kind.FINISHED, 300 * MB);
    IntStream.range(0, 4).forEach(_ -> allCommit(Commit.Kind.PERIODIC, 128 * MB));
    rig.passSeconds(2);

    assertThat(rig.status(job).stages().get(1).tasks()).isOne();
  }

  @Test
  void flushesAreStaggeredAndComeCloserTogetherNearTheEnd() {
    scan(WIDTH, false);
    List<List<Long>> flushes = scanners.stream().<List<Long>>map(_ -> new ArrayList<>()).toList();
    for (int second = 10; second < 100; second++) {
      rig.passSeconds(1);
      for (ScriptedWorker worker : scanners) {
        if (worker.inbox.removeIf(ToWorker::hasSaveNow)) {
          commit(worker, Commit.Kind.PERIODIC, 2 * MB);
          flushes.get(scanners.indexOf(worker)).add(worker.position);
        }
      }
    }

    assertThat(flushes)
        .allSatisfy(
            times -> {
              assertThat(times).hasSizeBetween(2, 5);
              assertThat(times.getFirst()).isBetween(40L, 70L);
              assertThat(times.getLast()).isGreaterThan(85);
            });
    assertThat(flushes.stream().map(List::getFirst).distinct()).hasSizeGreaterThan(WIDTH / 2);
  }

  @Test
  void aStoreThatIsKnownToBeQuickGetsOneLateFlush() {
    scan(WIDTH, false);
    scanners.getFirst().wrote(60 * MB, 1);
    rig.passSeconds(75);
    assertThat(scanners).noneMatch(each -> each.got(ToWorker.MessageCase.SAVE_NOW));
    rig.passSeconds(13);
    assertThat(scanners).allMatch(each -> each.got(ToWorker.MessageCase.SAVE_NOW));
  }

  @Test
  void aPauseForASaveThatWasAskedForIsNoReasonToGiveUp() {
    job = rig.submit(ANA, stage(WIDTH).setMinSplit(1), merging(false), stage(1, 0));
    ScriptedWorker saver = rig.dial(WIDTH, 1).getFirst();
    for (int second = 0; second < 80 && !saver.got(ToWorker.MessageCase.SAVE_NOW); second++) {
      rig.passSeconds(1);
    }
    assertThat(saver.got(ToWorker.MessageCase.SAVE_NOW)).isTrue();

    saver.stuck = true;
    rig.passSeconds(3);
    assertThat(saver.working).as("while all its work is unsaved").isTrue();
    saver.commit(Commit.Kind.PERIODIC, saver.position);
    saver.stuck = false;
    rig.passSeconds(3);

    assertThat(saver.working).as("once it has saved").isTrue();
    assertThat(rig.status(job).counts().lost()).isZero();
  }

  @Test
  void noFlushIsAskedForWhileAFullStoreHasMergesToFeed() {
    startAMerge();
    rig.fillStore();
    working(1).forEach(each -> each.awaitsStorage = true);
    rig.passSeconds(55);
    assertThat(scanners).noneMatch(each -> each.got(ToWorker.MessageCase.SAVE_NOW));

    commit(working(1).getFirst(), Commit.Kind.FINISHED, 20 * MB);
    rig.passSeconds(1);
    assertThat(scanners).anyMatch(each -> each.got(ToWorker.MessageCase.SAVE_NOW));
  }

  @Test
  void aJobWhoseNotesWouldFillTheLogFails() {
    rig = new Rig(1);
    scan(1, false);
    ScriptedWorker worker = scanners.getFirst();
    ByteString note = ByteString.copyFrom(new byte[24 << 10]);
    Commit.Builder commit = worker.prepare(Commit.Kind.PERIODIC, worker.position);
    ObjectRef first = commit.getCheckpoint().getSegments(0);
    List<ObjectRef> segments =
        IntStream.range(0, 11_000)
            .mapToObj(
                i ->
                    first.toBuilder()
                        .setKey(first.getKey() + i)
                        .setNote(note)
                        .setSize(2 * MB)
                        .build())
            .toList();
    worker.send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().addAllSegments(segments)));
    rig.passSeconds(1);

    assertThat(rig.status(job).failure().message()).contains("notes", "256 MiB");
  }

  @Test
  void aRollBackThatLeavesNothingToRunStillPublishes() {
    job = rig.submit(ANA, stage(WIDTH), merging(true), stage(0, 0));
    scanners = rig.dial(WIDTH, 1);
    String source = commit(scanners.getFirst(), Commit.Kind.PERIODIC, MB);
    rig.apply(
        LogRecord.newBuilder()
            .setPlanMerge(
                PlanMerge.newBuilder().setJob(job).setStage(0).addInputs(source).setParts(1)));
    commit(scanners.getFirst(), Commit.Kind.FINISHED, MB);
    String merged = commit(working(1).getFirst(), Commit.Kind.FINISHED, MB);
    rig.storageFails = work -> work instanceof Effect.CheckOutput;
    allCommit(Commit.Kind.FINISHED, MB);

    rig.apply(
        LogRecord.newBuilder()
            .setRollBack(RollBack.newBuilder().setJob(job).addKeys(merged).setMaxPerTask(5)));
    assertThat(rig.status(job).counts().rollbacks()).isOne();
    rig.storageFails = _ -> false;
    rig.passSeconds(5);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }
}
