package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.LastingPut;
import dev.mayfly.storage.LostUploadException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.minio.MinioStore;
import dev.mayfly.storage.minio.NodeWatch;
import dev.mayfly.storage.minio.StorageNodes;
import dev.mayfly.storage.signing.SigV4;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Separate MinIO processes, some of which are stopped or frozen. */
@Timeout(600)
final class MinioNodesTest {
  private static final String NESTED = "x/c/";

  private Minio minio;
  private RemoteStore store;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    minio = new Minio(folder);
  }

  @AfterEach
  void stop() throws InterruptedException {
    minio.stopAll();
  }

  @Test
  void aKeyThatMayInspectDisksIsKnownToReachOtherBuckets() throws Exception {
    start(4);
    try (var analysts = (MinioStore) Stores.open(store.settings())) {
      assertThat(analysts.otherBucketsInReach()).isEmpty();

      store.bucket("payroll").ensureBucket();

      assertThat(analysts.otherBucketsInReach()).containsExactly("payroll");
      KnownBug.shows(
          "l62-a-profiles-key-reads-every-bucket",
          "Expecting empty",
          () -> assertThat(analysts.otherBucketsInReach()).isEmpty());
    }
  }

  private void start(int nodes) throws Exception {
    store = minio.startAll(nodes);
    minio.awaitEveryDisk();
  }

  /**
   * Each disk but the last has more than a page of files that were deleted while it was away. One
   * of the nodes keeps track of the table's uncapped walks, so each is stopped in turn.
   */
  @Test
  void leftoversEndNoListingDuringARollingRestart() throws Exception {
    start(4);
    List<String> live = put(store, "sales/day=9/");
    leaveOnThreeDisks(live.getFirst(), "sales/");
    assertThat(Fixtures.keys(store, "sales/")).isEqualTo(live);
    for (int node = 0; node < 4; node++) {
      minio.kill(node);
      assertThat(Fixtures.keys(store, "sales/")).as("without node %d", node).isEqualTo(live);
      minio.start(node);
      minio.awaitEveryDisk();
    }
  }

  /**
   * The second node keeps the walks of {@code g/}, of {@code g} and of the whole bucket. It also
   * keeps those of {@code x/c/} and {@code x/c}, but not those of {@code x/}.
   */
  @Test
  void aShortNameWhoseKeeperIsDownIsListedWholeOrRefused() throws Exception {
    start(4);
    for (String table : List.of(NESTED, "g/")) {
      store.put(table + "day=9/0", new byte[1]);
      leaveOnThreeDisks(table + "day=9/0", table);
    }
    var mayOnlyRead = settingsOfAKeyThatMayOnly("s3:ListBucket", "s3:GetObject");
    var mayAlsoCount =
        settingsOfAKeyThatMayOnly("s3:ListBucket", "s3:GetObject", "admin:StorageInfo");
    minio.kill(1);

    assertThat(Fixtures.keys(store, NESTED)).containsExactly(NESTED + "day=9/0");
    assertThat(Fixtures.keys(store, "g/")).containsExactly("g/day=9/0");
    try (var client = Stores.open(mayAlsoCount);
        var brief = Stores.open(mayAlsoCount, Fixtures.BRIEF)) {
      assertThat(Fixtures.keys(client, NESTED)).containsExactly(NESTED + "day=9/0");
      for (String prefix : List.of("g/", "")) {
        assertThatThrownBy(() -> brief.list(prefix))
            .hasMessageContainingAll(
                minio.endpoints.get(1).getAuthority() + " is away", "admin:InspectData");
      }
      assertThatThrownBy(() -> client.verifyListing(NESTED, client.list(NESTED)))
          .hasMessageContaining("admin:InspectData");
    }
    store.verifyListing("g/", store.list("g/"));
    // One address may stand for all nodes, as a load balancer's does.
    for (List<URI> front : List.of(minio.endpoints, minio.endpoints.subList(0, 1))) {
      try (var unableToAsk =
          Stores.open(new StorageSettings(front, Fixtures.BUCKET, mayOnlyRead.credentials()))) {
        assertThatThrownBy(() -> unableToAsk.list("")).hasMessageContaining("admin:StorageInfo");
      }
    }
  }

  /** The second node keeps the walks of that folder. */
  @Test
  void aKeyForOneFolderListsItWhileItsKeeperIsDown() throws Exception {
    start(4);
    List<String> live = put(store, NESTED);
    var limited =
        new StorageSettings(
            minio.endpoints, Fixtures.BUCKET, minio.keysThatMayOnlyList(NESTED, false));
    var asTheManualSays =
        new StorageSettings(
            minio.endpoints, Fixtures.BUCKET, minio.keysThatMayOnlyList(NESTED, true));
    try (var inspecting = Stores.open(asTheManualSays);
        var client = Stores.open(limited);
        var brief = Stores.open(limited, Fixtures.BRIEF)) {
      assertThat(Fixtures.keys(client, NESTED)).isEqualTo(live);
      minio.kill(1);

      assertThat(Fixtures.keys(inspecting, NESTED)).isEqualTo(live);
      inspecting.verifyListing(NESTED, inspecting.list(NESTED));
      KnownBug.shows(
          "folder-key-cannot-list-with-one-node-down",
          "let this key list shorter ones",
          () -> assertThat(Fixtures.keys(brief, NESTED)).isEqualTo(live));
    }
  }

  private StorageSettings settingsOfAKeyThatMayOnly(String... actions) throws Exception {
    return new StorageSettings(minio.endpoints, Fixtures.BUCKET, minio.keysThatMayOnly(actions));
  }

  /** The leftovers lie at the very top, where they also cut a listing of its folders short. */
  @Test
  void theBucketIsListedWholeWhileItsKeeperIsDown() throws Exception {
    start(4);
    for (String key :
        List.of(
            "g",
            "g9",
            "g9x/0",
            "g[*?\\/0",
            "g[*?\\0",
            "gé/😀",
            ".h/..i",
            "..j",
            " k",
            "marker/",
            "m/",
            "z/0")) {
      store.put(key, new byte[0]);
    }
    for (int disk = 0; disk < 3; disk++) {
      minio.leave(disk, "g", "g" + disk + "-", 1_100);
    }
    List<String> whole = Fixtures.keys(store, "");
    minio.kill(1);

    assertThat(Fixtures.keys(store, "")).isEqualTo(whole).contains("g9", "m/", "z/0");
  }

  private void leaveOnThreeDisks(String model, String table) throws IOException {
    for (int disk = 0; disk < 3; disk++) {
      minio.leave(disk, model, table + "day=" + disk + "/", 1_100);
    }
  }

  @Test
  void aListingIsRefusedIfTwoOfFiveMissedAWriteAndTwoOthersStop() throws Exception {
    start(5);
    List<String> keys = put(store, "sales/");
    missOnTwoDisks(keys.getFirst());
    minio.kill(4);
    assertThat(Fixtures.keys(store, "sales/")).isEqualTo(keys);
    minio.kill(3);
    var nodes = Fixtures.settings(minio.endpoints.subList(0, 3).toArray(URI[]::new));
    try (var brief = Stores.open(nodes.withKind(StoreKind.MINIO), Fixtures.BRIEF)) {
      assertThatThrownBy(() -> brief.list("sales/"))
          .hasMessageContaining("3 of an erasure set's 5");
    }
  }

  /** With the copy of the node that is down, one more would be a read quorum. */
  @Test
  void aDeleteThatWasCutOffLeavesNoCopyOnADiskThatAnswers() throws Exception {
    start(4);
    store.put("t/a", new byte[1]);
    deleteAfterHalfATry("t/a");

    assertThat(minio.stored(2, "t/a/xl.meta")).doesNotExist();
  }

  @Test
  void aDeleteThatWasCutOffSparesTheFolderOfItsName() throws Exception {
    start(4);
    store.put("t/a/inside", new byte[1]);
    store.put("t/a", new byte[1]);
    deleteAfterHalfATry("t/a");

    assertThat(store.get("t/a/inside")).hasSize(1);
    assertThat(minio.stored(2, "t/a/xl.meta")).as("a second copy").doesNotExist();
  }

  /** The first command died with the node, and the second runs before that is back. */
  @Test
  void aFileThatIsDeletedAgainDoesNotComeBackWithItsNode() throws Exception {
    start(4);
    store.put("t/a", new byte[1]);
    crashHalfwayThroughADelete("t/a");
    assertThat(store.list("t/")).isEmpty();
    assertThat(minio.stored(2, "t/a/xl.meta")).exists();
    var _ = store.deleteAgain(List.of("t/a"), ObjectStore.Gate.OPEN);
    minio.start(1);
    minio.awaitEveryDisk();

    assertThat(store.list("t/")).isEmpty();
  }

  @Test
  void aDiskThatIsAwayIsNamed() throws Exception {
    start(4);
    assertThat(StorageNodes.requireSoundDisks(store.settings())).isTrue();
    var mayOnlyRead = settingsOfAKeyThatMayOnly("s3:ListBucket");
    assertThat(StorageNodes.requireSoundDisks(mayOnlyRead)).isFalse();
    minio.kill(2);

    assertThatThrownBy(() -> StorageNodes.requireSoundDisks(mayOnlyRead))
        .hasMessageStartingWith(minio.endpoints.get(2) + " is offline");
    assertThatThrownBy(() -> StorageNodes.requireSoundDisks(store.settings()))
        .hasMessageStartingWith(minio.endpoints.get(2).toString())
        .hasMessageContaining("disk2 is offline");
  }

  /** Two disks list a file of which only one has a copy. */
  @Test
  void aDeletedFileIsNotListedWhileTwoNodesAreDown() throws Exception {
    start(4);
    List<String> live = put(store, "t/");
    List<String> tidy = put(store, "u/");
    minio.leave(0, live.getFirst(), "t/deleted", 1);
    String newest = "out/manifest-0000000002-b.json";
    store.put(newest, new byte[1]);
    Path pruned = Files.createDirectory(minio.stored(0, "out/manifest-0000000001-a.json"));
    Files.copy(minio.stored(0, newest + "/xl.meta"), pruned.resolve("xl.meta"));
    minio.kill(2);
    minio.kill(3);
    assertThat(Fixtures.keys(store, "u/")).isEqualTo(tidy);
    long begun = store.requests().writes();
    assertThat(Fixtures.keys(store, "out/")).endsWith(newest);
    assertThat(store.requests().writes() - begun)
        .as("requests once it has given up")
        .isLessThan(25);

    var all = new FutureTask<>(() -> Fixtures.keys(store, "t/"));
    var some = new FutureTask<>(() -> store.listSome("t/").stream().map(ObjectInfo::key).toList());
    List.of(all, some).forEach(Thread::startVirtualThread);
    assertThatThrownBy(() -> all.get(25, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    minio.start(2);
    assertThat(all.get()).isEqualTo(live);
    assertThat(some.get()).isEqualTo(live);
  }

  /** The first node passes its health check at once, but takes up to 15 s to use a third disk. */
  @Test
  void aDeletedFileIsNotListedInAnotherBucketWhileNodesMeet() throws Exception {
    start(4);
    while (!minio.firstTwoCanStartAlone()) {
      store.close();
      for (int node = 0; node < 4; node++) {
        minio.killAndEmpty(node);
      }
      start(4);
    }
    List<String> live = put(store, "t/");
    minio.leave(0, live.getFirst(), "t/deleted", 1);
    var first = minio.endpoints.subList(0, 1);
    try (var home = Stores.open(new StorageSettings(first, "home", Fixtures.KEYS))) {
      home.ensureBucket();
      minio.stopAll();
      minio.start(0);
      minio.start(1);
      home.ensureBucket();
      // It looks for more disks once in its first second.
      Thread.sleep(1_000);
      minio.start(2);

      assertThat(Fixtures.keys(home.bucket(Fixtures.BUCKET), "t/")).isEqualTo(live);
    }
  }

  /** Each request that finishes a delete arrives again, once the name has become a folder's. */
  @Test
  void noLateTryOfADeleteTakesAFolderOfItsName() throws Exception {
    start(4);
    store.put("t/a", new byte[1]);
    try (var relay = new ReplayingRelay(minio.endpoints.getFirst());
        var client =
            Stores.open(Fixtures.settings(relay.uri(), relay.uri()).withKind(StoreKind.MINIO))) {
      var _ = client.deleteAgain(List.of("t/a"), ObjectStore.Gate.OPEN);
      store.put("t/a/inside", new byte[1]);
      assertThat(relay.replay()).contains("204 No Content");
    }

    assertThat(Fixtures.keys(store, "t/")).containsExactly("t/a/inside");
  }

  private void deleteAfterHalfATry(String key) throws IOException {
    AtomicBoolean first = new AtomicBoolean(true);
    ObjectStore.Gate crash =
        () -> {
          if (first.getAndSet(false)) {
            crashHalfwayThroughADelete(key);
          }
        };
    assertThat(store.deleteCleanly(List.of(key), crash)).isFalse();
    assertThat(minio.stored(1, key + "/xl.meta")).exists();
  }

  /** It has reached two disks, and one of the others stays away. */
  private void crashHalfwayThroughADelete(String key) throws IOException {
    minio.processes.values().forEach(node -> node.destroyForcibly().onExit().join());
    Files.delete(minio.stored(0, key + "/xl.meta"));
    Files.delete(minio.stored(3, key + "/xl.meta"));
    for (int node : List.of(0, 2, 3)) {
      minio.start(node);
    }
  }

  /** Only two of the disks that answer then know the uploads. */
  @Test
  void anUploadThatARollingRestartLeavesOnTooFewDisksIsLost() throws Exception {
    start(4);
    minio.kill(0);
    var patience = new RetryLimits(Duration.ofSeconds(5), Duration.ofSeconds(15));
    try (var client = Stores.open(store.settings(), patience)) {
      ObjectStore.Upload begun = client.upload("begun");
      begun.begin();
      begun.write(1);
      ObjectStore.Upload staged = client.upload("staged");
      staged.write(1);
      staged.stage();
      minio.start(0);
      minio.awaitEveryDisk();
      minio.kill(1);

      assertThatThrownBy(begun::stage).isInstanceOf(LostUploadException.class);
      assertThatThrownBy(staged::commit).isInstanceOf(LostUploadException.class);
    }
  }

  /** MinIO ignores the condition then, and undoes a write that fails by deleting the object. */
  @Test
  void aRepeatedWriteDoesNotDestroyAnObjectThatLacksAReadQuorum() throws Exception {
    start(5);
    byte[] bytes = Fixtures.random(100);
    List<String> keys = List.of("out/manifest-repeated", "out/manifest-late");
    store.put("out/manifest-repeated", bytes);
    try (var relay = new ReplayingRelay(minio.endpoints.getFirst());
        var late =
            Stores.open(Fixtures.settings(relay.uri(), relay.uri()).withKind(StoreKind.MINIO))) {
      late.put("out/manifest-late", bytes);
      for (String key : keys) {
        missOnTwoDisks(key);
      }
      minio.kill(3);
      minio.kill(4);
      Files.createFile(minio.stored(0, "out/manifest-late"));
      assertThat(relay.replay()).contains("HTTP/1.1");
    }
    var nodes = Fixtures.settings(minio.endpoints.subList(0, 3).toArray(URI[]::new));
    try (var careful = Stores.open(nodes.withKind(StoreKind.MINIO), Fixtures.BRIEF)) {
      failToWrite(careful, "out/manifest-repeated", bytes);
    }

    for (String key : keys) {
      assertThat(minio.stored(2, key + "/xl.meta")).as("its third copy").exists();
    }
  }

  @Test
  void aLateTryDoesNotDestroyAWorkersFileThatLacksAReadQuorum() throws Exception {
    start(5);
    String key = "_mayfly/jobs/1/1-worker/0.parquet";
    try (var relay = new ReplayingRelay(minio.endpoints.getFirst());
        var worker =
            Stores.open(Fixtures.settings(relay.uri(), relay.uri()).withKind(StoreKind.MINIO))) {
      var _ = LastingPut.put(worker, key, Fixtures.random(100));
      missOnTwoDisks(key);
      minio.kill(3);
      minio.kill(4);
      Files.createFile(minio.stored(0, key));
      assertThat(relay.replay()).contains("HTTP/1.1");
    }

    assertThat(minio.stored(2, key + "/xl.meta")).as("its third copy").exists();
  }

  /** A deposed leader stands still just before its completion. */
  @Test
  void aWriteThatIsOnItsWayIsEndedBeforeAnotherIsAcknowledged() throws Exception {
    start(4);
    byte[] bytes = Fixtures.random(100);
    ObjectStore.Upload paused = store.upload("out/manifest-1");
    paused.write(bytes);
    paused.stage();
    String notes = "_mayfly/writing/" + SigV4.sha256Hex("out/manifest-1".getBytes(UTF_8)) + "/";
    store.put(notes + paused.id(), new byte[0]);
    String etag = store.put("out/manifest-1", bytes);

    assertThatThrownBy(paused::commit).hasMessageContaining("NoSuchUpload");
    String modified = store.list("out/").getFirst().modified();
    assertThat(store.put("out/manifest-1", bytes)).isEqualTo(etag);
    assertThat(store.list("out/").getFirst().modified()).isEqualTo(modified);
    assertThat(store.list(notes)).isEmpty();
    assertThat(RacingWrites.run(store, "race/manifest-", 12).lost()).isEmpty();
  }

  /** One disk refuses the write's last step, as one does whose request is cut off just then. */
  private void failToWrite(RemoteStore writer, String key, byte[] bytes) throws IOException {
    Files.createFile(minio.stored(0, key));
    assertThatThrownBy(() -> writer.put(key, bytes)).isInstanceOf(IOException.class);
  }

  private void missOnTwoDisks(String key) throws IOException {
    for (int disk = 0; disk < 2; disk++) {
      Path aside = Files.createTempDirectory(minio.folder(), "missed").resolve("object");
      Files.move(minio.stored(disk, key), aside);
    }
  }

  /** Unwatched, MinIO ends no write of this size until the node wakes. */
  @Test
  void writesGoOnBesideAFrozenNode() throws Exception {
    start(4);
    Minio.writeAndCheck(store, "objects/", 0, 8);
    minio.signal(1, "STOP");
    Future<String> caught = startWrite(minio.endpoints.getFirst());
    // By its end MinIO has given up on small requests to the node, and has sent it the large one.
    store.put("small", new byte[1]);
    Thread.sleep(2_000);
    try (NodeWatch watch = NodeWatch.start(store.settings(), () -> true)) {
      for (int node : List.of(0, 2, 3)) {
        awaitAQuickWrite(minio.endpoints.get(node));
      }
      assertThat(watch.silent()).containsExactly(minio.endpoints.get(1).toString());
      Minio.writeAndCheck(store, "objects/", 8, 16);
      KnownBug.shows(
          "k16-frozen-minio-node-stops-every-job",
          "TimeoutException",
          () -> caught.get(1, TimeUnit.SECONDS));

      minio.signal(1, "CONT");
      Minio.writeAndCheck(store, "objects/", 16, 24);
    }
  }

  private static void awaitAQuickWrite(URI node) throws Exception {
    for (int tries = 1; ; tries++) {
      try {
        startWrite(node).get(3, TimeUnit.SECONDS);
        return;
      } catch (TimeoutException slow) {
        assertThat(tries).as("writes that hung at %s", node).isLessThan(30);
      }
    }
  }

  private static Future<String> startWrite(URI node) {
    var write =
        new FutureTask<>(
            () -> {
              try (var client = Stores.open(Fixtures.settings(node))) {
                return client.put("large/" + UUID.randomUUID(), new byte[1 << 20]);
              }
            });
    Thread.startVirtualThread(write);
    return write;
  }

  private static List<String> put(RemoteStore store, String prefix) throws IOException {
    List<String> keys = IntStream.range(0, 8).mapToObj(number -> prefix + number).toList();
    for (String key : keys) {
      store.put(key, new byte[1]);
    }
    return keys;
  }
}
