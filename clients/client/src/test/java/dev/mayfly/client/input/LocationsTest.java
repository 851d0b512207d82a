package dev.mayfly.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.Catalog.HiddenFiles;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.LeaderChecks;
import dev.mayfly.client.bucket.ClusterBucket;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.client.files.FolderContents;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each name in braces is the location that it would be alone. */
class LocationsTest {
  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @ValueSource(
      strings = {"{logs/,daily}", "{logs,daily/}", "{/logs/,daily,logs/a.csv}", "{log[s,],daily}"})
  void aFolderCountsOnceHoweverItIsSpelled(String location) throws IOException {
    put("logs/a.csv", "logs2/a.csv");
    String published = dataOf(publish("daily", 1));

    assertThat(resolve(location)).containsExactly("logs/a.csv", published);
    assertThat(Location.mayCover(location)).accepts("logs/a.csv").rejects("logs2/a.csv");
  }

  @Test
  void twoStarsTakeTheirSlashWithThemOnlyIfTheyAreAWholeName() throws IOException {
    put("g/2027-summary.csv", "g/2027-01/a.csv", "g/2027/01/b.csv");

    assertThat(resolve("g/2027**/*.csv")).containsExactly("g/2027-01/a.csv", "g/2027/01/b.csv");
    assertThat(resolve("g/**/*.csv")).hasSize(3);
  }

  @Test
  void anOldManifestIsThatVersion() throws IOException {
    Manifest old = publish("daily", 1);
    String newest = dataOf(publish("daily", 2));
    String fixes = dataOf(publish("fixes", 1));

    assertThat(resolve("{" + old.key() + ",fixes}")).containsExactly(dataOf(old), fixes);
    assertThat(resolve("daily/manifest-0000000001-*")).containsExactly(dataOf(old));
    assertThat(resolve("{daily," + old.key() + "}")).containsExactly(dataOf(old), newest);
    assertThat(resolve("{daily,daily/manifest-*}")).containsExactly(newest);
  }

