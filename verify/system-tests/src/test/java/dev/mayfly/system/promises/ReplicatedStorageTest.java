package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.Minio;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.protocol.Layout;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On the replicated store, a lost disk loses no saved work. */
class ReplicatedStorageTest {
  @TempDir Path folder;

  @Test
  void aDiskIsEmptiedMidJobAndNothingIsComputedAgain() throws Exception {
    assumeTrue(
        Minio.find(Installation.find()).isPresent() || Boolean.getBoolean("mayfly.ci"),
        "minio must be installed");
    assertThat(Minio.find(Installation.find())).as("minio must be installed").isPresent();
    Counting counting = Counting.of(folder, 4).withStoredState().holdingFrom(3);
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.storageNodes(4))) {
      RunningJob job = cluster.submit(counting);
      job.awaitFinished(3);
      job.awaitCheckpointAt(counting.middle(3));
      LocalCluster nodes = cluster.nodes();
      Path node = nodes.folder("storage-1");
      Path disk = nodes.storageIsOneProcess() ? node.resolve("drive-1") : node;

      nodes.kill("storage-1");
      assertThat(disk.resolve(Secrets.BUCKET).resolve(Layout.jobFolder(job.id())))
          .isNotEmptyDirectory();
      Files.move(disk, folder.resolve("lost-disk"));
      Files.createDirectory(disk);
      nodes.start("storage-1");
      cluster.strike(Injection.any(FaultKind.KILL));
      counting.release();

      assertThat(job.awaitExact(counting).counts().rollbacks()).isZero();
      assertThat(counting.starts(3).getLast().position()).isEqualTo(counting.middle(3));
    }
  }
}
