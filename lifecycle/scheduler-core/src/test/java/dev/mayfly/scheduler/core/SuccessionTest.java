package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How a task gets its next worker, and what that worker is told. */
class SuccessionTest {
  private final Rig rig = new Rig(10);

  @Test
  void oneSuccessorWaitsWhileTheHandOffIsInTheLog() {
    rig.submit(ANA, stage(1));
    ScriptedWorker old = rig.dial();
    old.timeLeftMs = 200;
    rig.passSeconds(1);
    ScriptedWorker successor = rig.dial();
    rig.passSeconds(2);

    rig.logStalled = true;
    old.commit(Commit.Kind.HANDOFF, 60);
    rig.pass(Duration.ofMillis(200));
    rig.logStalled = false;
    rig.pass(Duration.ofMillis(100));

    assertThat(successor.position).isEqualTo(60);
    assertThat(rig.invocations).as("no second successor").isEmpty();
  }

  @Test
  void aGrantSaysHowOftenItsOwnJobLosesWorkersEvenUnderANewLeader() {
    rig.submit(ANA, stage(1));
    for (int loss = 0; loss < 9; loss++) {
      ScriptedWorker doomed = rig.dial();
      rig.passSeconds(20);
      doomed.commit(Commit.Kind.PERIODIC, loss + 1);
      doomed.die();
    }
    rig.failOver();

    assertThat(rig.dial().grant.getMeanTimeToLossMs()).isBetween(18_000L, 25_000L);
    rig.submit(BO, stage(1));
    assertThat(rig.dial().grant.getMeanTimeToLossMs()).isGreaterThan(3_000_000L);
  }

  @Test
  void aFewBadStartsAmongManyWorkersDoNotPassForABadNight() {
    Rig wide = new Rig(1000);
    wide.submit(ANA, stage(1000));
    List<ScriptedWorker> first = wide.dial(500, 1);
    wide.passSeconds(1);
    first.subList(0, 5).forEach(ScriptedWorker::die);

    assertThat(wide.dial().grant.getMeanTimeToLossMs()).isGreaterThan(1_800_000L);
  }
}
