package dev.mayfly.system.commands;

import static dev.mayfly.system.fixture.TestCluster.SCHEDULER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.Ports;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A watchdog's {@code up} and an operator's {@code start} may both find a node dead. */
class RacingStartsTest {
  private interface Start {
    void run() throws IOException;
  }

  @Test
  void startsOfOneNodeTakeTurns(@TempDir Path parent) throws IOException {
    try (TestCluster cluster = TestCluster.start(parent)) {
      LocalCluster nodes = cluster.nodes();
      Start up = () -> LocalCluster.up(nodes.folder(), nodes.spec());
      Start start = () -> LocalCluster.open(nodes.folder()).start(SCHEDULER);
      for (List<Start> both : List.of(List.of(start, start), List.of(up, start))) {
        nodes.kill(SCHEDULER);

        assertThat(Parallel.map(both, 2, RacingStartsTest::outcome))
            .contains("started")
            .isSubsetOf("started", SCHEDULER + " is already running");
        assertThat(nodes.nodes()).allMatch(node -> node.pid() != null);
      }
    }
  }

  @Test
  void aStartThatWaitsForAnotherNodeLetsUpStartThatNode(@TempDir Path parent) throws Exception {
    try (TestCluster cluster = TestCluster.start(parent)) {
      LocalCluster nodes = cluster.nodes();
      nodes.stop("host-1");
      nodes.stop("platform");
      var host = new FutureTask<>(() -> outcome(() -> nodes.start("host-1")));
      Thread.startVirtualThread(host);
      Eventually.until(
          "the host waits for the platform",
          () -> nodes.nodes().stream().anyMatch(node -> node.name().equals("host-1") && node.up()));

      LocalCluster.up(nodes.folder(), nodes.spec());

      assertThat(host.get()).isEqualTo("started");
      assertThat(nodes.nodes()).allMatch(node -> node.pid() != null);
    }
  }

  /** A frozen node keeps {@code down} busy for seconds after the others have ended. */
  @Test
  void theLastCheckOfUpWaitsForADownThatHasOvertakenIt(@TempDir Path parent) throws Exception {
    try (TestCluster cluster = TestCluster.start(parent)) {
      LocalCluster nodes = cluster.nodes();
      nodes.requireNotShutDown();
      nodes.pause("platform");
      var down = new FutureTask<>(() -> outcome(() -> LocalCluster.open(nodes.folder()).down()));
      Thread.startVirtualThread(down);
      Eventually.until("down has begun", () -> nodes.nodes().stream().anyMatch(node -> !node.up()));

      assertThat(outcome(nodes::requireNotShutDown)).contains("has stopped the cluster");
      var _ = down.get();
    }
  }

  /** Its exit races with the failure that the exit causes, so it is tried several times. */
  @Test
  void aFirstUpThatIsInterruptedLeavesAWholeCluster(@TempDir Path parent) throws Exception {
    for (int round = 6; round > 0; round--) {
      Path folder = parent.resolve("cluster" + round);
      try (Ports.Claim claim = Ports.claim()) {
        Object[] words = {"up", "--workers=1", "--base-port=" + claim.ports().base()};
        Process up = Command.start(folder, parent.resolve("up.out"), Map.of(), words);
        try {
          Eventually.until("a node runs", () -> Files.exists(folder.resolve("run/host-1.pid")));
          up.destroy();
          assertThat(up.waitFor(Eventually.DEADLINE)).isTrue();

          assertThat(folder.resolve(Secrets.FILE)).exists();
          if (round == 1) {
            Command.run(folder, words).assertSucceeded();
          }
        } finally {
          up.destroyForcibly();
          var _ = Command.run(folder, "down");
        }
      }
    }
  }

  private static String outcome(Start start) {
    try {
      start.run();
      return "started";
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
