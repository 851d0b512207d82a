package dev.mayfly.benchmarks.front;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.pool.ClickFiles;
import dev.mayfly.benchmarks.pool.DailyClicks;
import dev.mayfly.benchmarks.pool.Dimension;
import dev.mayfly.benchmarks.pool.Format;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.server.StorageServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrontTest {
  private static final Credentials KEYS = new Credentials("test", "secret");

  @AutoClose private final StorageServer server;
  @AutoClose private final Front front;
  @AutoClose private final RemoteStore store;

  FrontTest(@TempDir Path folder) throws IOException {
    server = StorageServer.start(folder, KEYS);
    server.createBucket("bucket");
    front = start(Front.Setup.of(null, Throttle.NONE, false));
    store =
        Stores.open(
            new StorageSettings(List.of(front.uri()), "bucket", KEYS).withKind(StoreKind.BUNDLED));
  }

  private Front start(Front.Setup setup) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new Front(address, setup, Front.Locator.of(List.of(server.uri()), Tls.NONE));
  }

  @Test
  void anyRangeOfAListedFileIsThatPartOfTheWhole() throws IOException {
    ClickFiles clicks = new ClickFiles(Format.CSV, Dimension.BILLING, 3, 2_500);
    List<ObjectInfo> listed = store.list(clicks.folder());
    assertThat(listed).hasSize(2_500).doesNotHaveDuplicates();

    // This one spans two passes over the pool.
    ObjectInfo file = listed.get(266);
    byte[] whole = store.get(file.key());
    assertThat(whole).hasSize((int) file.size());
    SplittableRandom random = new SplittableRandom(1);
    for (int from = 0; from < whole.length; from = 2 * from + 7) {
      int to = random.nextInt(from, whole.length) + 1;
      try (InputStream in = store.read(file.key(), from, to - from, file.etag())) {
        assertThat(Arrays.mismatch(in.readAllBytes(), Arrays.copyOfRange(whole, from, to)))
            .isEqualTo(-1);
      }
    }
    assertThat(store.head(clicks.folder() + "other.csv")).isEmpty();
  }

  @Test
  void aListingWithADelimiterNamesTheFolders() throws IOException {
    DailyClicks days =
        DailyClicks.like(new ClickFiles(Format.CSV, Dimension.BILLING, 1, 10_500), 3);

    assertThat(store.ranges().orElseThrow().firstNames(days.folder()))
        .containsExactly(
            days.folder() + "dt=2026-01-01/",
            days.folder() + "dt=2026-01-02/",
            days.folder() + "dt=2026-01-03/");
  }

  @Test
  void inputIsFetchedOnce() throws IOException {
    ObjectInfo file = store.head(Dimension.SPEEDS.key(0)).orElseThrow();
    long before = store.requests().reads();
    try (InputStream in = store.read(file.key(), 0, file.size(), file.etag())) {
      assertThat(in.readAllBytes()).hasSize((int) file.size());
    }
    assertThat(store.requests().reads() - before).isOne();
  }

  @Test
  void otherRequestsReachTheStoreAndAreCountedApart() throws IOException {
    byte[] bytes = new byte[3 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    Fronts before = Fronts.ask(List.of(front.uri()), Tls.NONE, List.of(Dimension.SPEEDS));

    store.put("state", bytes);
    assertThat(store.get(Dimension.SPEEDS.key(0))).isNotEmpty();
    assertThat(Arrays.mismatch(store.get("state"), bytes)).isEqualTo(-1);

    Traffic traffic = before.growth();
    assertThat(server.statistics().requests()).containsOnlyKeys("put", "get");
    assertThat(List.of(Count.WRITES, Count.READS, Count.INPUT_READS))
        .map(traffic::get)
        .containsOnly(1L);
    assertThat(traffic.get(Count.BYTES_WRITTEN)).isEqualTo(bytes.length);
    assertThat(traffic.plus(traffic).peak(Count.WRITES)).isEqualTo(2);
  }

  @Test
  void aCopyThatIsCutOffCountsOnlyForTheBytesThatPassed() throws IOException {
    Request write = Request.parse("PUT /bucket/part.csv HTTP/1.1\r\ncontent-length: 1000\r\n\r\n");
    for (int bytes : new int[] {900, 300, 100}) {
      front.passed(write, bytes);
    }
    assertThat(List.of(Count.BYTES_WRITTEN, Count.BYTES_PUBLISHED, Count.BYTES_REPEATED))
        .map(front.traffic()::get)
        .containsExactly(1300L, 1000L, 300L);
  }

  @Test
  void aSlowedStoreIsNoFasterThanItsRate() throws IOException {
    byte[] bytes = new byte[1_000_000];
    try (var slow = start(Front.Setup.of(null, Throttle.shared(4e6), false));
        var client = Stores.open(new StorageSettings(List.of(slow.uri()), "bucket", KEYS))) {
      long start = System.nanoTime();
      client.put("state", bytes);
      assertThat(client.get("state")).hasSameSizeAs(bytes);
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(400));
    }
  }

  @Test
  void everyKindOfRequestAsksTheFleetsKeeperAndIsRefusedForItsRate() throws IOException {
    List<String> asked = new CopyOnWriteArrayList<>();
    Rates everyOther =
        (folder, write) ->
            asked.add((write ? "write " : "read ") + folder) && asked.size() % 2 == 0;
    var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var keeper = new RateKeeper(any, everyOther)) {
      Rates rates =
          RateKeeper.at(
              new InetSocketAddress(any.getAddress(), keeper.port()), Duration.ofMinutes(1));
      try (var limited = start(new Front.Setup(null, rates, rates, Throttle.NONE, false, false));
          var client = Stores.open(new StorageSettings(List.of(limited.uri()), "bucket", KEYS))) {
        client.put("state/a", new byte[1 << 20]);
        assertThat(client.get("state/a")).hasSize(1 << 20);
        assertThat(client.head(Dimension.SPEEDS.key(0))).isPresent();

        String input = "read " + Dimension.SPEEDS.folder();
        assertThat(asked)
            .containsExactly(
                "write bucket:state/",
                "write bucket:state/",
                "read bucket:state/",
                "read bucket:state/",
                input,
                input);
        assertThat(List.of(Count.REFUSED, Count.INPUT_REFUSED, Count.WRITES, Count.READS))
            .map(limited.traffic()::get)
            .containsExactly(2L, 1L, 1L, 1L);
      }
    }
  }
}
