package dev.mayfly.worker.lease;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Failure.Cause;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.SpeedProfile;
import dev.mayfly.testports.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Whose fault it is when a life ends with no checkpoint. */
class OutOfTimeTest {
  private static final Duration LIFE = ofSeconds(25);

  private static Rig restoring() {
    Rig rig = new Rig(LIFE, 1).welcome();
    rig.grant(Grant.newBuilder(), 1);
    rig.keeper.progressed(1, Heartbeat.Phase.RUNNING, 0, 1);
    return rig;
  }

  private static Failure end(Rig rig) {
    rig.await(Action.End.class);
    return rig.failure();
  }

  @Test
  void aStepOrARestoreThatTakesAWholeLifeIsAWholeTry() {
    for (Rig rig : new Rig[] {restoring(), Rig.working(LIFE, 1)}) {
      assertThat(end(rig).getCause()).isEqualTo(Cause.OUT_OF_TIME);
      assertThat(rig.failure().getExcusedPermille()).isZero();
    }
  }

  @Test
  void itSavesBeforeAStepThatMayOutlastTheLife() {
    Rig rig = restoring();
    rig.pass(ofSeconds(13));
    rig.keeper.restored(1, rig.now);
    rig.pass(ofSeconds(4));
    rig.keeper.steppedFor(1, ofSeconds(4), rig.now);

    assertThat(rig.await(Action.Save.class).last()).isFalse();
    assertThat(rig.now.plusSeconds(4)).isLessThan(LIFE.minusSeconds(2));
  }

  @Test
  void aLongFirstStepDoesNotShortenTheLife() {
    Rig rig = Rig.working(LIFE, 1);
    rig.pauseSaves(true);
    rig.pass(ofSeconds(12));
    rig.keeper.steppedFor(1, ofSeconds(12), rig.now);

    assertThat(rig.await(Action.Save.class).last()).isTrue();
    assertThat(rig.now).isGreaterThanOrEqualTo(ofSeconds(20));
  }

  @Test
  void theHandOffAllowsForTheStatedLinkBeforeAWriteIsTimed() {
    Rig rig = new Rig(LIFE, 1).welcome();
    rig.grant(
        Grant.newBuilder().setSpeeds(SpeedProfile.newBuilder().setLinkBytesPerSecond(2e6)), 1);
    rig.keeper.restored(1, rig.now);
    rig.pauseSaves(true);
    rig.keeper.writesBuffered(1, 12_000_000);

    assertThat(rig.await(Action.Save.class).last()).isTrue();
    assertThat(rig.now.plusSeconds(6)).isLessThan(LIFE.minusSeconds(2));
  }

  /** The times are those of a Parquet copy at 16 Mbit/s, whose output takes long to upload. */
  @Test
  void aLifeThatBarelyFetchesThePagesOfAScanStillSavesAStep() {
    Rig rig = new Rig(ofSeconds(8), 1).welcome();
    rig.grant(
        Grant.newBuilder().setSpeeds(SpeedProfile.newBuilder().setLinkBytesPerSecond(2e6)), 1);
    rig.keeper.progressed(1, Heartbeat.Phase.RUNNING, 0, 1);
    rig.pass(Duration.ofMillis(5200));
    rig.keeper.restored(1, rig.now);
    rig.keeper.writesBuffered(1, 2_000_000);
    rig.pass(Duration.ofMillis(100));

    KnownBug.shows(
        "hand-off-allows-for-no-long-step",
        "restoring took 5.2 s and left no time to work",
        () -> assertThat(rig.sent(FromWorker::hasFailure)).isEmpty());
  }

  @Test
  void theFailureNamesTheFileThatWasBeingRead() {
    Rig rig = restoring();
    rig.keeper.readsOnly(1, "in/a.parquet");
    assertThat(end(rig).getMessage()).contains("it was reading in/a.parquet, the state");
  }

  @Test
  void aRestoreThatStorageSlowedIsStoragesFaultThoughItHasAnswered() {
    Rig rig = restoring();
    rig.pass(ofSeconds(17));
    rig.keeper.hindered(1, new Hindrance(ofSeconds(15), ZERO), rig.now);
    rig.keeper.restored(1, rig.now);
    assertThat(end(rig).getCause()).isEqualTo(Cause.STORAGE);
    assertThat(rig.failure().getMessage()).contains("storage was slow, which cost 15.0 s");
  }

  @Test
  void aStarvedAttemptCountsOnlyForTheTimeThatItRan() {
    Rig rig = restoring();
    rig.pass(ofSeconds(19));
    rig.keeper.hindered(1, new Hindrance(ZERO, ofSeconds(19)), rig.now);
    assertThat(end(rig).getExcusedPermille()).isBetween(800, 999);
    assertThat(rig.failure().getMessage()).contains("its host gave it no core for 19.0 s");
  }

  @Test
  void aMissedHandOffCountsOnlyForTheStepAndSaveThatWereLate() {
    Rig rig = Rig.working(LIFE, 1);
    rig.pauseSaves(true);
    rig.pass(ofSeconds(19));
    rig.keeper.hindered(1, Hindrance.NONE, rig.now);
    rig.keeper.progressed(1, Heartbeat.Phase.RUNNING, 0, 1);
    assertThat(end(rig).getExcusedPermille()).isBetween(650, 999);
  }

  @Test
  void whatWasLostBeforeTheLastCheckpointExcusesNothing() {
    Rig rig = Rig.working(Duration.ofMinutes(10), 1);
    rig.await(Action.Save.class);
    rig.pass(ofSeconds(4));
    rig.keeper.hindered(1, new Hindrance(ofSeconds(4), ofSeconds(4)), rig.now);
    rig.save(Saved.Sequel.CONTINUES);
    rig.acknowledge(rig.commits().getLast());
    assertThat(end(rig).getCause()).isEqualTo(Cause.OUT_OF_TIME);
    assertThat(rig.failure().getExcusedPermille()).isZero();
  }

  @Test
  void heartbeatsSayHowLongTheHostHasStarvedTheAttempt() {
    Rig rig = Rig.working(LIFE, 1);
    rig.keeper.hindered(1, new Hindrance(ZERO, ofSeconds(1)), rig.now);
    rig.keeper.progressed(1, Heartbeat.Phase.RUNNING, 0, 1);
    rig.keeper.hindered(1, new Hindrance(ZERO, ofSeconds(3)), rig.now);
    rig.pass(ofSeconds(4));
    assertThat(rig.sent(FromWorker::hasHeartbeat).getLast().getHeartbeat().getStarvedMs())
        .isEqualTo(3000);
  }
}
