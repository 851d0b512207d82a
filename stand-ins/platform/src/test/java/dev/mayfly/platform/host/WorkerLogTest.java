package dev.mayfly.platform.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WorkerLogTest {
  @Test
  void keepsTheNewestOutputInTwoBoundedFiles(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("workers.log");
    WorkerLog log = new WorkerLog(file, 1000);
    for (int i = 0; i < 500; i++) {
      log.write("sandbox", "line " + i);
    }
    assertThat(folder.toFile().listFiles()).hasSize(2).allMatch(each -> each.length() <= 1000);
    assertThat(Files.readString(file)).endsWith(" sandbox line 499\n");
  }
}
