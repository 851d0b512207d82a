package dev.mayfly.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestsTest {
  /** Its CRC-32C has every bit set. */
  private static final byte[] FILE = {-1, -1, -1, -1};

  private final MemoryStore store = new MemoryStore();
  private final Manifests manifests = new Manifests(store);

  private static Manifest manifest(String path, long version, String job, String file) {
    return new Manifest(
        1,
        path,
        version,
        job,
        "zoë \"z\"",
        1_799_000_000_000L,
        "csv",
        List.of(new Manifest.Column("n", "BIGINT")),
        List.of(new Manifest.DataFile(file, 4, 1, 0xFFFF_FFFFL)));
  }

  private Manifest publish(String path, long version) throws IOException {
    String job = "job" + version + "of" + path.length();
    Manifest manifest = manifest(path, version, job, Layout.jobFolder(job) + "1-w/0.csv");
    store.put(manifest.files().getFirst().key(), FILE);
    manifests.write(manifest);
    return manifest;
  }

  @Test
  void aTombstoneEndsOlderVersionsAndOutlivesEveryPrune() throws IOException {
    Manifest first = publish("out", 1);
    ManifestKey tombstone = ManifestKey.tombstone("out", 2, "rm");
    store.put(tombstone.toString(), FILE);
    assertThat(manifests.newest("out")).isEmpty();

    assertThat(manifests.pruneBelow("out", 3)).containsExactly(first);
    manifests.write(first);
    assertThat(manifests.newest("out")).as("after a late write").isEmpty();

    Manifest third = publish("out", 3);
    assertThat(manifests.versions("out")).containsExactly(third.key());
    assertThat(manifests.prune("out", 2)).containsExactly(first);
    assertThat(manifests.keys("out")).containsExactly(tombstone, third.key());
  }

  @Test
  void aPruneRemovesAFileThatALateWritePutBack() throws IOException {
    String file = publish("out", 1).files().getFirst().key();
    publish("out", 2);
    manifests.prune("out", 1);
    store.put(file, FILE);

    manifests.prune("out", 1);

    KnownBug.shows(
        "k29-late-write-puts-back-a-pruned-file",
        file,
        () -> assertThat(store.head(file)).isEmpty());
  }

  /** Leaders of different builds must write the same bytes for one seal. */
  @Test
  void theKeyAndBytesOfFormatOneNeverChange() throws IOException {
    Manifest manifest = manifest("a/b", 12, "c0ffee", "f.csv");

    assertThat(manifest.key()).hasToString("a/b/manifest-0000000012-c0ffee.json");
    assertThat(new String(manifest.toBytes(), UTF_8))
        .isEqualTo(
            """
            {"formatVersion":1,"path":"a/b","version":12,"job":"c0ffee","owner":"zoë \\"z\\"",\
            "sealedAt":1799000000000,"format":"csv","columns":[{"name":"n","type":"BIGINT"}],\
            "files":[{"key":"f.csv","size":4,"rows":1,"crc32c":4294967295,"blocks":[]}]}\
            """);
    assertThat(Manifest.parse("it", manifest.toBytes())).isEqualTo(manifest);
  }

  @Test
  void badRecordsAreCountedAndListed() throws IOException {
    List<Manifest.BadRecord> bad = List.of(new Manifest.BadRecord("in/a.csv", 3, 20, "why"));
    Manifest manifest =
        new Manifest(1, "a", 1, "j", "o", 0, "csv", List.of(), List.of(), 1, bad, List.of());
    assertThat(new String(manifest.toBytes(), UTF_8))
        .endsWith(
            """
            "badRecordCount":1,"badRecords":[{"file":"in/a.csv","line":3,"offset":20,"problem":"why"}]}\
            """);
    assertThat(Manifest.parse("it", manifest.toBytes())).isEqualTo(manifest);
  }

  @Test
  void theListOfBadRecordsIsPrunedWithItsVersion() throws IOException {
    var list =
        new Manifest.DataFile(Layout.jobFolder("j") + "1-w/0.jsonl.gz", 4, 5_000_000_000L, 0);
    Manifest old =
        new Manifest(
            1,
            "out",
            1,
            "j",
            "o",
            0,
            "csv",
            List.of(),
            List.of(),
            list.rows(),
            List.of(),
            List.of(list));
    store.put(list.key(), FILE);
    manifests.write(old);
    publish("out", 2);

    assertThat(manifests.read(old.key()).ofBadRecords().files()).containsExactly(list);
    assertThat(manifests.prune("out", 1)).containsExactly(old);
    assertThat(store.head(list.key())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                  | it has no formatVersion
          {"formatVersion":2} | has manifest format 2
          {"formatVersion":1} | is not a manifest
          {"formatVersion":   | is not a manifest
          """)
  void otherBytesAreRefusedByName(String text, String message) {
    assertThatThrownBy(() -> Manifest.parse("some/key", text.getBytes(UTF_8)))
        .isInstanceOf(NotAManifestException.class)
        .hasMessageContainingAll("some/key", message);
  }

  @Test
  void theNewestIsTheHighestVersionAtExactlyThatPath() throws IOException {
    assertThat(manifests.newest("out")).isEmpty();
    Manifest ninth = publish("out", 9);
    Manifest tenth = publish("out", 10);
    publish("out/nested", 11);
    publish("out/manifest-9", 12);
    publish("output", 13);
    store.put("out/manifest-0000000014-x.json.bak", new byte[1]);
    store.put("out/manifest-notes.json", new byte[1]);

    assertThat(manifests.versions("out")).containsExactly(ninth.key(), tenth.key());
    assertThat(manifests.newest("out")).hasValue(tenth);
  }

  @Test
  void pruningKeepsWhatItIsToldTo() throws IOException {
    Manifest first = publish("out", 1);
    Manifest second = publish("out", 2);
    Manifest third = publish("out", 3);

    assertThatThrownBy(() -> manifests.prune("out", 0)).hasMessageContaining("newest");
    assertThat(manifests.prune("out", 5)).isEmpty();
    assertThat(manifests.prune("out", 2)).containsExactly(first);
    assertThat(manifests.prune("out", 2)).isEmpty();
    assertThat(manifests.versions("out")).containsExactly(second.key(), third.key());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aPruneCutShortAtAnyWriteBreaksNoVersionAndIsFinishedByTheNext(int writes)
      throws IOException {
    publish("out", 1);
    publish("out", 2);
    Manifest newest = publish("out", 3);

    assertThatThrownBy(() -> new Manifests(failingAfter(writes)).prune("out", 1)).hasMessage("cut");
    for (ManifestKey version : manifests.versions("out")) {
      assertThat(store.head(manifests.read(version).files().getFirst().key())).isPresent();
    }
    manifests.prune("out", 1);
    assertThat(store.list(""))
        .extracting(ObjectInfo::key)
        .containsExactly(newest.files().getFirst().key(), newest.key().toString());
  }

  /**
   * One prune is cut short at each write, while another that keeps more runs at each of its calls.
   */
  @Test
  void racingPrunesLeakNothing() throws IOException {
    for (int cut = 0; cut < 8; cut++) {
      for (int pause = 0; pause < 8; pause++) {
        store.delete(store.list("").stream().map(ObjectInfo::key).toList());
        publish("out", 1);
        publish("out", 2);
        Manifest newest = publish("out", 3);
        Manifests other = new Manifests(failingAfter(cut));
        AtomicInteger calls = new AtomicInteger(pause);
        ObjectStore overtaken =
            (ObjectStore)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ObjectStore.class},
                    (_, method, arguments) -> {
                      if (calls.getAndDecrement() == 0) {
                        var _ = catchThrowable(() -> other.prune("out", 1));
                      }
                      try {
                        return method.invoke(store, arguments);
                      } catch (InvocationTargetException e) {
                        throw e.getCause();
                      }
                    });

        new Manifests(overtaken).prune("out", 2);
        assertThat(calls).as("the other prune ran").hasValueLessThan(0);
        manifests.prune("out", 1);

        assertThat(store.list(""))
            .extracting(ObjectInfo::key)
            .containsExactly(newest.files().getFirst().key(), newest.key().toString());
      }
    }
  }

  private ObjectStore failingAfter(int writes) {
    AtomicInteger left = new AtomicInteger(writes);
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().matches("put|delete") && left.getAndDecrement() == 0) {
                throw new IOException("cut");
              }
              return method.invoke(store, arguments);
            });
  }

  @Test
  void pruningNeverDeletesTheLastGoodVersion() throws IOException {
    Manifest first = publish("out", 1);
    Manifest good = publish("out", 2);
    String damaged = publish("out", 3).files().getFirst().key();
    String missing = publish("out", 4).files().getFirst().key();
    store.put(damaged, new byte[FILE.length]);
    store.delete(List.of(missing));
    List<ObjectInfo> before = store.list("");

    assertThatThrownBy(() -> manifests.prune("out", 2))
        .hasMessageContainingAll("no good version", damaged, missing);
    assertThat(store.list("")).isEqualTo(before);
    assertThat(manifests.prune("out", 3)).containsExactly(first);
    assertThat(manifests.versions("out")).contains(good.key());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"formatVersion\":1,\"path\":\"ou", "{\"formatVersion\":1}"})
  void aDamagedOldVersionIsPrunedWithItsData(String left) throws IOException {
    ManifestKey damaged = publish("out", 1).key();
    store.put(damaged.toString(), left.getBytes(UTF_8));
    ManifestKey old = publish("out", 2).key();
    Manifest kept = publish("out", 3);

    assertThat(manifests.prune("out", 1)).extracting(Manifest::key).containsExactly(damaged, old);
    assertThat(store.list(""))
        .extracting(ObjectInfo::key)
        .containsExactly(kept.files().getFirst().key(), kept.key().toString());
  }

  @Test
  void aDamagedCopyOfAnotherOutputsManifestTakesNoDataWithIt() throws IOException {
    Manifest original = publish("original", 1);
    publish("copy", 2);
    List<ObjectInfo> before = store.list("");
    store.put(new ManifestKey("copy", 1, original.job()).toString(), FILE);

    assertThat(manifests.prune("copy", 1)).hasSize(1);
    assertThat(store.list("")).isEqualTo(before);
  }

  @Test
  void aVersionInALaterFormatIsNotTakenForDamage() throws IOException {
    store.put(publish("out", 1).key().toString(), "{\"formatVersion\":3}".getBytes(UTF_8));
    publish("out", 2);
    List<ObjectInfo> before = store.list("");

    assertThatThrownBy(() -> manifests.prune("out", 1)).hasMessageContaining("format 3");
    assertThat(store.list("")).isEqualTo(before);
  }

  @Test
  void pruningDeletesNothingThatTheOldJobDidNotWrite() throws IOException {
    store.put("logs/input.csv", new byte[4]);
    manifests.write(manifest("out", 1, "edited", "logs/input.csv"));
    publish("out", 2);
    Manifest original = publish("original", 1);
    store.put("copy/manifest-0000000001-" + original.job() + ".json", original.toBytes());
    publish("copy", 2);
    List<ObjectInfo> before = store.list("");

    assertThatThrownBy(() -> manifests.prune("out", 1)).hasMessageContaining("logs/input.csv");
    assertThatThrownBy(() -> manifests.prune("copy", 1)).hasMessageContaining("is a copy of");
    assertThat(store.list("")).isEqualTo(before);
  }
}
