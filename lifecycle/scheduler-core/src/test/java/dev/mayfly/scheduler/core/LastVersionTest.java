package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Any analyst can store a file whose name has the highest version that a key can spell. */
class LastVersionTest {
  private final Rig rig = new Rig(4);

  private static PublishedVersion removedAt(long version) {
    return PublishedVersion.newBuilder().setVersion(version).setRemoved(true).build();
  }

  @Test
  void aPathIsRefusedWhileItStillHasAVersionForARemoval() {
    rig.published = removedAt(ManifestKey.MAX_VERSION - 1);
    assertThat(refusalOf(rig.reserve(ANA, "out")).message()).contains("no version left");
  }

  @Test
  void aFileThatComesWhileTheJobRunsFailsItBeforeTheSeal() {
    String job = rig.submit(ANA, stage(1));
    rig.published = removedAt(ManifestKey.MAX_VERSION);
    rig.dial().finish();
    assertThat(rig.status(job).failure().message()).contains("no version left");
    assertThat(rig.manifests).isEmpty();
  }

  @Test
  void aJobThatTheLastReleaseSealedPastTheEndFailsAndTheOthersGoOn() {
    String other = rig.submit(BO, stage(1));
    rig.dial();
    String job = rig.submit(ANA, stage(1));
    rig.storageFails = work -> work instanceof Effect.WriteManifest;
    String file = rig.dial().finish();

    LogEntry.Builder log = LogEntry.newBuilder().setFormatVersion(2);
    for (Effect.Applied applied : rig.applied) {
      LogRecord.Builder record = applied.record().toBuilder();
      if (record.hasSeal()) {
        record.setSeal(record.getSeal().toBuilder().setSeen(removedAt(ManifestKey.MAX_VERSION)));
      }
      log.addRecords(record);
    }
    var earlier = new SchedulerCore(Settings.DEFAULTS, "ours", new Random(1), _ -> {});
    earlier.apply(log.build(), rig.now);
    assertThat(earlier.job(job).orElseThrow().state()).isEqualTo(JobState.PUBLISHING);

    rig.storageFails = _ -> false;
    rig.dropReceipts();
    rig.restartFrom(earlier.snapshot());
    rig.passSeconds(2);
    assertThat(rig.status(job).failure().message()).contains("no version left");
    assertThat(rig.objects).doesNotContain(file);
    assertThat(rig.status(other).state()).isEqualTo(JobState.RUNNING);
  }
}
