package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.StageSpec;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The cluster holds 6 jobs and 10,000 tasks, and an analyst 4 jobs. */
class FairAdmissionTest {
  private static final Event.Caller CY = new Event.Caller("cy", false);

  private final Rig rig = new Rig(1);

  @Test
  void theLastPlacesAreKeptForAnAnalystWithNoJob() {
    rig.logStalled = true;
    for (int job = 0; job < 4; job++) {
      rig.reserve(ANA, "ana" + job);
      rig.reserve(BO, "bo" + job);
    }
    rig.logStalled = false;
    rig.passSeconds(1);

    assertThat(refusalOf(rig.reserve(BO, "more")).message()).contains("kept for analysts");
    idOf(rig.reserve(CY, "cy"));
  }

  @Test
  void theLastTasksAreKeptForAnAnalystWithNone() {
    rig.submit(ANA, stage(5000));
    String second = idOf(rig.reserve(ANA, "second"));

    assertThat(refusalOf(rig.plan(ANA, second, stage(5000))).retryAfterSeconds()).isPositive();
    idOf(rig.plan(ANA, second, stage(2500)));
    rig.submit(CY, stage(2500));
  }

  @Test
  void theLastRoomForPlansIsKeptForAnAnalystWithNone() {
    StageSpec.Builder large = AdmissionTest.largeStage();
    Stream.of(ANA, ANA, ANA, BO).forEach(who -> rig.submit(who, large));
    String second = idOf(rig.reserve(BO, "second"));

    assertThat(refusalOf(rig.plan(BO, second, large)).message()).contains("kept for analysts");
    rig.submit(CY, large);
  }

  @Test
  void aQueuedJobSaysSoOutlivesItsLeaderAndHoldsItsPath() {
    String first = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    String queued = idOf(rig.plan(ANA, idOf(rig.reserve(ANA, "daily")), stage(1)));
    rig.failOver();
    worker.dial(true);

    assertThat(rig.status(first).queued()).isFalse();
    assertThat(rig.status(queued).queued()).isTrue();
    assertThat(refusalOf(rig.reserve(BO, "daily")).message()).contains("taken");
    worker.finish();
    assertThat(rig.status(queued).queued()).isFalse();
  }
}
