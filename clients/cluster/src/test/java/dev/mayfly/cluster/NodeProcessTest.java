package dev.mayfly.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
  private NodeProcess node;

  @BeforeEach
  void name(@TempDir Path folder) {
    node = new NodeProcess("n", folder.resolve("n"), folder.resolve("pid"), folder.resolve("log"));
  }

  @AfterEach
  void stop() throws IOException {
    node.stop();
  }

  @Test
  void aProgramsOwnLastWordIsTheCauseThoughAThreadLogsAfterIt(@TempDir Path folder)
      throws IOException {
    String own = "mayfly scheduler: log_642-800 is damaged";
    Path log =
        Files.write(
            folder.resolve("log"),
            List.of(own, "ERROR rejectedExecution", "RejectedExecutionException", "\tat Netty"));

    assertThat(NodeProcess.cause(log, 0)).isEqualTo(own);
  }

  @Test
  void leavesAloneAProcessThatOnlyHasTheSamePid() throws IOException {
    Process stranger = start("echo ready; exec sleep 60").process();
    try {
      Files.writeString(node.pidFile(), stranger.pid() + " 1@earlier");
      assertThat(node.running()).isEmpty();
      node.stop();
      assertThat(ProcessIdentity.of(stranger.pid())).isPresent();
    } finally {
      stranger.destroyForcibly();
    }
  }

  @Test
  void aFailedStartNamesItsCauseAndIgnoresEarlierRuns() throws IOException {
    start("echo ready; exec sleep 60");
    node.kill();
    assertThatThrownBy(() -> start("echo starting; echo port 1 is busy; exit 1"))
        .hasMessageContainingAll("n did not start: port 1 is busy", node.log().toString());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void stoppingEndsTheFrozenChildOfAKilledNode() throws IOException {
    Process parent =
        start("sh -c 'echo ready; kill -STOP $$; true' \"$0/sandbox\" & wait").process();
    ProcessIdentity child =
        ProcessIdentity.of(parent.children().findFirst().orElseThrow().pid()).orElseThrow();
    node.kill();
    assertThat(child.isRunning()).isTrue();
    node.stop();
    assertThat(Waits.until(Duration.ZERO, () -> !child.isRunning())).isTrue();
  }

  private NodeProcess.Starting start(String script) throws IOException {
    var starting = node.spawn(List.of("sh", "-c", script, node.data().toString()), Map.of());
    starting.await(starting::saidReady);
    return starting;
  }
}
