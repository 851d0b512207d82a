package dev.mayfly.storage.server;

import static dev.mayfly.storage.server.Fixtures.keys;
import static dev.mayfly.storage.server.Fixtures.random;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RangeLister;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What Mayfly needs from any store. Tests share a bucket, each under a prefix of its own. */
@Timeout(180)
abstract class StoreContract {
  abstract ObjectStore store();

  @Test
  void aPutOfTheSameBytesKeepsTheObjectAndOneOfOthersReplacesIt() throws IOException {
    String etag = store().put("again", new byte[] {1});
    assertThat(store().put("again", new byte[] {1})).isEqualTo(etag);
    String replaced = store().put("again", new byte[] {2});
    assertThat(store().head("again").orElseThrow().etag()).isEqualTo(replaced).isNotEqualTo(etag);
    assertThat(store().get("again")).containsExactly(2);
  }

  @Test
  void itListsRangesExactlyOrNotAtAll() throws IOException {
    List<String> keys = List.of("ranges/a b/1", "ranges/a b/é", "ranges/c+d", "ranges/e=1/x");
    for (String key : keys) {
      store().put(key, new byte[1]);
    }
    for (RangeLister ranges : store().ranges().stream().toList()) {
      assertThat(ranges.firstNames("ranges/"))
          .containsExactly("ranges/a b/", "ranges/c+d", "ranges/e=1/");
      String beyond = "ranges/a" + Character.toString(Character.MAX_CODE_POINT);
      RangeLister.Page page = ranges.page("ranges/", beyond, 1);
      assertThat(page.objects()).map(ObjectInfo::key).containsExactly("ranges/c+d");
      assertThat(page.isLast()).isFalse();
      var ends =
          List.of(new RangeLister.Range("", keys.get(0)), new RangeLister.Range(keys.get(2), null));
      assertThat(ranges.atMost(2, "ranges/", ends).orElseThrow())
          .map(ObjectInfo::key)
          .containsExactly(keys.get(0), keys.get(3));
      assertThat(ranges.atMost(1, "ranges/", ends)).isEmpty();
    }
  }

  @Test
  void itHasAnEmptyObjectAndNoFolder() throws IOException {
    store().put("has/empty", new byte[0]);
    store().put("has/full", new byte[3]);
    assertThat(store().has("has/empty")).isTrue();
    assertThat(store().has("has/full")).isTrue();
    assertThat(store().has("has")).isFalse();
  }

  @Test
  void aStagedUploadOfAnySizeAppearsOnlyOnCommit() throws IOException {
    for (int size : new int[] {0, 5}) {
      try (ObjectStore.Upload upload = store().upload("staged/" + size)) {
        upload.write(new byte[size]);
        upload.stage();
        assertThat(store().head("staged/" + size)).isEmpty();
        assertThat(upload.commit()).isEqualTo(store().list("staged/" + size).getFirst().etag());
      }
      assertThat(store().get("staged/" + size)).hasSize(size);
    }
  }

  @Test
  void returnsWhatWasPut() throws IOException {
    for (int size : new int[] {0, 1, 8_193, 131_073, 3_000_000}) {
      String key = "sizes/" + size;
      String etag = store().put(key, random(size));
      assertThat(store().list(key).getFirst().etag()).isEqualTo(etag);
      assertThat(store().get(key)).isEqualTo(random(size));
      assertThat(store().list(key)).contains(store().head(key).orElseThrow());
      assertThat(store().head(key).orElseThrow().size()).isEqualTo(size);
    }
  }

  @Test
  void readsRanges() throws IOException {
    byte[] bytes = random(500_000);
    store().put("ranges", bytes);
    String etag = store().head("ranges").orElseThrow().etag();
    for (int[] range :
        new int[][] {{0, 0}, {0, 1}, {0, 500_000}, {7, 400_000}, {499_999, 1}, {500_000, 0}}) {
      try (InputStream in = store().read("ranges", range[0], range[1], etag)) {
        assertThat(in.readAllBytes())
            .isEqualTo(Arrays.copyOfRange(bytes, range[0], range[0] + range[1]));
      }
    }
    for (int[] range : new int[][] {{0, 500_001}, {500_000, 1}, {500_001, 0}}) {
      assertThatThrownBy(() -> store().read("ranges", range[0], range[1], null))
          .isInstanceOf(ObjectChangedException.class);
    }
  }

