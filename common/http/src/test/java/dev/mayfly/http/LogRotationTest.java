package dev.mayfly.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotationTest {
  @Test
  void keepsTheThreeNewestFullFilesWhileTheWriterGoesOn(@TempDir Path folder) throws IOException {
    Path log = folder.resolve("log");
    try (OutputStream writer = new FileOutputStream(log.toFile(), true)) {
      for (int round = 1; round <= 4; round++) {
        writer.write(round);
        LogRotation.rotateIfFull(log);
        assertThat(log).hasSize(1);
        writer.write(new byte[(int) LogRotation.FULL_BYTES]);
        LogRotation.rotateIfFull(log);
      }
    }

    assertThat(folder.toFile().list()).containsExactlyInAnyOrder("log", "log.1", "log.2", "log.3");
    for (int age = 1; age <= 3; age++) {
      try (InputStream older = Files.newInputStream(folder.resolve("log." + age))) {
        assertThat(older.read()).isEqualTo(5 - age);
      }
    }
  }

  @Test
  void anArchiveKeepsEveryRecentFile(@TempDir Path folder) throws IOException {
    Path log = folder.resolve("log");
    for (int age = 1; age <= 7; age++) {
      Files.setLastModifiedTime(
          Files.writeString(folder.resolve("log." + age), "was " + age),
          FileTime.from(Instant.now().minus(Duration.ofDays(age <= 5 ? 29 : 31))));
    }

    LogRotation.archiveIfFull(Files.write(log, new byte[(int) LogRotation.FULL_BYTES]));

    assertThat(log).isEmptyFile();
    assertThat(folder.resolve("log.6")).hasContent("was 5");
    assertThat(folder.resolve("log.7")).doesNotExist();
  }
}
