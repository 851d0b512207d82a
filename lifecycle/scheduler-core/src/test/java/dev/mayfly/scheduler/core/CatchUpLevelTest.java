package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log that is still at the first level, which this release reads but does not serve. */
class CatchUpLevelTest {
  private static final Release FIRST =
      new Release("first", Release.FIRST_LEVEL, Release.FIRST_LEVEL);

  private final Rig rig = new Rig(1);

  @BeforeEach
  void beginAtTheFirstLevel() {
    rig.beginAs(FIRST);
    assertThat(rig.core.state().level()).isEqualTo(Release.FIRST_LEVEL);
  }

  @Test
  void itRisesOnlySoFarThatTheLastReleaseCanStillRunIt() {
    String done = rig.submit(ANA, stage(1));
    rig.dial().finish();
    rig.reserve(BO, "abandoned");

    rig.handOverTo(Release.CURRENT);

    assertThat(rig.core.state().level()).isEqualTo(Release.CURRENT.oldestLevel());
    assertThat(rig.core.state().activeJobs()).isEmpty();
    assertThat(rig.status(done).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void anUnfinishedJobStopsTheLeaderAndStillRunsOnItsOwnRelease() {
    String job = rig.submit(ANA, stage(1));
    byte[] before = rig.core.snapshot();

    assertThatThrownBy(() -> rig.handOverTo(Release.CURRENT))
        .hasMessageContainingAll(job, "Start the release that ran them again");

    assertThat(rig.core.snapshot()).isEqualTo(before);
    rig.handOverTo(FIRST);
    rig.dial().finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }
}