  @Test
  void aPinSurvivesARepeatedWriteButNotAChange() throws IOException {
    store().put("pinned", new byte[] {1});
    String etag = store().head("pinned").orElseThrow().etag();
    store().put("pinned", new byte[] {1});
    assertThat(store().read("pinned", 0, 1, etag)).hasBinaryContent(new byte[] {1});
    store().put("pinned", new byte[] {2});
    assertThatThrownBy(() -> store().read("pinned", 0, 1, etag))
        .isInstanceOf(ObjectChangedException.class);
  }

  @Test
  void saysWhatIsMissing() throws IOException {
    store().delete(List.of("missing"));
    assertThat(store().head("missing")).isEmpty();
    assertThat(store().list("missing")).isEmpty();
    assertThatThrownBy(() -> store().get("missing")).isInstanceOf(NoSuchObjectException.class);
    assertThatThrownBy(() -> store().read("missing", 0, 0, null))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void keepsOddKeysApartAndInOrder() throws IOException {
    List<String> keys =
        Stream.of("\t", " a b ", "\"<&>'", "%2F", "?x=1#y", "A", "a", "a+b", "é/日本", "ﬁ", "😀")
            .map(name -> "odd/" + name)
            .toList();
    for (String key : keys) {
      store().put(key, key.getBytes(UTF_8));
    }
    assertThat(keys(store(), "odd/")).isEqualTo(keys);
    assertThat(keys(store(), "odd/a+")).containsExactly("odd/a+b");
    for (String key : keys) {
      assertThat(store().get(key)).asString(UTF_8).isEqualTo(key);
    }
    store().delete(keys);
    assertThat(store().list("odd/")).isEmpty();
    for (String key : List.of("", "é".repeat(513), "\uD800")) {
      assertThatThrownBy(() -> store().put(key, new byte[0])).hasMessageContaining("1024 bytes");
    }
  }

  @Test
  void listsAndDeletesMoreThanAPage() throws Exception {
    List<String> keys = IntStream.range(10_000, 11_010).mapToObj(i -> "many/" + i).toList();
    try (var threads = Executors.newFixedThreadPool(32)) {
      List<Future<?>> puts = new ArrayList<>();
      for (String key : keys) {
        puts.add(
            threads.submit(
                () -> {
                  store().put(key, new byte[1]);
                  return key;
                }));
      }
      for (Future<?> put : puts) {
        put.get();
      }
    }
    assertThat(keys(store(), "many/")).isEqualTo(keys);
    store().delete(keys);
    assertThat(store().list("many/")).isEmpty();
  }

  /** Only for a store that holds the parts of unfinished uploads. */
  void checkThatAbortingRemovesOnlyThePartsUnderThePrefix() throws IOException {
    try (var before = store().upload("job0/a");
        var doomed = store().upload("job1/a b+c");
        var after = store().upload("job2/a")) {
      for (ObjectStore.Upload upload : List.of(before, doomed, after)) {
        upload.write(new byte[17 << 20]);
      }
      store().abortUploads("job1/");
      before.commit();
      after.commit();
      assertThatThrownBy(doomed::commit).isInstanceOf(IOException.class);
    }
    assertThat(Fixtures.keys(store(), "job")).containsExactly("job0/a", "job2/a");
  }

  @Test
  void anUploadAppearsOnlyOnCommit() throws IOException {
    for (int size : new int[] {0, 100, (16 << 20) + 1}) {
      byte[] bytes = random(size);
      String key = "uploads/" + size;
      try (ObjectStore.Upload discarded = store().upload(key)) {
        discarded.write(bytes);
      }
      assertThat(store().head(key)).isEmpty();
      Fixtures.upload(store(), key, bytes);
      store().abortUploads("uploads/");
      assertThat(Arrays.mismatch(store().get(key), bytes)).isEqualTo(-1);
    }
  }
}
