package dev.mayfly.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.system.fixture.Command;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The platform counts a frozen worker until it ends, so its replacement needs another place. */
class RoomForLostWorkersTest {
  @Test
  void upLetsThePlatformRunMoreWorkersThanThereAreSlots(@TempDir Path parent) throws Exception {
    Path folder = parent.resolve("cluster");
    String said = Command.run(folder, "up", "--schedulers=1", "--workers=2").assertSucceeded();
    try (LocalCluster cluster = LocalCluster.open(folder)) {
      var platform = new PlatformClient(cluster.url("platform"), cluster.environment());

      assertThat(said).endsWith("for up to 2 workers");
      assertThat(cluster.client().api().cluster().slots()).isEqualTo(2);
      assertThat(platform.profile().workers()).isEqualTo(3);
    }
  }
}
