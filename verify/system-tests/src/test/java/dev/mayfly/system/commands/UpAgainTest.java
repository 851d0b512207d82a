package dev.mayfly.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.system.fixture.Command;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpAgainTest {
  @Test
  void aPlainUpKeepsTheOptionsUntilDown(@TempDir Path parent) throws Exception {
    Path folder = parent.resolve("cluster");
    Command.run(
            folder,
            "up",
            "--schedulers=1",
            "--gateways=0",
            "--worker-sizes=1GB",
            "--set=scheduler.lease=7s")
        .assertSucceeded();
    try (LocalCluster first = LocalCluster.open(folder)) {
      // As in a reboot, all nodes stop without the command.
      first.down();
      Command.run(folder, "up").assertSucceeded();
      assertThat(LocalCluster.open(folder).spec()).isEqualTo(first.spec());

      Command.run(folder, "down").assertSucceeded();
      Command.run(folder, "up").assertSucceeded();
      try (LocalCluster plain = LocalCluster.open(folder)) {
        assertThat(plain.spec().gateways()).isEqualTo(1);
      }
    }
  }

  @Test
  void soItDoesAfterTheUpgradeOfAClusterThatAnEarlierReleaseStarted(@TempDir Path parent)
      throws Exception {
    Path folder = parent.resolve("cluster");
    Command.run(folder, "up", "--schedulers=1", "--gateways=0", "--set=scheduler.lease=7s")
        .assertSucceeded();
    try (LocalCluster first = LocalCluster.open(folder)) {
      // The 'up' of 0.5.0 leaves no such file.
      Files.delete(folder.resolve("options-stand"));
      Command.run(folder, "upgrade").assertSucceeded();
      first.stop("host-1");

      Command.run(folder, "up").assertSucceeded();
      assertThat(LocalCluster.open(folder).spec()).isEqualTo(first.spec());
    }
  }
}
