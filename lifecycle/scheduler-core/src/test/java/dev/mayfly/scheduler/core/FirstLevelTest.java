package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.FailJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import dev.mayfly.testports.KnownBug;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The level that a cluster has without an operator's raise. */
class FirstLevelTest {
  private static final int OLD = Release.CURRENT.oldestLevel();
  private static final int NOW = Release.CURRENT.level();

  private final Rig rig = new Rig(1);
  private final byte[] emptyLog =
      new SchedulerCore(rig.settings, "ours", new Random(1), _ -> {}).snapshot();

  @Test
  void aNewClusterBeginsAtItsReleasesLevel() {
    assertThat(level()).isEqualTo(NOW);
  }

  @Test
  void soDoesOneThatTakesOverAnOlderClustersBucket() {
    rig.markers.clear();
    rig.markers.add(new MarkerKey(7, "theirs", 1).toString());

    acceptLossAfter(emptyLog);

    assertThat(level()).isEqualTo(NOW);
  }

  @Test
  void aLostLogDoesNotCloseTheWayBack() {
    rig.beginBeforeTheRaise();
    assertThat(level()).isEqualTo(OLD);

    acceptLossAfter(emptyLog);

    assertThat(level()).isEqualTo(OLD);
    assertThat(rig.markers).allMatch(key -> MarkerKey.parse(key).orElseThrow().level() <= OLD);
  }

  @Test
  void anOlderClusterThatNeverReachedItsBucketKeepsItsLevel() {
    rig.storageFails = _ -> true;
    rig.beginBeforeTheRaise();
    assertThat(level()).isEqualTo(OLD);

    rig.storageFails = _ -> false;
    rig.handOverTo(Release.CURRENT);

    KnownBug.shows(
        "simulator-misjudged-four-rare-runs",
        "but was: " + NOW,
        () -> assertThat(level()).isEqualTo(OLD));
  }

  @Test
  void aLostLogKeepsTheLevel() {
    acceptLossAfter(emptyLog);

    assertThat(level()).isEqualTo(NOW);
  }

  @Test
  void aLogFromBeforeTheRaiseGetsItBackThoughItHasAnOldJob() {
    rig.beginBeforeTheRaise();
    rig.clientLevel = OLD;
    String job = rig.submit(ANA, stage(1));
    byte[] backup = rig.core.snapshot();
    rig.apply(LogRecord.newBuilder().setFail(FailJob.newBuilder().setJob(job)));
    rig.apply(LogRecord.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(NOW)));
    ask(Kind.MARK);

    acceptLossAfter(backup);

    assertThat(level()).isEqualTo(NOW);
  }

  private void acceptLossAfter(byte[] log) {
    rig.restartFrom(log);
    assertThat(rig.core.loss()).isPresent();
    ask(Kind.ACCEPT_LOSS);
  }

  private void ask(Kind kind) {
    assertThat(rig.request(number -> new Event.Vouch(number, kind)))
        .isInstanceOf(Effect.Vouched.class);
  }

  private int level() {
    return rig.core.state().level();
  }
}
