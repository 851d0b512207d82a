package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A put that is killed while it sends leaves uploads that no note names. */
final class AbandonedUploadsTest {
  @Test
  void thoseThatHaveStoodStillForADayAreFreed(@TempDir Path folder) throws Exception {
    Path slow = leave(folder, "slow", 1, Duration.ofHours(23));
    Path killed = leave(folder, "killed", 1, Duration.ofHours(25));

    try (var _ = Fixtures.server(folder, "{}")) {
      for (int looks = 0; Files.exists(killed); looks++) {
        assertThat(looks).as("looks at the killed put's parts").isLessThan(600);
        Thread.sleep(100);
      }
    }
    assertThat(slow).isNotEmptyDirectory();
  }

  /** Returns the folder of an upload whose last part was sent so long ago. */
  static Path leave(Path folder, String key, int bytes, Duration ago) throws IOException {
    Path parts;
    try (var server = Fixtures.server(folder, "{}");
        var store = Stores.open(Fixtures.settings(server.uri()))) {
      ObjectStore.Upload upload = store.upload(key);
      upload.write(new byte[bytes]);
      upload.stage();
      parts = folder.resolve("buckets", Fixtures.BUCKET, "uploads", upload.id());
    }
    return Files.setLastModifiedTime(parts, FileTime.from(Instant.now().minus(ago)));
  }
}
