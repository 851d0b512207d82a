package dev.mayfly.platform.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
  @Test
  void filesThatVanishDuringACountDoNotHideTheOthers(@TempDir Path folder) throws Exception {
    Launcher launcher =
        new Launcher(
            new HostSettings(
                "a",
                folder,
                1,
                1,
                Programs.deploy(folder, new Programs.Program("", List.of("true"))),
                Map.of()));
    Path sandbox = Files.createDirectory(folder.resolve("sandboxes/one"));
    Files.write(sandbox.resolve("big"), new byte[1 << 20]);
    FutureTask<Void> churn =
        new FutureTask<>(
            () -> {
              for (int i = 0; i < 5000; i++) {
                Files.createFile(sandbox.resolve("small" + i));
                Files.deleteIfExists(sandbox.resolve("small" + (i - 500)));
              }
              return null;
            });
    Thread.ofPlatform().start(churn);

    long least = Long.MAX_VALUE;
    do {
      least = Math.min(least, launcher.bytesIn("one"));
    } while (!churn.isDone());
    churn.get();
    assertThat(least).isGreaterThanOrEqualTo(1 << 20);
  }
}
