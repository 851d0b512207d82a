package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.server.faults.FaultInjector;
import dev.mayfly.storage.server.faults.FaultProfile;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BundledContractTest extends StoreContract {
  @TempDir Path folder;
  StorageServer server;
  RemoteStore store;

  @BeforeEach
  void start() throws IOException {
    server = Fixtures.server(folder, "{}");
    store = Stores.open(Fixtures.settings(server.uri()));
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    server.close();
  }

  @Override
  ObjectStore store() {
    return store;
  }

  @Test
  void theFirstReadOfAFileWhoseSizeIsKnownTakesOneRequest() throws IOException {
    byte[] bytes = Fixtures.random(300_000);
    var own = new ObjectInfo("own", bytes.length, Fixtures.putAsAFile(store, "own", bytes));
    var foreign = new ObjectInfo("foreign", bytes.length, store.put("foreign", bytes));
    for (ObjectInfo file : List.of(own, foreign)) {
      long before = server.statistics().requests().getOrDefault("get", 0L);
      assertThat(store.expectReads(file)).isEqualTo(64 << 10);
      try (var in = store.read(file.key(), 70_000, 100_000, file.etag())) {
        assertThat(in.readAllBytes()).isEqualTo(Arrays.copyOfRange(bytes, 70_000, 170_000));
      }
      assertThat(server.statistics().requests()).containsEntry("get", before + 1);
    }
    assertThat(store.expectReads(own)).isEqualTo(64 << 10);
    assertThat(store.expectReads(foreign)).isOne();
    assertThat(store.expectReads(new ObjectInfo("next", bytes.length, "tag"))).isOne();
  }

  @Test
  void onlyTheBytesThatLeftAreCounted(@TempDir Path own) throws Exception {
    int size = 64 << 20;
    try (var counting = Fixtures.server(own, "{}");
        var client = Stores.open(Fixtures.settings(counting.uri()))) {
      client.put("k", new byte[size]);
      try (var in = client.read("k", 0, size, null)) {
        in.skipNBytes(16 << 20);
      }
      // They are counted once the server has noticed that the reader left.
      while (counting.statistics().bytesOut() == 0) {
        Thread.sleep(10);
      }
      assertThat(counting.statistics().bytesOut()).isBetween(1L, size - 1L);
    }
  }

  @Test
  void aLimitedConnectionGivesTheSameBytesNoFasterThanItsRate(@TempDir Path own) throws Exception {
    byte[] bytes = Fixtures.random((3 << 20) + 17);
    var limited = new FaultInjector(FaultProfile.NONE, new S3Limits(1, 10), 7);
    try (var slow =
            StorageServer.start(
                own, Fixtures.KEYS, StorageServer.options("127.0.0.1", 0), limited);
        var client = Stores.open(Fixtures.settings(slow.uri()))) {
      slow.createBucket(Fixtures.BUCKET);
      client.put("k", bytes);
      long began = System.nanoTime();
      assertThat(client.get("k")).isEqualTo(bytes);
      assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(280));
      try (var in = client.read("k", 5, 300_000, null)) {
        assertThat(in.readAllBytes()).isEqualTo(Arrays.copyOfRange(bytes, 5, 300_005));
      }
      assertThat(client.head("k")).isPresent();
      assertThat(client.requests().reads()).isEqualTo(3);
    }
  }

  @Test
  void keysAreNotPaths() throws IOException {
    List<String> keys = List.of("../../../out", "/", "a", "a/", "a//b", "a/b", "x".repeat(1024));
    for (String key : keys) {
      store.put(key, key.getBytes(UTF_8));
    }
    assertThat(Fixtures.keys(store, "")).isEqualTo(keys);
    for (String key : keys) {
      assertThat(store.get(key)).asString(UTF_8).isEqualTo(key);
    }
  }

  @Test
  void aMissingBucketOrAWrongSecretIsNotAMissingObject() {
    List<URI> at = List.of(server.uri());
    Map.of(
            "NoSuchBucket",
            new StorageSettings(at, "other", Fixtures.KEYS),
            "SignatureDoesNotMatch",
            new StorageSettings(at, Fixtures.BUCKET, new Credentials("tester", "wrong")))
        .forEach(
            (code, settings) -> {
              try (RemoteStore other = Stores.open(settings)) {
                assertThatThrownBy(() -> other.get("k")).hasMessageContaining(code);
                assertThatThrownBy(() -> other.head("k")).hasMessageContaining(code);
              }
            });
  }

  @Test
  void abortingRemovesOnlyThePartsUnderThePrefix() throws IOException {
    checkThatAbortingRemovesOnlyThePartsUnderThePrefix();
    assertThat(Fixtures.keys(store, "")).containsExactly("job0/a", "job2/a");
    assertThat(folder.resolve("buckets/bucket/uploads")).isEmptyDirectory();
  }

  @Test
  void aSecondServerCannotShareTheFolder() {
    assertThatThrownBy(() -> Fixtures.server(folder, "{}")).hasMessageContaining("in use");
  }
}
