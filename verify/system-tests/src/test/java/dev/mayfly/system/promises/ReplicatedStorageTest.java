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
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On the replicated store, a lost disk loses no saved work. */
class ReplicatedStorageTest {
  @TempDir Path folder;

  @BeforeAll
  static void requireMinio() throws IOException {
    assumeTrue(
        Minio.find(Installation.find()).isPresent() || Boolean.getBoolean("mayfly.ci"),
        "minio must be installed");
    assertThat(Minio.find(Installation.find())).as("minio must be installed").isPresent();
  }

  @Test
  void upStartsAgainIfANodeLosesTheRaceOfAFirstStart() throws Exception {
    Path tools = Files.createDirectory(folder.resolve("bin"));
    String script =
        """
        #!/bin/sh
        if [ "$1" != --version ] && mkdir "$0.failed" 2>/dev/null; then
          echo 'FATAL Unable to initialize backend: .minio.sys/pool.bin has incomplete body'
          exit 1
        fi
        exec '%s' "$@"
        """
            .formatted(Minio.find(Installation.find()).orElseThrow());
    assertThat(Files.writeString(tools.resolve("minio"), script).toFile().setExecutable(true))
        .isTrue();
    Path cluster = folder.resolve("cluster");

    Process up =
        Command.start(
            cluster,
            folder.resolve("out"),
            Map.of("PATH", tools + ":" + System.getenv("PATH")),
            "up",
            "--schedulers=1",
            "--gateways=0",
            "--storage-nodes=4");
    try {
      assertThat(up.waitFor(Eventually.DEADLINE)).isTrue();
      assertThat(up.exitValue()).as(Files.readString(folder.resolve("out.err"))).isZero();
      assertThat(tools.resolve("minio.failed")).exists();
    } finally {
      up.destroyForcibly();
      var _ = Command.run(cluster, "down");
    }
  }

  @Test
  void aDiskIsEmptiedMidJobAndNothingIsComputedAgain() throws Exception {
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
