package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.minio.StorageNodes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;

/** The contract on one MinIO node with four disks. */
class MinioContractTest extends StoreContract {
  @TempDir static Path folder;
  static Minio minio;
  static RemoteStore store;

  @BeforeAll
  static void start() throws IOException {
    minio = new Minio(folder);
    store = minio.startAll(1);
  }

  @AfterAll
  static void stop() throws InterruptedException {
    minio.stopAll();
  }

  @Override
  ObjectStore store() {
    return store;
  }

  @Test
  void abortingRemovesOnlyThePartsUnderThePrefix() throws IOException {
    checkThatAbortingRemovesOnlyThePartsUnderThePrefix();
  }

  /** More than a page expires at once, and MinIO has not yet removed any of it. */
  @Test
  void expiredObjectsDoNotEndAListing() throws IOException {
    List<String> live = List.of("logs/day2/a", "logs/day2/b");
    putAll(Stream.concat(numbered("logs/day1/", 1_100), live.stream()).toList());
    expire("logs/day1/");

    assertThat(Fixtures.keys(store, "logs/")).isEqualTo(live);
  }

  @Test
  void aKeyThatMayNotReadTheRulesListsNoExpiredObject() throws Exception {
    List<String> live = List.of("limited/day0/a", "limited/day2/a");
    putAll(Stream.concat(numbered("limited/day1/", 1_100), live.stream()).toList());
    Credentials keys = minio.keysThatMayOnly("s3:ListBucket", "s3:GetObject", "admin:StorageInfo");
    expire("limited/day1/");

    try (var limited = Stores.open(new StorageSettings(minio.endpoints, Fixtures.BUCKET, keys))) {
      assertThat(Fixtures.keys(limited, "limited/")).isEqualTo(live);
    }
  }

  private static void expire(String prefix) {
    LifecycleRule due =
        LifecycleRule.builder()
            .status(ExpirationStatus.ENABLED)
            .filter(filter -> filter.prefix(prefix))
            .expiration(expiration -> expiration.date(Instant.parse("2020-01-01T00:00:00Z")))
            .build();
    try (S3Client sdk = AwsClientsTest.sdk(minio.endpoints.getFirst())) {
      sdk.putBucketLifecycleConfiguration(
          request -> request.bucket(Fixtures.BUCKET).lifecycleConfiguration(all -> all.rules(due)));
    }
  }

  /** A walk that starts in {@code web/} first counts all of {@code web-eu/} against its limit. */
  @Test
  void aFolderThatSortsJustBeforeAnotherDoesNotEndAListing() throws IOException {
    List<String> keys =
        Stream.of(numbered("t/web-eu/", 900), numbered("t/web/", 400), Stream.of("t/web0", "t/x"))
            .flatMap(some -> some)
            .sorted()
            .toList();
    putAll(keys);

    assertThat(Fixtures.keys(store, "t/")).isEqualTo(keys);
  }

  @Test
  void whatDisksKeptOfDeletedFilesDoesNotEndAListing() throws IOException {
    List<String> live = List.of("sales/day=9/a", "sales/day=9/b");
    putAll(live);
    for (int disk = 1; disk < 4; disk++) {
      minio.leave(disk, live.getFirst(), "sales/day=" + disk + "/", 1_100);
    }

    assertThat(Fixtures.keys(store, "sales/")).isEqualTo(live);
  }

  @Test
  void anObjectWithTooFewSoundShardsIsLostAndNoOutage() throws IOException {
    int size = 3 << 20;
    store.put("rotten", new byte[size]);
    CRC32C sound = new CRC32C();
    sound.update(new byte[size]);
    assertThat(store.checksumOnDisk("rotten", size)).hasValue(sound.getValue());
    for (int disk = 1; disk < 4; disk++) {
      try (Stream<Path> tree = Files.walk(minio.stored(disk, "rotten"));
          var shard =
              new RandomAccessFile(
                  tree.filter(file -> file.endsWith("part.1")).findAny().orElseThrow().toFile(),
                  "rw")) {
        shard.seek(1 << 20);
        shard.writeInt(-1);
      }
    }

    assertThat(store.checksumOnDisk("rotten", size)).hasValue(ObjectStore.UNREADABLE);
  }

  @Test
  void aNodeThatDoesNotSyncIsNamed() {
    URI node = minio.endpoints.getFirst();
    assertThatThrownBy(
            () -> StorageNodes.requireSyncing(Fixtures.settings(node).withKind(StoreKind.MINIO)))
        .hasMessageContainingAll(node.getAuthority(), "MINIO_FS_OSYNC=on");
  }

  @Test
  void aKeyThatMayNotAskWhetherNodesSyncIsRefused() throws Exception {
    var limited =
        new StorageSettings(
            minio.endpoints, Fixtures.BUCKET, minio.keysThatMayOnly("s3:*", "admin:StorageInfo"));
    assertThatThrownBy(() -> StorageNodes.requireSyncing(limited))
        .hasMessageContaining("admin:ServerInfo");
  }

  @Test
  void aListingInWhichAFileHidesAFolderIsRefused() throws IOException {
    List<String> files =
        List.of("README", "day=1/a.csv", "day=1/[*]\\ é.csv", "day=2/a.csv", "day=2/late/b.csv");
    putAll(files.stream().map("hiding/"::concat).toList());
    for (String file : files) {
      for (String below : List.of("/x.csv", "/y/x.csv", "/y/z/w/x.csv")) {
        String hidden = "hiding/" + file + below;
        putAll(List.of(hidden));
        for (String prefix : List.of("hiding/", "hid", "hiding/" + file)) {
          var listed = store.list(prefix);
          assertThatThrownBy(() -> store.verifyListing(prefix, listed))
              .as(hidden)
              .hasMessageContaining("leaves 'hiding/" + file + below.substring(0, 2));
        }
        store.delete(List.of(hidden));
        store.verifyListing("hiding/", store.list("hiding/"));
      }
    }
  }

  @Test
  void survivesAKillAndAnEmptiedDisk() throws Exception {
    Minio.writeAndCheck(store, "emptied/", 0, 8);
    minio.killAndEmpty(0);
    minio.start(0);
    Minio.writeAndCheck(store, "emptied/", 8, 16);
  }

  private static Stream<String> numbered(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(number -> prefix + number);
  }

  private static void putAll(List<String> keys) {
    try (var threads = Executors.newFixedThreadPool(8)) {
      keys.stream()
          .map(key -> threads.submit(() -> store.put(key, new byte[1])))
          .toList()
          .forEach(put -> assertThat(put).succeedsWithin(Duration.ofMinutes(2)));
    }
  }
}
