package dev.mayfly.client.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.LeaderChecks;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.bucket.ClusterBucket;
import dev.mayfly.client.files.Uploads;
import dev.mayfly.client.put.PutJournal;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planning sees one state of the bucket, however often that changes. */
class BucketStateTest {
  private final MemoryStore store = new MemoryStore();
  private final AtomicInteger runs = new AtomicInteger();

  @TempDir Path scratch;

  @Test
  void theJournalIsReadAheadOfAListingThatIsExpected() throws IOException {
    // A process's first plan always reads it ahead.
    var _ = new StoreCatalog(store, 1).inOneState(StoreCatalog::slots);
    var asked = new CompletableFuture<String>();
    ObjectStore watched =
        new ForwardingStore(store) {
          @Override
          public List<ObjectInfo> list(String prefix) throws IOException {
            asked.complete(prefix);
            return super.list(prefix);
          }
        };
    String first =
        new StoreCatalog(watched, 1)
            .inOneState(
                catalog -> {
                  catalog.expectListing();
                  return asked.orTimeout(1, TimeUnit.MINUTES).join();
                });
    assertThat(first).endsWith("changing/");
  }

  @Test
  void twoPutsOfOneFileAreSeenInTheirOrder() throws IOException {
    put("orders/1.csv", "payments/1.csv");
    List<Integer> counts =
        new StoreCatalog(store, 1)
            .inOneState(
                catalog -> {
                  int orders = catalog.resolve("orders").size();
                  if (runs.incrementAndGet() == 1) {
                    put("orders/2.csv");
                    put("payments/2.csv");
                  }
                  return List.of(orders, catalog.resolve("payments").size());
                });
    assertThat(counts).containsExactly(2, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 300})
  void aPutDuringEveryListingAndEveryPlanningStarvesNoQuery(int files) throws IOException {
    put("t/first.csv");
    AtomicInteger puts = new AtomicInteger();
    ObjectStore busy =
        new ForwardingStore(store) {
          @Override
          public List<ObjectInfo> list(String prefix) throws IOException {
            List<ObjectInfo> listed = super.list(prefix);
            if (prefix.equals("t/")) {
              BucketStateTest.this.put("t/listing-" + puts.incrementAndGet() + ".csv");
            }
            return listed;
          }
        };
    List<InputFile> found =
        new StoreCatalog(busy, 1)
            .inOneState(
                catalog -> {
                  List<InputFile> table = catalog.resolve("t");
                  String[] names = new String[files];
                  int run = runs.incrementAndGet();
                  Arrays.setAll(names, i -> "t/run-" + run + "-" + i + ".csv");
                  put(names);
                  return table;
                });
    assertThat(runs).hasValue(2);
    assertThat(found).filteredOn(file -> file.key().contains("run-")).hasSize(files);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{logs,archive/day}", "{logs,archive}", "{logs,archive/new*/manifest-*}"})
  void aResultIsSeenBeforeALaterPutAmongManyOtherFiles(String location) throws IOException {
    for (int i = 0; i < 300; i++) {
      store.put("other/" + i, new byte[1]);
    }
    put("logs/1.csv");
    publish("archive/day", 1);
    List<InputFile> found =
        new StoreCatalog(store, 1)
            .inOneState(
                catalog -> {
                  List<InputFile> table = catalog.resolve(location);
                  if (runs.incrementAndGet() == 1) {
                    publish(location.contains("new") ? "archive/new" : "archive/day", 2);
                    put("logs/2.csv");
                  }
                  return table;
                });
    assertThat(found).extracting(InputFile::key).contains("logs/2.csv", "_mayfly/jobs/j2/part");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/d=1/*.csv", "t/d=1/part-*", "t/*/*.csv", "{t/d=1/*.csv,u/*}"})
  void aPutsFilesAreJudgedByItsOwnMarkers(String location) throws IOException {
    put("t/d=1/part-tid-1-a.csv");
    Path overwrite = folder("part-tid-2-a.csv", "_started_2");
    Files.writeString(
        overwrite.resolve("_committed_2"),
        "{\"added\":[\"part-tid-2-a.csv\"],\"removed\":[\"part-tid-1-a.csv\"]}");

    assertThat(resolveAcross(location, () -> Uploads.put(store, overwrite, "t/d=1")))
        .extracting(InputFile::key)
        .containsExactly("t/d=1/part-tid-2-a.csv");
  }

  @Test
  void aMarkerThatAnEarlierPutStoredCountsToo() throws IOException {
    put("t/a.csv");
    Parallel.Call<?> puts =
        () -> {
          put("t/_started_2");
          return Uploads.put(store, folder("part-tid-2-a.csv"), "t");
        };
    assertThat(resolveAcross("t/*.csv", puts))
        .extracting(InputFile::key)
        .containsExactly("t/a.csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/*/*.parquet", "t/d=1/", "t/d=1", "t/d=1/*.parquet"})
  void aLogThatComesWithAPutsFilesIsSeen(String location) throws IOException {
    put("t/d=1/a.parquet");
    Path delta = folder("d=1/b.parquet", "_delta_log/0.json");
    assertThatThrownBy(() -> resolveAcross(location, () -> Uploads.put(store, delta, "t")))
        .hasMessageContaining("Delta Lake");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/d=1/*.csv", "t/d=1", "t/d=1/a.csv"})
  void aKilledPutOfAnotherFoldersMarkersRefusesNoQuery(String location) throws IOException {
    put("t/d=1/a.csv");
    List<String> others = List.of("t/_started_1", "t/d=2/_started_1", "t/d=2/_delta_log/0.json");
    new PutJournal(store).begin("killed", List.of(), others);
    assertThat(new StoreCatalog(store, 1).resolve(location)).hasSize(1);
  }

  /** Makes a change once the location has been listed, and before the plan is done. */
  private List<InputFile> resolveAcross(String location, Parallel.Call<?> change)
      throws IOException {
    return new StoreCatalog(store, 1)
        .inOneState(
            catalog -> {
              List<InputFile> table = catalog.resolve(location);
              if (runs.incrementAndGet() == 1) {
                var _ = change.run();
              }
              return table;
            });
  }

  @Test
  void changesBesideItsTablesStarveNoQuery() throws IOException {
    put("logs/1.csv");
    publish("archive", 1);
    ObjectStore busy =
        new ForwardingStore(store) {
          @Override
          public List<ObjectInfo> list(String prefix) throws IOException {
            publish("elsewhere", 1 + runs.incrementAndGet());
            return super.list(prefix);
          }
        };
    assertThat(new StoreCatalog(busy, 1).resolve("{logs,archive}")).hasSize(2);
  }

  @Test
  void aKilledPutOfOneFileRefusesNoQuery() throws IOException {
    put("t/a.csv");
    new PutJournal(store)
        .begin("killed", List.of(new ObjectStore.Unfinished("t/b.csv", "1")), List.of());
    assertThat(new StoreCatalog(store, 1).resolve("t")).hasSize(1);
  }

  @Test
  void aPutSendsAFileAgainThatStorageHasLostByItsEnd() throws IOException {
    ObjectStore restored =
        new ForwardingStore(store) {
          @Override
          public boolean deleteCleanly(List<String> keys, Gate gate) throws IOException {
            behind.delete(List.of("t/new.csv"));
            return super.deleteCleanly(keys, gate);
          }
        };
    put("t/old.csv", "t/older.csv");
    Uploads.put(restored, folder("new.csv"), "t", Uploads.Others.DELETE);
    assertThat(store.list("t/")).extracting(ObjectInfo::key).containsExactly("t/new.csv");
  }

  @Test
  void andFailsIfItIsLostAgain() {
    ObjectStore losing =
        new ForwardingStore(store) {
          @Override
          public Optional<ObjectInfo> head(String key) throws IOException {
            behind.delete(List.of("t/new.csv"));
            return super.head(key);
          }
        };
    assertThatThrownBy(() -> Uploads.put(losing, folder("new.csv"), "t", Uploads.Others.DELETE))
        .hasMessageContaining("lost this put's change of t/new.csv");
  }

  @Test
  void lostHistoryExplainsAMissingFileThatNoListingNamed() {
    var stale =
        (LeaderChecks)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LeaderChecks.class},
                (_, _, _) -> {
                  throw new IOException("the bucket is older");
                });
    var catalog = new StoreCatalog(new ClusterBucket(store, stale), 1);

    assertThatThrownBy(
            () -> catalog.inOneState(state -> state.read(new InputFile("head", 1, ""), 0, 1)))
        .hasMessageContaining("the bucket is older");
  }

  @Test
  void aForwardingStorePassesEveryCallOn() throws NoSuchMethodException {
    for (Method method : ObjectStore.class.getMethods()) {
      if (!Modifier.isStatic(method.getModifiers())) {
        assertThat(ForwardingStore.class.getMethod(method.getName(), method.getParameterTypes()))
            .matches(found -> found.getDeclaringClass() == ForwardingStore.class);
      }
    }
  }

  private void publish(String path, int version) throws IOException {
    String file = "_mayfly/jobs/j" + version + "/part";
    store.put(file, new byte[1]);
    List<Manifest.DataFile> files = List.of(new Manifest.DataFile(file, 1, 1, 0));
    new Manifests(store)
        .write(new Manifest(1, path, version, "j" + version, "a", 0, "csv", List.of(), files));
  }

  private void put(String... keys) throws IOException {
    Uploads.put(store, folder(keys), "");
  }

  private Path folder(String... files) throws IOException {
    Path folder = Files.createTempDirectory(scratch, "local");
    for (String name : files) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.writeString(folder.resolve(name), name);
    }
    return folder;
  }
}
