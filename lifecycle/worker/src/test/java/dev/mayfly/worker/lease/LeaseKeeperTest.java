package dev.mayfly.worker.lease;

import static dev.mayfly.worker.lease.Saved.Sequel.CONTINUES;
import static dev.mayfly.worker.lease.Saved.Sequel.FINISHES;
import static dev.mayfly.worker.lease.Saved.Sequel.STOPS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Failure.Cause;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat.Phase;
import dev.mayfly.proto.Slice;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Yield;
import dev.mayfly.worker.lease.Action.End;
import dev.mayfly.worker.lease.Action.How;
import dev.mayfly.worker.lease.Action.Reason;
import dev.mayfly.worker.lease.Action.Save;
import dev.mayfly.worker.lease.Action.Start;
import dev.mayfly.worker.lease.Action.Stop;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseKeeperTest {
  private static final Duration LIFE = ofMinutes(10);
  private static final ToWorker.Builder YIELD =
      ToWorker.newBuilder().setYield(Yield.newBuilder().setToken(1));

  /** Tokens start again with a log that was lost or went back. */
  @ParameterizedTest
  @ValueSource(longs = {1, 5})
  void anIdleWorkerThatIsGrantedAnOldTokenLeavesAndSaysSo(long token) {
    Rig rig = new Rig(Duration.ofMinutes(10), 1).welcome();
    rig.grant(Grant.newBuilder(), 5);
    rig.loseLease(5);
    rig.keeper.stopped(5, rig.now);

    rig.grant(Grant.newBuilder(), token);

    assertThat(rig.all(Action.Start.class)).hasSize(1);
    assertThat(rig.sent(FromWorker::hasGoodbye)).hasSize(1);
    assertThat(rig.all(End.class)).extracting(End::reason).containsExactly(Reason.OUT_OF_STEP);
  }

  @Test
  void sendsOneCommitAtATimeAndRepeatsItAfterARedial() {
    Rig rig = Rig.working(LIFE, 1);
    rig.await(Save.class);
    rig.save(CONTINUES);
    rig.save(FINISHES);
    assertThat(rig.commits()).hasSize(1);

    rig.keeper.closed(rig.connection, "reset", rig.now);
    rig.await(Action.Dial.class);
    rig.welcome();
    Commit first = rig.commits().getFirst();
    assertThat(rig.commits().get(1).getCheckpoint()).isEqualTo(first.getCheckpoint());

    rig.acknowledge(first);
    rig.acknowledge(first);
    assertThat(rig.commits()).hasSize(3);
    assertThat(rig.all(Stop.class)).isEmpty();
    Commit last = rig.commits().getLast();
    assertThat(last.getCheckpoint().getPredecessor()).isEqualTo(first.getCheckpoint().getId());
    rig.acknowledge(last);
    assertThat(rig.all(Stop.class)).containsExactly(new Stop(1, How.FINISHED));
  }

  @Test
  void aLostAttemptCommitsNothingAndTheNextWaitsForItToStop() {
    Rig rig = Rig.working(LIFE, 1);
    rig.loseLease(1);
    rig.grant(Grant.newBuilder(), 1);
    rig.grant(Grant.newBuilder(), 2);
    rig.save(FINISHES);
    assertThat(rig.commits()).isEmpty();
    assertThat(rig.all(Start.class)).hasSize(1);

    rig.keeper.stopped(1, rig.now);
    assertThat(rig.all(Start.class).getLast().grant().getLease().getToken()).isEqualTo(2);
  }

  @Test
  void codeThatWillNotStopEndsTheProcessAndReturnsTheNextTask() {
    Rig rig = Rig.working(LIFE, 1);
    rig.grant(Grant.newBuilder(), 2);
    assertThat(rig.await(End.class).reason()).isEqualTo(Reason.RUNAWAY);
    assertThat(rig.failure().getLease().getToken()).isEqualTo(2);
    assertThat(rig.failure().getCause()).isEqualTo(Cause.RETURNED);
  }

  @Test
  void yieldsAtACheckpointAndStaysAvailable() {
    Rig rig = Rig.working(LIFE, 1);
    rig.receive(YIELD);
    assertThat(rig.all(Save.class)).containsExactly(new Save(1, true, List.of()));
    rig.save(STOPS);
    assertThat(rig.commits().getLast().getKind()).isEqualTo(Commit.Kind.YIELDED);
    assertThat(rig.commits().getLast().getTimeLeftMs()).isPositive();
  }

  @Test
  void aYieldBeforeTheFirstStepReturnsTheTask() {
    Rig rig = new Rig(LIFE, 1).welcome();
    rig.grant(Grant.newBuilder(), 1);
    rig.receive(YIELD);
    assertThat(rig.failure().getCause()).isEqualTo(Cause.RETURNED);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 20, 600})
  void handsOffLateInItsLifeAtTheTimeItAnnounced(int seconds) {
    Duration life = ofSeconds(seconds);
    TreeSet<Duration> moments = new TreeSet<>();
    for (int seed = 0; seed < 8; seed++) {
      Rig rig = Rig.working(life, seed);
      long announced = rig.sent(FromWorker::hasHello).getLast().getHello().getTimeLeftMs();
      workUntilHandOff(rig, Duration.ZERO);
      assertThat(rig.now.toMillis()).isEqualTo(announced);
      moments.add(rig.now);
      rig.save(STOPS);
      assertThat(rig.commits().getLast().getKind()).isEqualTo(Commit.Kind.HANDOFF);
      rig.acknowledge(rig.commits().getLast());
      assertThat(rig.sent(FromWorker::hasGoodbye)).hasSize(1);
      assertThat(rig.all(End.class)).extracting(End::reason).containsExactly(Reason.LIFETIME);
    }
    assertThat(moments.first()).isGreaterThan(DurationMath.scale(life, 0.6));
    assertThat(moments.last()).isLessThan(life.minus(ofMillis(700)));
    assertThat(moments.last().minus(moments.first())).isGreaterThan(life.dividedBy(30));
  }

  @Test
  void aSlowSaveMovesTheHandOffEarlier() {
    Rig rig = Rig.working(LIFE, 1);
    workUntilHandOff(rig, ofSeconds(80));
    assertThat(LIFE.minus(rig.now)).isGreaterThan(ofSeconds(160));
  }

  @Test
  void cheapCheckpointsComeOftenButNeverWithinFiveSecondsAndDearOnesRarely() {
    Rig cheap = Rig.working(LIFE, 1);
    workUntilHandOff(cheap, Duration.ZERO);
    assertThat(cheap.commits()).hasSizeBetween(60, 600 / 5);

    Rig dear = Rig.working(LIFE, 1);
    workUntilHandOff(dear, ofSeconds(4));
    assertThat(dear.commits()).hasSizeBetween(2, 6);
  }

  @Test
  void cheapCheckpointsComeLessOftenWhileTheStageHasSlack() {
    Rig rig = new Rig(LIFE, 1).welcome();
    rig.grant(Grant.newBuilder().setHasSlack(true).setMeanTimeToLossMs(5_000_000), 1);
    rig.keeper.restored(1, rig.now);
    workUntilHandOff(rig, Duration.ZERO);
    assertThat(rig.commits()).hasSizeBetween(600 / 40, 600 / 15);
  }

  @Test
  void cheapCheckpointsComeWithinSecondsWhileWorkersAreLostOften() {
    Rig rig = new Rig(LIFE, 1).welcome();
    rig.grant(Grant.newBuilder().setMeanTimeToLossMs(25_000), 1);
    rig.keeper.restored(1, rig.now);
    workUntilHandOff(rig, Duration.ZERO);
    assertThat(rig.commits()).hasSizeBetween(600 / 3, 600);
  }

  @Test
  void aTaskThatRunsAloneSavesOftenUnlessThatPausesIt() {
    Rig quick = new Rig(LIFE, 1).welcome();
    quick.grant(Grant.newBuilder().setWhole(true).setAlone(true), 1);
    quick.keeper.restored(1, quick.now);
    workUntilHandOff(quick, Duration.ZERO);
    assertThat(quick.commits()).hasSizeBetween(600 / 4, 600 / 2);

    Rig paused = new Rig(LIFE, 1).welcome();
    paused.grant(Grant.newBuilder().setWhole(true).setAlone(true), 1);
    paused.keeper.restored(1, paused.now);
    workUntilHandOff(paused, ofMillis(800));
    assertThat(paused.commits()).hasSizeBetween(600 / 15, 600 / 10);
  }

  @Test
  void aTaskThatCannotBeSplitRisksUnderFifteenSecondsOfWork() {
    Rig rig = new Rig(LIFE, 1).welcome();
    rig.grant(Grant.newBuilder().setWhole(true), 1);
    rig.keeper.restored(1, rig.now);
    workUntilHandOff(rig, ofMillis(800));
    assertThat(rig.commits()).hasSizeBetween(600 / 15, 600 / 10);
  }

  private static void workUntilHandOff(Rig rig, Duration saveTime) {
    while (!rig.await(Save.class).last()) {
      rig.pass(saveTime);
      rig.save(CONTINUES, saveTime, 1000);
      rig.acknowledge(rig.commits().getLast());
    }
  }

  @Test
  void aStepThatDoesNotReturnIsReportedBeforeTheCap() {
    Rig rig = Rig.working(ofSeconds(20), 1);
    rig.await(End.class);
    assertThat(rig.failure().getCause()).isEqualTo(Cause.OUT_OF_TIME);
    assertThat(rig.now).isLessThan(ofSeconds(20));
  }

  @Test
  void aStepThatStorageHoldsUpUntilTheCapIsStoragesFault() {
    Rig rig = Rig.working(ofSeconds(20), 1);
    rig.keeper.stalledOn(1, "in/a.csv");
    rig.await(End.class);
    assertThat(rig.failure().getCause()).isEqualTo(Cause.STORAGE);
    assertThat(rig.failure().getMessage()).contains("in/a.csv");
  }

  @Test
  void storageThatHasAnsweredIsNotBlamed() {
    Rig rig = Rig.working(ofSeconds(20), 1);
    rig.keeper.stalledOn(1, "in/a.csv");
    rig.keeper.stalledOn(1, null);
    rig.await(End.class);
    assertThat(rig.failure().getCause()).isEqualTo(Cause.OUT_OF_TIME);
  }

  @Test
  void aRestoreThatFillsALifetimeFailsClearly() {
    Rig rig = new Rig(ofSeconds(20), 1).welcome();
    rig.grant(withState(300_000_000), 1);
    rig.await(Stop.class);
    assertThat(rig.failure().getCause()).isEqualTo(Cause.OUT_OF_TIME);
    assertThat(rig.failure().getMessage()).contains("restoring took", "300000000 bytes", "20.0 s");
  }

  @Test
  void anOldWorkerReturnsATaskThatItCouldOnlyRestore() {
    Rig rig = new Rig(ofSeconds(60), 1).welcome();
    rig.pass(ofSeconds(35));
    rig.grant(withState(300_000_000), 1);
    assertThat(rig.all(Start.class)).isEmpty();
    assertThat(rig.failure().getCause()).isEqualTo(Cause.RETURNED);
    assertThat(rig.failure().getTimeLeftMs()).isZero();
  }

  @Test
  void aQuickRestoreLeavesMoreTimeToWork() {
    Rig rig = new Rig(ofSeconds(20), 1).welcome();
    rig.grant(withState(300_000_000), 1);
    rig.pass(ofMillis(500));
    rig.keeper.restored(1, rig.now);
    workUntilHandOff(rig, ofSeconds(1));
    assertThat(rig.now).isGreaterThan(ofSeconds(11));
  }

  @Test
  void aHandOffAllowsForALinkThatTheLeaderKnowsToBeSlow() {
    Rig rig = new Rig(ofSeconds(20), 1).welcome();
    rig.grant(withState(9_000_000).setFastestBytesPerSecond(3_000_000), 1);
    rig.pass(ofSeconds(3));
    rig.keeper.restored(1, rig.now);
    rig.pauseSaves(true);
    rig.await(Save.class);
    assertThat(rig.now).isLessThan(ofSeconds(20 - 2 * 3));
  }

  private static Grant.Builder withState(long bytes) {
    Blob.Builder state = Blob.newBuilder().setStored(Slice.newBuilder().setLength(bytes));
    return Grant.newBuilder().setHead(Checkpoint.newBuilder().setState(state));
  }

  @Test
  void aFetchMayCrawlButNotStall() {
    Rig rig = new Rig(LIFE, 1).welcome();
    rig.grant(Grant.newBuilder(), 1);
    for (int bytes = 1; bytes < 10; bytes++) {
      rig.keeper.progressed(1, Phase.FETCHING, 0, bytes);
      rig.pass(ofSeconds(10));
    }
    assertThat(rig.all(Stop.class)).isEmpty();
    rig.await(Stop.class);
    assertThat(rig.failure().getCause()).isEqualTo(Cause.STORAGE);
  }

  @Test
  void reportsRunningOutOfMemoryAndThenEnds() {
    Rig rig = Rig.working(LIFE, 1);
    rig.keeper.failed(1, Failure.newBuilder().setCause(Cause.OUT_OF_MEMORY).build(), rig.now);
    assertThat(rig.failure().getTimeLeftMs()).isZero();
    assertThat(rig.all(End.class)).isEmpty();
    rig.loseLease(1);
    assertThat(rig.all(End.class)).extracting(End::reason).containsExactly(Reason.OUT_OF_MEMORY);
  }

  @Test
  void takesNoPeriodicCheckpointWhileABackupRuns() {
    Rig rig = Rig.working(LIFE, 1);
    rig.pauseSaves(true);
    rig.pass(ofMinutes(5));
    assertThat(rig.all(Save.class)).isEmpty();
    rig.pauseSaves(false);
    assertThat(rig.all(Save.class)).containsExactly(new Save(1, false, List.of()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCheckpointUnderWayWaitsForThePausesEndOrTheResult(boolean finishes) {
    Rig rig = Rig.working(LIFE, 1);
    rig.await(Save.class);
    rig.pauseSaves(true);
    rig.save(CONTINUES);
    assertThat(rig.commits()).isEmpty();
    if (finishes) {
      rig.save(FINISHES);
    } else {
      rig.pauseSaves(false);
    }
    assertThat(rig.commits()).extracting(Commit::getKind).containsExactly(Commit.Kind.PERIODIC);
  }

  @Test
  void aCheckpointThatWasSentBeforeThePauseIsStillRepeated() {
    Rig rig = Rig.working(LIFE, 1);
    rig.await(Save.class);
    rig.save(CONTINUES);
    rig.pauseSaves(true);
    rig.keeper.closed(rig.connection, "reset", rig.now);
    rig.await(Action.Dial.class);
    assertThat(rig.welcome().commits()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "true, RETURNED, true",
    "true, STORAGE, true",
    "true, JOB_CODE, false",
    "false, RETURNED, false"
  })
  void aWorkerThatCutAJobsOwnCodeShortTakesNoOtherTask(boolean ownCode, Cause cause, boolean ends) {
    Rig rig = new Rig(LIFE, 1).welcome();
    Grant.Builder grant = Grant.newBuilder();
    if (ownCode) {
      grant.setJar(Blob.newBuilder().setStored(Slice.newBuilder().setLength(1)));
    }
    rig.grant(grant, 1);
    if (cause == Cause.RETURNED) {
      rig.receive(ToWorker.newBuilder().setYield(Yield.newBuilder().setToken(1)));
    } else {
      rig.keeper.restored(1, rig.now);
      rig.keeper.failed(1, Failure.newBuilder().setCause(cause).build(), rig.now);
    }
    assertThat(rig.failure().getCause()).isEqualTo(cause);
    assertThat(rig.failure().getTimeLeftMs() == 0).isEqualTo(ends);

    rig.keeper.stopped(1, rig.now);
    rig.loseLease(1);
    assertThat(rig.all(End.class))
        .extracting(End::reason)
        .isEqualTo(ends ? List.of(Reason.INTERRUPTED) : List.of());
  }
}
