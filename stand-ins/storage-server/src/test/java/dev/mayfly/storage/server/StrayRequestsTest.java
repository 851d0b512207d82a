package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Some requests reach a copy of the bucket without their witness, on a store with no such
 * condition.
 */
class StrayRequestsTest {
  private static final ObjectStore.Gate PASSED =
      new ObjectStore.Gate() {
        @Override
        public void pass() {}

        @Override
        public Optional<String> witness() {
          return Optional.of("markers/witness");
        }
      };

  @TempDir static Path folder;
  private static Minio current;
  private static Minio copy;
  private static RemoteStore copied;

  @BeforeAll
  static void start() throws IOException {
    current = new Minio(Files.createDirectory(folder.resolve("current")));
    copy = new Minio(Files.createDirectory(folder.resolve("copy")));
    copied = copy.startAll(1);
    try (RemoteStore store = current.startAll(1)) {
      store.put("markers/witness", new byte[0]);
      store.put("keys/spent", new byte[1]);
    }
  }

  @AfterAll
  static void stop() throws InterruptedException {
    current.stopAll();
    copy.stopAll();
  }

  @ParameterizedTest
  @EnumSource(names = {"MINIO", "S3"})
  void aMarkIsNeverCalledAbsentWhicheverRequestsStray(StoreKind kind) throws IOException {
    for (int strays = 0; strays < 32; strays++) {
      AtomicInteger left = new AtomicInteger(strays);
      try (var relay = straying(_ -> left.getAndUpdate(bits -> bits >> 1) % 2 == 1);
          var store = Stores.open(Fixtures.settings(relay.uri()).withKind(kind))) {
        assertThat(store.has("keys/spent", PASSED)).as("strays %s", strays).isTrue();
      } catch (IOException noticed) {
        assertThat(strays).as(noticed.toString()).isPositive();
      }
    }
  }

  @Test
  void aMarkThatIsAbsentIsFoundSoAndNothingIsLeft() throws IOException {
    try (var relay = straying(_ -> false);
        var store = Stores.open(Fixtures.settings(relay.uri()).withKind(StoreKind.MINIO))) {
      assertThat(store.has("keys/new", PASSED)).isFalse();
      assertThat(store.list("keys/new")).isEmpty();
    }
  }

  @Test
  void aDeleteThatStraysRemovesNothing() throws IOException {
    copied.put("live", new byte[1]);
    try (var relay = straying(line -> line.contains("?delete"));
        var store = Stores.open(Fixtures.settings(relay.uri()).withKind(StoreKind.S3))) {
      var _ = store.deleteCleanly(List.of("live"), PASSED);
    }

    KnownBug.shows(
        "l2-late-delete-reaches-a-restored-table",
        "the file",
        () -> assertThat(copied.has("live")).as("the file").isTrue());
  }

  private static RoutingRelay straying(Predicate<String> strays) throws IOException {
    return new RoutingRelay(line -> (strays.test(line) ? copy : current).endpoints.getFirst());
  }
}
