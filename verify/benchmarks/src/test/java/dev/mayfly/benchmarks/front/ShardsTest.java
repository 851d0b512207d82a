package dev.mayfly.benchmarks.front;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.pool.Dimension;
import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.DiskSeen;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.server.StorageServer;
import dev.mayfly.storage.server.faults.FaultInjector;
import dev.mayfly.storage.server.faults.FaultProfile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three bundled stores behind a front, with TLS on both of its sides, are one store. */
class ShardsTest {
  private final List<StorageServer> shards = new ArrayList<>();
  private final Tls tls;
  @AutoClose private final Front front;
  @AutoClose private final RemoteStore store;

  ShardsTest(@TempDir Path folder) throws IOException {
    List<URI> anywhere = List.of(URI.create("https://127.0.0.1:1"));
    Secrets.generate(
        folder, anywhere, Secrets.newStore(anywhere, StoreKind.S3), List.of("127.0.0.1"));
    Map<String, String> secrets = Secrets.read(folder);
    tls = Tls.fromEnvironment(secrets);
    for (int shard = 0; shard < 3; shard++) {
      shards.add(
          StorageServer.start(
              folder.resolve("shard-" + shard),
              Credentials.fromEnvironment(secrets, StorageSettings.PREFIX),
              StorageServer.options("127.0.0.1", 0).withTls(tls.serverContext()),
              new FaultInjector(FaultProfile.parse("{\"quirks\": [\"noWitnesses\"]}"), null, 0)));
      shards.getLast().createBucket(secrets.get(StorageSettings.PREFIX + "_BUCKET"));
    }
    front =
        new Front(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new Front.Setup(null, Rates.UNLIMITED, Rates.UNLIMITED, Throttle.NONE, true, true),
            Front.Locator.of(shards.stream().map(StorageServer::uri).toList(), tls));
    secrets.put(StorageSettings.PREFIX + "_ENDPOINTS", front.uri().toString());
    store = Stores.open(StorageSettings.fromEnvironment(secrets));
  }

  @AfterEach
  void stop() throws IOException {
    for (StorageServer shard : shards) {
      shard.close();
    }
  }

  @Test
  void aListingOfSeveralPagesIsWholeAndInOrderAndADeleteReachesEveryShard() throws IOException {
    List<String> keys =
        IntStream.range(0, 1100)
            .mapToObj(n -> "jobs/" + List.of("a b+", "é&<", "\uFFFD", "😀").get(n % 4) + n)
            .sorted(Keys::compare)
            .toList();
    Parallel.map(keys, 16, key -> store.put(key, new byte[1]));
    store.put("other", new byte[1]);

    assertThat(store.list("jobs/")).map(ObjectInfo::key).isEqualTo(keys);
    assertThat(shards).allMatch(shard -> shard.statistics().requests().get("put") > 300);
    assertThat(store.diskSeen()).isEqualTo(DiskSeen.NOTHING);
    ObjectStore.Gate witnessed =
        new ObjectStore.Gate() {
          @Override
          public void pass() {}

          @Override
          public Optional<String> witness() {
            return Optional.of("other");
          }
        };
    assertThat(store.deleteCleanly(keys.subList(1, keys.size()), witnessed)).isTrue();
    assertThat(store.list("")).map(ObjectInfo::key).containsExactly(keys.getFirst(), "other");
  }

  @Test
  void anObjectInPartsAndInputComeBackWhole() throws IOException {
    Fronts before = Fronts.ask(List.of(front.uri()), tls, List.of());
    byte[] bytes = new byte[ObjectStore.Upload.PART_BYTES + 12_345];
    new SplittableRandom(1).nextBytes(bytes);
    try (ObjectStore.Upload upload = store.upload("large")) {
      upload.write(bytes);
      upload.commit();
    }

    assertThat(Arrays.mismatch(store.get("large"), bytes)).isEqualTo(-1);
    assertThat(store.head("missing")).isEmpty();
    assertThat(store.get(Dimension.SPEEDS.key(0))).hasSize((int) Dimension.SPEEDS.size(0));
    assertThat(before.growth().get(Count.BYTES_READ)).isGreaterThanOrEqualTo(bytes.length);
  }

  @Test
  void aScratchBucketSpansThemToo() throws IOException {
    store.ensureBuckets(1);
    List<String> keys = IntStream.range(0, 10).mapToObj(number -> "rows/" + number).toList();
    for (String key : keys) {
      store.scratch(1).put(key, new byte[1]);
    }
    assertThat(store.scratch(1).list("rows/")).map(ObjectInfo::key).isEqualTo(keys);
    assertThat(store.list("rows/")).isEmpty();
  }
}
