package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The scheduler as a real process. */
@Timeout(120)
class SchedulerMainTest {
  @TempDir Path dir;

  private Process launch(Rig rig, String... more) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path")));
    command.add(SchedulerMain.class.getName());
    command.addAll(rig.arguments(0));
    command.addAll(List.of(more));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(rig.environment);
    // No job runs here, so storage need not work.
    var storage = new StorageSettings(List.of(rig.platform.uri()), "b", new Credentials("a", "s"));
    builder.environment().putAll(storage.toEnvironment());
    return builder.redirectError(dir.resolve("stderr").toFile()).start();
  }

  private String lastWordsOf(Process process) throws Exception {
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEmpty();
    assertThat(process.waitFor()).isNotZero();
    return Files.readAllLines(dir.resolve("stderr")).getLast();
  }

  @Test
  void saysWhenItIsReady() throws Exception {
    try (Rig rig = new Rig(dir, 1)) {
      Process process = launch(rig);
      try {
        assertThat(process.inputReader(UTF_8).readLine())
            .isEqualTo("ready http://127.0.0.1:" + rig.address(0).httpPort());
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void namesWhatStopsItFromStarting() throws Exception {
    try (Rig rig = new Rig(dir, 1);
        ServerSocket busy =
            new ServerSocket(rig.address(0).workerPort(), 1, InetAddress.ofLiteral(Rig.HOST))) {
      assertThat(lastWordsOf(launch(rig))).contains(":" + busy.getLocalPort(), "in use");
      assertThat(lastWordsOf(launch(rig, "--lease=soon"))).contains("--lease", "not a duration");
      Files.writeString(rig.users, "ana her-token-in-the-clear\n");
      assertThat(lastWordsOf(launch(rig))).contains("line 1").doesNotContain("her-token");
    }
  }
}
