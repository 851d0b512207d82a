package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.ManifestKey;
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
}
