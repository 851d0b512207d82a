package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.testports.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults of MinIO's that Mayfly does not make up for. Each test is expected to fail. */
@Timeout(600)
final class OpenMinioBugsTest {
  /** A sound node starts within this. */
  private static final RetryLimits A_START =
      new RetryLimits(Duration.ofSeconds(5), Duration.ofSeconds(15));

  /** The lock is held for milliseconds, so a kill can miss it. */
  private static final int KILLS = 15;

  private Minio minio;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    minio = new Minio(folder);
  }

  @AfterEach
  void stop() throws InterruptedException {
    minio.stopAll();
  }

  @Test
  void aClientNoticesThatAnOlderDiskHasAnswered() throws Exception {
    try (RemoteStore store = minio.startAll(1)) {
      String marker = "_mayfly/markers/1";
      store.put(marker, new byte[0]);
      assertThat(Fixtures.keys(store, "")).containsExactly(marker);
      minio.stopAll();
      for (int disk = 0; disk < 4; disk++) {
        Files.move(minio.stored(disk, "_mayfly"), minio.folder().resolve("later" + disk));
      }
      minio.start(0);
      assertThat(Fixtures.keys(store, "")).isEmpty();

      KnownBug.shows(
          "l22-old-disk-comes-and-goes-during-a-read",
          "older disks",
          () -> assertThat(store.diskSeen().setbacks()).as("older disks").isPositive());
    }
  }

  @Test
  void twoNodesStartAloneThoughTheFirstStartLeftOneWithoutItsListOfPools() throws Exception {
    minio.startAll(4).close();
    minio.stopAll();
    if (Files.exists(minio.poolFile(0))) {
      Files.move(minio.poolFile(0), minio.folder().resolve("never-written"));
    }
    minio.start(0);
    minio.start(1);

    try (var store = firstNode()) {
      KnownBug.shows(
          "minio-first-start-leaves-disks-apart",
          "storage failed",
          () -> assertThat(store.head("absent")).isEmpty());
    }
  }

  @Test
  void aNodeThatIsKilledInItsFirstStartCanStartAgain() {
    KnownBug.shows(
        "minio-node-killed-as-it-starts",
        "storage failed",
        () -> {
          for (int kill = 0; kill < KILLS; kill++) {
            minio.stopAll();
            minio = new Minio(Files.createDirectory(minio.folder().resolve("next")));
            minio.launchAll(4);
            while (IntStream.range(0, 4).noneMatch(disk -> Files.exists(minio.poolFile(disk)))) {
              Thread.sleep(Duration.ofNanos(300_000));
            }
            minio.processes.get(0).destroyForcibly().waitFor();
            minio.start(0);
            try (var store = firstNode()) {
              store.ensureBucket();
            }
          }
        });
  }

  private RemoteStore firstNode() {
    return Stores.open(Fixtures.settings(minio.endpoints.getFirst()), A_START);
  }
}
