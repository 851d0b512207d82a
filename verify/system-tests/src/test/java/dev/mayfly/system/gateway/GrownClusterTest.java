package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.Profile;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job, a client and a gateway that began with three schedulers go on with five. */
class GrownClusterTest {
  @TempDir Path folder;

  @Test
  void allGoOnThroughTheGrowthAndTheLossOfTwoOfTheFirstThree() throws Exception {
    Counting counting = Counting.of(folder, 4).holdingFrom(2);
    try (TestCluster cluster =
        TestCluster.countingAttempts(folder, spec -> spec.schedulers(3).gateways(1))) {
      LocalCluster nodes = cluster.nodes();
      Analyst admin = new Analyst(cluster, "admin", nodes.profile().token());
      admin.run("CREATE SCHEMA earlier");
      Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
      nodes.profile().export(elsewhere);
      Command.run(elsewhere, "member", "grow", nodes.url("scheduler-1"), nodes.url("scheduler-2"))
          .assertFailedWith("has not grown yet", "scheduler-3: restart it");
      RunningJob job = cluster.submit(counting);
      job.awaitFinished(2);

      nodes.grow();

      Command.run(cluster.folder(), "member", "grow").assertSucceeded();
      Command.run(elsewhere, "member", "grow", nodes.url("scheduler-4"), nodes.url("scheduler-5"))
          .assertSucceeded();
      assertThat(Profile.read(elsewhere).schedulers())
          .hasSize(5)
          .isEqualTo(nodes.profile().schedulers());

      while (TestCluster.MEMBERS.contains(nodes.leader())) {
        String leader = nodes.leader();
        nodes.pause(leader);
        Eventually.until("another leads", () -> !nodes.leader().equals(leader));
        nodes.resume(leader);
      }
      admin.run("CREATE SCHEMA later");
      nodes.kill("scheduler-1");
      nodes.kill("scheduler-2");
      counting.release();

      job.awaitExact(counting);
      assertThat(counting.starts(0)).hasSize(1);
      assertThat(admin.query("SHOW SCHEMAS")).contains("earlier", "later");
    }
  }

  @Test
  void aGrowthThatWasCutShortIsRepeatedAfterTheLossOfADisk() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3))) {
      Path obstacle = Files.createFile(cluster.folder().resolve("scheduler-5"));
      Command.run(cluster.folder(), "member", "grow").assertFailedWith("scheduler-5");
      Files.delete(obstacle);
      Command.run(cluster.folder(), "stop", "scheduler-1").assertSucceeded();
      Files.move(cluster.folder().resolve("scheduler-1"), folder.resolve("lost-disk"));
      Command.run(cluster.folder(), "start", "scheduler-1").assertSucceeded();

      cluster.nodes().grow();

      assertThat(cluster.member("scheduler-1").takesPartAmongFive()).isTrue();
    }
  }
}
