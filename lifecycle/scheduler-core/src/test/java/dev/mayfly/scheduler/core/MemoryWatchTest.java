package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryWatchTest {
  private static final int MIB = 1 << 20;

  private final Rig rig = new Rig(4, Settings.DEFAULTS.stuckAfter(), 16 * MIB);

  private static void note(ScriptedWorker worker, Commit.Kind kind, int bytes) {
    Commit.Builder commit = worker.prepare(kind, kind == Commit.Kind.FINISHED ? 100 : 1);
    Checkpoint.Builder checkpoint = commit.getCheckpoint().toBuilder();
    checkpoint.setSegments(
        0, checkpoint.getSegments(0).toBuilder().setNote(ByteString.copyFrom(new byte[bytes])));
    worker.working &= kind == Commit.Kind.PERIODIC;
    worker.send(commit.setCheckpoint(checkpoint));
  }

  @Test
  void newJobsWaitFirstAndThenOnlyTheLargestFails() {
    String small = rig.submit(ANA, stage(1));
    ScriptedWorker ofSmall = rig.dial();
    String large = rig.submit(ANA, stage(1));
    ScriptedWorker ofLarge = rig.dial();
    String reserved = idOf(rig.reserve(BO, "reserved"));

    note(ofSmall, Commit.Kind.PERIODIC, 5 * MIB);
    note(ofLarge, Commit.Kind.PERIODIC, 9 * MIB);
    rig.passSeconds(1);
    assertThat(refusalOf(rig.reserve(BO, "new")).reason()).isEqualTo(Refusal.Reason.OVERLOADED);
    assertThat(refusalOf(rig.plan(BO, reserved, stage(1))).message()).contains("14 of", "16 MiB");
    assertThat(rig.status(large).state()).isEqualTo(JobState.RUNNING);

    note(ofSmall, Commit.Kind.PERIODIC, 3 * MIB);
    rig.failOver();
    rig.passSeconds(1);
    assertThat(rig.status(large).failure().message()).contains("held the most, 9 MiB");
    assertThat(rig.status(small).state()).isEqualTo(JobState.RUNNING);
    idOf(rig.plan(BO, reserved, stage(1)));
  }

  @Test
  void aJobTakesNoMoreRoomForBeingSealed() {
    String other = rig.submit(BO, stage(1));
    rig.dial();
    String sealed = rig.submit(ANA, stage(1));
    rig.storageFails = work -> work instanceof Effect.WriteManifest;

    note(rig.dial(), Commit.Kind.FINISHED, 9 * MIB);
    rig.passSeconds(1);

    assertThat(rig.status(sealed).state()).isEqualTo(JobState.PUBLISHING);
    assertThat(rig.status(other).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void theHistoryKeepsOnlyItsShare() {
    List<String> jobs = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      StageSpec.Builder[] stages = new StageSpec.Builder[Limits.JOB_STAGES];
      Arrays.fill(stages, stage(1).setName("x".repeat(5000)));
      String job = rig.submit(ANA, stages);
      rig.request(number -> new Event.Cancel(number, ANA, job));
      jobs.add(job);
    }
    rig.now = rig.now.plus(Duration.ofMinutes(12));
    rig.passSeconds(5);
    assertThat(rig.core.jobs())
        .extracting(each -> each.id())
        .containsExactly(jobs.get(2), jobs.get(1));
  }

  @Test
  void longListsAreEncodedOneAtATime() {
    Rig roomy = new Rig(4);
    List<String> lists = new ArrayList<>();
    roomy.storageFails =
        work ->
            work instanceof Effect.Put put && put.key().contains("/lists/") && lists.add(put.key());
    for (int i = 0; i < 2; i++) {
      roomy.submit(ANA, stage(1), stage(1, 0));
      note(
          roomy.workers.isEmpty() ? roomy.dial() : roomy.workers.getFirst(),
          Commit.Kind.FINISHED,
          40 * MIB);
    }
    roomy.passSeconds(1);
    assertThat(lists.stream().distinct()).hasSize(1);

    roomy.storageFails = _ -> false;
    roomy.passSeconds(3);
    assertThat(roomy.objects.stream().filter(key -> key.contains("/lists/"))).hasSize(2);
  }
}