  @Test
  void aNameThatMatchesNothingIsAnErrorUnlessItHasAWildcard() throws IOException {
    Manifest old = publish("daily", 1);
    publish("daily", 2);
    put("fixes/a.csv");
    new Manifests(store).pruneBelow("daily", 2);

    assertThatThrownBy(() -> resolve("{" + old.key() + ",fixes}"))
        .hasMessageContaining("no input files at '" + old.key() + "'");
    assertThatThrownBy(() -> resolve("{dayly,fixes}")).hasMessageContaining("at 'dayly'");
    assertThat(resolve("fixes/*.{csv,tsv}")).containsExactly("fixes/a.csv");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"by_shop", "by_shop/*/manifest-*", "by_shop/{berlin,_unknown}", "**/manifest-*"})
  void anOutputIsNotHiddenByItsName(String location) throws IOException {
    String odd = dataOf(publish("by_shop/_unknown", 1));
    String berlin = dataOf(publish("by_shop/berlin", 1));
    publish("_printed-ana/result", 1);

    assertThat(resolve(location)).containsExactly(odd, berlin);
    assertThat(Downloads.select(store, "by_shop")).map(this::dataOf).containsExactly(odd, berlin);
    assertThat(new StoreCatalog(store, 1).resolve("by_shop", HiddenFiles.SKIP)).hasSize(1);
    assertThatThrownBy(
            () -> new StoreCatalog(store, 1).publishingAt("by_shop/_total").resolve("by_shop"))
        .hasMessageContaining("inside the input");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "logs/*/*.{csv,json}",
        "logs/**/*.{csv,json*}",
        "{logs/d1,logs/*/*.json}",
        "logs/{d1,summary}/*.{csv,json}"
      })
  void aManifestIsNotTakenForOneOfATablesJsonFiles(String location) throws IOException {
    put("logs/d1/a.csv");
    String published = dataOf(publish("logs/summary", 1));
    List<String> notices = new ArrayList<>();

    assertThat(new StoreCatalog(store, 1, notices::add).resolve(location))
        .map(InputFile::key)
        .containsExactly("logs/d1/a.csv");
    String both = "{" + location + ",logs/summary}";
    assertThat(notices).singleElement().asString().contains(both);
    assertThat(resolve(both)).containsExactly("logs/d1/a.csv", published);
  }

  @Test
  void anOutputThatOnlyAWildcardFindsBesideATablesFilesIsRefused() throws IOException {
    put("logs/d1/a.csv");
    publish("logs/summary", 1);

    assertThatThrownBy(() -> resolve("logs/{d,s}*"))
        .hasMessageContainingAll("'logs/summary'", "/manifest-*");
    assertThat(resolve("logs/{d,s}*/*.csv")).containsExactly("logs/d1/a.csv");
    assertThat(resolve("logs/{d*,s*/manifest-*}")).hasSize(2);
    assertThat(resolve("logs/{d*,s*,summary}")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{logs/2027-*,daily/2027-*/manifest-*}",
        "{logs/2027-*,daily}",
        "{logs/*/*.csv,daily/2027-02}",
        "{logs,daily/*/manifest-*.json}"
      })
  void outputsElsewhereAreReadWithFiles(String location) throws IOException {
    put("logs/2027-01/a.csv");
    String published = dataOf(publish("daily/2027-02", 1));

    assertThat(resolve(location)).containsExactly("logs/2027-01/a.csv", published);
    assertThatThrownBy(() -> resolve("daily/*/*.json")).hasMessageContaining("/manifest-*");
    assertThatThrownBy(() -> resolve("{logs,daily/*/*}")).hasMessageContaining("/manifest-*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"by_shop/*", "by_shop/berlin/*", "**"})
  void aGlobThatFindsOnlyOutputsIsRefusedAndNotTakenForEmpty(String location) throws IOException {
    publish("by_shop/berlin", 1);

    assertThatThrownBy(() -> resolve(location)).hasMessageContaining("/manifest-*");
  }

  /** Keys are known for good, so other hashes would refuse the retry of every earlier one. */
  @Test
  void aListingHasTheHashesThatEarlierReleasesStored() throws IOException {
    store.put("logs/a.csv", new byte[1]);
    store.put("logs/b.csv", new byte[2]);
    StoreCatalog catalog = new StoreCatalog(store, 1);

    assertThat(catalog.resolve("logs")).hasSize(2);
    assertThat(catalog.inputListing().text()).startsWith("045eb111f4538067.8304b9a6a92a46d1.");
  }

  /** That cause is what lets a retried task return its earlier job. */
  @ParameterizedTest
  @ValueSource(strings = {"gone", "marked", "s3://other/gone", "s3://other/marked"})
  void anInputThatWasCleanedUpIsMissing(String location) throws IOException {
    put("marked/_SUCCESS");
    assertThatThrownBy(() -> new StoreCatalog(withBuckets(), 1).resolve(location))
        .hasCauseInstanceOf(NoSuchFileException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"daily", "s3://own/daily", "s3a://own/daily/"})
  void anAppendNamesTheVersionThatItReadHoweverItSpellsItsTable(String location)
      throws IOException {
    Manifest read = publish("daily", 3);
    StoreCatalog catalog =
        new StoreCatalog(new ClusterBucket(withBuckets(), LeaderChecks.NONE), 1)
            .publishingAt("daily");

    assertThat(catalog.resolve(location)).hasSize(1);
    assertThat(catalog.versionRead()).contains(3L);
    assertThat(catalog.outputsRead()).containsExactly(read.key().toString());
  }

  /** The bucket "own", beside which every other has the same objects. */
  private ObjectStore withBuckets() {
    return new ForwardingStore(store) {
      @Override
      public ObjectStore bucket(String name) {
        return name.equals("own") ? this : store;
      }
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "logs/{2026,2027}/*",
        "logs/{2026,2027}/**",
        "{logs/2026/*,logs/2027/*}",
        "logs/{2026,2027}/{a,s}*",
        "logs/{2026/*,2027/**}",
        "{logs/2026/a*,logs/2027/s*}"
      })
  void anOutputInAFolderThatHasNoFilesYetIsRefused(String location) throws IOException {
    put("logs/2026/a.csv");
    assertThat(resolve(location)).hasSize(1);
    publish("logs/2027/summary", 1);

    assertThatThrownBy(() -> resolve(location)).hasMessageContaining("'logs/2027/summary'");
    assertThat(resolve("logs/{2026,2027}/*.csv")).hasSize(1);
    assertThat(resolve("logs/{2026,2027}")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {".txt", ".LOG", ""})
  void aHiddenFileThatEndsAsItsTablesOthersDoNeedsAChoice(String ending) throws IOException {
    put("in/acme" + ending, "in/_other" + ending, "in/_SUCCESS", "in/.acme.crc", "in/_notes.md");
    put("in/_README" + ending, "in/_DONE");

    assertThatThrownBy(() -> resolve("in")).hasMessageContainingAll("in/_other", "hidden_files");
    assertThat(new StoreCatalog(store, 1).resolve("in", HiddenFiles.DATA))
        .map(InputFile::key)
        .containsExactly("in/_other" + ending, "in/acme" + ending);
  }

  @Test
  void aDamagedNewestManifestIsNamedAndTheRestIsListed() throws IOException {
    publish("daily/1", 1);
    publish("daily/2", 1);
    String damaged = publish("daily/2", 2).key().toString();
    store.put(damaged, new byte[] {'{'});

    FolderContents contents = FolderContents.of(store, "daily");
    assertThat(contents.outputs()).map(FolderContents.Output::path).containsExactly("daily/1");
    assertThat(contents.unreadable().get("daily/2")).contains(damaged);
  }

  @Test
  void anOutputThatIsRemovedDuringAListingIsLeftOut() throws IOException {
    publish("daily/1", 1);
    Manifest going = publish("daily/2", 1);
    ObjectStore racing =
        new ForwardingStore(store) {
          @Override
          public Optional<ObjectInfo> head(String key) throws IOException {
            store.delete(List.of(going.key().toString()));
            return super.head(key);
          }
        };

    assertThat(FolderContents.of(racing, "daily").outputs())
        .map(FolderContents.Output::path)
        .containsExactly("daily/1");
  }

  @Test
  void aGlobWhoseLastFileHasGoneStillLeavesOutAnOutput() throws IOException {
    put("orders/2026-12/a.csv", "orders/2027-01/a.csv");
    publish("orders/2027-forecast", 1);
    assertThat(resolve("orders/2027-*")).containsExactly("orders/2027-01/a.csv");
    store.delete(List.of("orders/2027-01/a.csv"));

    assertThatThrownBy(() -> resolve("orders/2027-*")).hasMessageContaining("orders");
  }

  @Test
  void soDoesAFolderWhoseFilesAnotherToolHasDeleted() throws IOException {
    put("_mayfly/file-folders/shop/orders/_mark");
    publish("shop/orders/forecast", 1);

    assertThatThrownBy(() -> resolve("shop/orders")).hasMessageContaining("has none left");
    assertThatThrownBy(() -> resolve("shop/")).hasMessageContaining("'shop/**/manifest-*'");
    assertThat(resolve("shop/**/manifest-*"))
        .isNotEmpty()
        .isEqualTo(resolve("shop/orders/forecast"));
  }

  /** Releases before 0.5.0 left no mark. */
  @Test
  void soDoesOneWhoseOutputsAreOlderThanMarks() throws IOException {
    publish("orders/forecast", 1);
    put("orders/a.csv");
    assertThatThrownBy(() -> resolve("orders")).hasMessageContaining("'orders/**'");
    store.delete(List.of("orders/a.csv"));

    KnownBug.shows(
        "empty-export-turns-a-glob-into-an-output",
        "Expecting code to raise",
        () -> assertThatThrownBy(() -> resolve("orders")).hasMessageContaining("has none left"));
  }

  @Test
  void aFileFromAnotherToolDoesNotHideAFolderOfOutputs() throws IOException {
    publish("daily/monday", 1);
    put("daily/notes.csv");

    assertThatThrownBy(() -> resolve("daily"))
        .hasMessageContainingAll("daily/notes.csv", "'daily/**'", "'daily/**/manifest-*'");
    assertThat(resolve("daily/**")).isEqualTo(resolve("daily/notes.csv"));
    assertThat(resolve("daily/**/manifest-*")).isEqualTo(resolve("daily/monday"));
  }

  @Test
  void bracesMayBeLongerThanAKey() throws IOException {
    List<String> days = IntStream.range(100, 300).mapToObj(day -> "2027-" + day).toList();
    put(days.stream().map(day -> "logs/" + day + "/a.csv").toArray(String[]::new));

    assertThat(resolve("logs/{" + String.join(",", days) + "}")).hasSize(200);
    assertThatThrownBy(() -> resolve("{a,b}".repeat(40))).hasMessageContaining("at most");
  }

  /** MinIO lists the marker, and nothing in the folder of that name. */
  @ParameterizedTest
  @ValueSource(strings = {"t", "t/*/*.csv", "t/**/*.csv", "t/{day=1,day=2}/*.csv", "t/day=1"})
  void aMarkerThatMayHideAFolderIsRefused(String location) throws IOException {
    put("t/day=2/a.csv");
    for (String empty : List.of("t/_SUCCESS", "t/a.csv", "t/day=1", "t/day=2/part-00000")) {
      store.put(empty, new byte[0]);
    }
    ObjectStore minio =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) ->
                    method.getName().equals("hidesFolders")
                        ? true
                        : method.invoke(store, arguments));

    assertThatThrownBy(() -> new StoreCatalog(minio, 1).resolve(location))
        .hasMessageContaining("'t/day=1' is an empty object");
    assertThat(new StoreCatalog(minio, 1).resolve("t/*2")).hasSize(2);
    store.delete(List.of("t/day=1"));
    assertThat(new StoreCatalog(minio, 1).resolve("t")).hasSize(3);
  }

  private List<String> resolve(String location) throws IOException {
    return new StoreCatalog(store, 1).resolve(location).stream().map(InputFile::key).toList();
  }

  private void put(String... keys) throws IOException {
    for (String key : keys) {
      store.put(key, key.getBytes(UTF_8));
    }
  }

  private String dataOf(Manifest manifest) {
    return manifest.files().getFirst().key();
  }

  private Manifest publish(String path, int version) throws IOException {
    String job = path.replace('/', '-') + version;
    var file = new Manifest.DataFile("_mayfly/jobs/" + job + "/1-w/a.csv", 0, 0, 0);
    store.put(file.key(), new byte[0]);
    var manifest = new Manifest(1, path, version, job, "a", 0, "csv", List.of(), List.of(file));
    new Manifests(store).write(manifest);
    return manifest;
  }
}
