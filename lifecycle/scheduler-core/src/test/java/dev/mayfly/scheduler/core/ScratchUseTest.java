package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ScratchUseTest {
  private final Rig rig = new Rig(1, ClusterSpeeds.DEFAULTS.withScratchBuckets(8));
  private final Set<Integer> listed = new TreeSet<>();
  private final Set<Integer> shut = new TreeSet<>();
  private final List<String> held = new ArrayList<>();

  ScratchUseTest() {
    rig.inScratch =
        (bucket, work) -> {
          if (shut.contains(bucket)) {
            return new Event.Shut();
          } else if (work instanceof Effect.ListPage) {
            listed.add(bucket);
            return new Event.Listed(bucket == 2 ? List.copyOf(held) : List.of());
          } else if (work instanceof Effect.Delete(List<String> keys)) {
            held.removeAll(keys);
          }
          return new Event.Done();
        };
  }

  @Test
  void aTaskWhoseSegmentWasLostWritesToTheClustersBucket() {
    rig.submit(ANA, stage(4), stage(1, 0));
    ScriptedWorker worker = rig.dial();
    for (int task = 0; task < 3; task++) {
      worker.finish();
    }
    assertThat(worker.grant.getScratchBuckets()).isOne();

    worker.fail(Failure.Cause.LOST_OBJECT, worker.finish());
    rig.passSeconds(1);

    assertThat(worker.grant.getLease().getStage()).isZero();
    assertThat(worker.grant.getScratchBuckets()).isZero();
  }

  @Test
  void aSmallJobCostsNoRequestsThere() {
    rig.submit(ANA, stage(3));
    ScriptedWorker worker = rig.dial();
    for (int task = 0; task < 3; task++) {
      assertThat(worker.grant.getScratchBuckets()).isZero();
      worker.finish();
    }
    rig.passSeconds(1000);
    assertThat(listed).isEmpty();
  }

  @Test
  void aLeaderThatHasNoneSweepsEveryOneThatAnAttemptWasGivenAndSparesLiveAttempts() {
    String job = rig.submit(ANA, stage(9));
    ScriptedWorker worker = rig.dial();
    for (int task = 0; task < 8; task++) {
      held.clear();
      held.add(Layout.jobFolder(job) + Layout.attemptFolder(worker.token(), worker.id) + "9-s2.x");
      worker.finish();
    }
    assertThat(worker.grant.getScratchBuckets()).isEqualTo(2);
    String live =
        Layout.jobFolder(job) + Layout.attemptFolder(worker.token(), worker.id) + "9-s2.x";
    held.add(live);
    rig.passSeconds(130);
    assertThat(held).containsExactly(live);

    worker.finish();
    rig.settings = rig.settings.withSpeeds(ClusterSpeeds.DEFAULTS);
    rig.failOver();
    rig.passSeconds(5);
    assertThat(held).isEmpty();
    assertThat(listed).containsExactly(1, 2);
  }

  /** It has ended, and left an object in the second of its two buckets. */
  private String jobOfTwoBuckets() {
    String job = rig.submit(ANA, stage(9));
    ScriptedWorker worker = rig.dial();
    held.add(Layout.jobFolder(job) + Layout.attemptFolder(worker.token(), worker.id) + "9-s2.x");
    for (int task = 0; task < 9; task++) {
      worker.finish();
    }
    return job;
  }

  @Test
  void aBucketThatWasShutIsSweptOnceItOpensAlsoByAnotherLeader() {
    shut.add(2);
    String job = jobOfTwoBuckets();
    rig.passSeconds(3000);
    rig.failOver();
    rig.passSeconds(10);
    assertThat(held).isNotEmpty();

    shut.clear();
    rig.passSeconds(310);

    assertThat(held).isEmpty();
    assertThat(rig.core.state().job(job).swept()).isTrue();
  }

  @Test
  void oneThatStaysShutHoldsUpNoOtherAndKeepsNoJobBeyondTheHistory() {
    shut.add(1);
    String job = jobOfTwoBuckets();
    rig.passSeconds(10);
    assertThat(held).isEmpty();

    for (int newer = 0; newer < rig.settings.maxHistory(); newer++) {
      String other = rig.submit(ANA, stage(1));
      rig.request(number -> new Event.Cancel(number, ANA, other));
    }
    rig.passSeconds(1000);

    assertThat(rig.core.state().job(job)).isNull();
  }
}
