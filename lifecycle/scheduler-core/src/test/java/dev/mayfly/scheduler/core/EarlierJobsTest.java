package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SavedState;
import dev.mayfly.scheduler.api.JobState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Which jobs of an earlier version stop an upgrade, and what stops the way back. */
class EarlierJobsTest {
  private final Rig rig = new Rig(4);

  @Test
  void aRunningJobStopsItAndASealedOneIsPublished() {
    String job = rig.submit(ANA, stage(1));
    assertThat(upgraded().upgradeProblem().orElseThrow()).contains(job);

    rig.storageFails = work -> work instanceof Effect.WriteManifest;
    rig.dial().finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.PUBLISHING);
    assertThat(upgraded().upgradeProblem()).isEmpty();

    rig.storageFails = _ -> false;
    rig.restartFrom(upgraded().snapshot());
    rig.passSeconds(1);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.manifests).hasSize(1);
  }

  /** Version 0.2.0 reads format 1 alone, and would skip removals, cuts and merges in it. */
  @Test
  void anEarlierVersionDoesNotTakeThisOnesLogOrSnapshotForItsOwn() throws IOException {
    var snapshot = new ByteArrayInputStream(upgraded().snapshot());
    assertThat(SavedState.parseDelimitedFrom(snapshot).getFormatVersion())
        .isEqualTo(SchedulerCore.LOG_FORMAT)
        .isGreaterThan(1);
  }

  /** Replays the log as if the earlier version had accepted its jobs. */
  private SchedulerCore upgraded() {
    LogEntry.Builder log = LogEntry.newBuilder().setFormatVersion(SchedulerCore.LOG_FORMAT);
    for (Effect.Applied applied : rig.applied) {
      LogRecord.Builder record = applied.record().toBuilder();
      if (record.hasReserve()) {
        record.setReserve(
            record.getReserve().toBuilder().setPlanFormat(SchedulerCore.PLAN_FORMAT - 1));
      }
      log.addRecords(record);
    }
    var core = new SchedulerCore(Settings.DEFAULTS, "ours", new Random(1), _ -> {});
    core.apply(log.build(), rig.now);
    return core;
  }
}
