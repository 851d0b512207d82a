package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.storage.connect.Stores;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store runs in a JVM that has mounted a small disk of its own. */
final class FullDiskTest {
  private static final int MIB = 1 << 20;

  @TempDir Path folder;

  @Test
  void whatADeleteMustWriteFirstStillFits() throws Exception {
    runOnDisk(4, "deletes");
  }

  /** A scheduler whose log is on that disk stops on one reading of under 1 MiB. */
  @Test
  void noWriteFillsTheDiskEvenForAMoment() throws Exception {
    runOnDisk(64, "margin");
  }

  @Test
  void thePartsOfAKilledPutMakeWayForItsRepeat() throws Exception {
    runOnDisk(64, "parts");
  }

  @Test
  void whatADeleteMustWriteFirstFitsAFullMinio() throws Exception {
    Fixtures.require("minio");
    runOnDisk(256, "minio");
  }

  private void runOnDisk(int mib, String scenario) throws Exception {
    assumeTrue(onSmallDisk(mib, "true").start().waitFor() == 0, "needs 'unshare -Urm'");
    String output =
        Fixtures.run(
            onSmallDisk(
                mib,
                Fixtures.jdkTool("java"),
                "-cp",
                System.getProperty("java.class.path"),
                FullDiskTest.class.getName(),
                folder.toString(),
                scenario));
    assertThat(output).contains("passed");
  }

  private ProcessBuilder onSmallDisk(int mib, String... command) {
    String mount = "mount -t tmpfs -o size=" + mib + "m disk \"$0\" && exec \"$@\"";
    var builder = new ProcessBuilder("unshare", "-Urm", "sh", "-c", mount, folder.toString());
    builder.command().addAll(List.of(command));
    return builder;
  }

  public static void main(String[] arguments) throws Exception {
    Path disk = Path.of(arguments[0]);
    switch (arguments[1]) {
      case "deletes" -> fillAndDelete(disk);
      case "minio" -> fillMinio(disk);
      case "margin" -> overfill(disk);
      default -> repeatAKilledPut(disk);
    }
    System.out.println("passed");
  }

  /** MinIO refuses every write once its disks are 99% full. */
  private static void fillMinio(Path disk) throws Exception {
    Minio minio = new Minio(disk);
    try (var patient = minio.startAll(1);
        var store = Stores.open(patient.settings(), Fixtures.BRIEF)) {
      int room = (int) disk.toFile().getUsableSpace();
      Files.write(disk.resolve("another-program"), new byte[room - MIB]);
      assertThatThrownBy(
              () -> {
                for (int number = 0; number < 1024; number++) {
                  store.put("_mayfly/jobs/new/" + number, new byte[1]);
                }
              })
          .isInstanceOf(IOException.class);

      KnownBug.shows(
          "full-store-cannot-be-freed",
          "storage failed",
          () -> store.put("_mayfly/markers/1", new byte[0]));
    } finally {
      minio.stopAll();
    }
  }

  private static void overfill(Path disk) throws Exception {
    AtomicLong least = new AtomicLong(Long.MAX_VALUE);
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (least.accumulateAndGet(disk.toFile().getUsableSpace(), Math::min) > 0) {
                LockSupport.parkNanos(50_000);
              }
            });
    try (var server = Fixtures.server(disk, "{}");
        var store = Stores.open(Fixtures.settings(server.uri()), Fixtures.BRIEF)) {
      assertThatThrownBy(() -> store.put("body", new byte[70 * MIB]))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> Fixtures.upload(store, "parts", new byte[70 * MIB]))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> Fixtures.upload(store, "joined", new byte[40 * MIB]))
          .hasStackTraceContaining("No space left");
      Fixtures.upload(store, "fits", new byte[20 * MIB]);
    }
    assertThat(least).hasValueGreaterThan(4 * MIB);
  }

  private static void repeatAKilledPut(Path disk) throws Exception {
    AbandonedUploadsTest.leave(disk, "t/a", 40 * MIB, Duration.ofMinutes(11));
    try (var server = Fixtures.server(disk, "{}");
        var store = Stores.open(Fixtures.settings(server.uri()))) {
      assertThat(store.unfinishedUploads("t/")).hasSize(1);
      Fixtures.upload(store, "t/a", new byte[20 * MIB]);
    }
  }

  private static void fillAndDelete(Path disk) throws IOException {
    try (var server = Fixtures.server(disk, "{}");
        var store = Stores.open(Fixtures.settings(server.uri()), Fixtures.BRIEF)) {
      store.put("_mayfly/jobs/old/a", new byte[3 << 20]);
      assertThatThrownBy(
              () -> {
                for (int number = 0; number < 1024; number++) {
                  store.put("_mayfly/jobs/new/" + number, new byte[1]);
                }
              })
          .hasMessageContaining("No space left");

      Files.write(disk.resolve("another-program"), new byte[(int) disk.toFile().getUsableSpace()]);
      store.put("_mayfly/markers/1", new byte[0]);
      assertThatThrownBy(() -> store.put("_mayfly/jobs/new/more", new byte[1]))
          .hasMessageContaining("No space left");
      store.put("old/manifest-0000000002-removed-job.json", new byte[100]);
      store.delete(List.of("_mayfly/jobs/old/a"));
      store.put("_mayfly/jobs/new/more", new byte[1 << 20]);
    }
  }
}
