package dev.mayfly.system.commands;

import static dev.mayfly.system.fixture.TestCluster.SCHEDULER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

  private static String outcome(Start start) {
    try {
      start.run();
      return "started";
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
