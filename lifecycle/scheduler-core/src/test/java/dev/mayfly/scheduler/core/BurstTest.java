package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.ToWorker;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BurstTest {
  private static final Event.Caller CY = new Event.Caller("cy", false);

  private final Rig rig = new Rig(20);

  private long askedToYield() {
    return rig.workers.stream()
        .filter(worker -> worker.inbox.stream().anyMatch(ToWorker::hasYield))
        .count();
  }

  @Test
  void aHeadStartStopsOnlyAsManyYoungAttemptsAsItNeeds() {
    rig.submit(ANA, stage(100));
    rig.dial(20, 0);
    rig.pass(Duration.ofMillis(200));
    rig.submit(BO, stage(100));
    rig.submit(CY, stage(1));
    rig.pass(Duration.ofMillis(300));

    assertThat(askedToYield()).isOne();
  }

  @Test
  void nothingYieldsToAHeadStartUntilSlotsStopComingFree() {
    rig.submit(ANA, stage(100));
    List<ScriptedWorker> workers = rig.dial(20, 0);
    rig.pass(Duration.ofMillis(200));
    workers.subList(0, 10).forEach(ScriptedWorker::finish);
    rig.submit(CY, stage(1));

    rig.pass(Duration.ofMillis(200));
    assertThat(askedToYield()).isZero();
    rig.passSeconds(1);
    assertThat(askedToYield()).isOne();
  }

  @Test
  void tasksOfAFewSecondsAreLeftToFinish() {
    rig.submit(ANA, stage(100));
    rig.dial(6, 20);
    List<ScriptedWorker> slow = rig.dial(14, 9);
    rig.submit(BO, stage(100));
    rig.passSeconds(3);

    assertThat(askedToYield()).isEqualTo(4);
    assertThat(slow)
        .filteredOn(worker -> worker.inbox.stream().anyMatch(ToWorker::hasYield))
        .hasSize(4);
  }

  @Test
  void aTaskThatWorksOnAfterItsLastPositionYieldsInTheEnd() {
    rig.submit(ANA, stage(100));
    rig.dial(20, 50);
    rig.submit(BO, stage(100));
    rig.passSeconds(9);

    assertThat(askedToYield()).isEqualTo(10);
  }

  @Test
  void aStreamOfSmallJobsKeepsOneSlotUntilItEnds() {
    String big = rig.submit(ANA, stage(20));
    rig.dial(20, 1);
    rig.passSeconds(3);
    for (int query = 0; query < 40; query++) {
      String small = rig.submit(BO, stage(1));
      rig.pass(Duration.ofMillis(100));
      for (ScriptedWorker worker : rig.workers) {
        if (worker.inbox.removeIf(ToWorker::hasYield)) {
          worker.commit(Commit.Kind.YIELDED, worker.position);
        }
      }
      rig.workers.stream()
          .filter(worker -> worker.grant.getLease().getJob().equals(small))
          .findAny()
          .orElseThrow()
          .finish();
    }

    assertThat(rig.status(big).counts().yields()).isLessThan(6);
    rig.passSeconds(2);
    assertThat(rig.status(big).stages().getFirst().running()).isEqualTo(20);
  }

  @Test
  void anAnalystWithNoSlotPassesOldHeadStartsThatHoldAnEvenShare() {
    rig.submit(ANA, stage(15));
    rig.passSeconds(20);
    String late = rig.submit(BO, stage(1));

    assertThat(rig.dial(11, 0).getLast().grant.getLease().getJob()).isEqualTo(late);
  }
}
