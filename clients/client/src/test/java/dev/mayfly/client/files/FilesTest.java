package dev.mayfly.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog.HiddenFiles;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.storage.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FilesTest {
  private final MemoryStore store = new MemoryStore();

  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          logs              | logs/a.csv logs/d1/b.csv logs/d2/é.tsv
          /logs/            | logs/a.csv logs/d1/b.csv logs/d2/é.tsv
          logs/a.csv        | logs/a.csv
          logs/*.csv        | logs/a.csv
          logs/**/*.csv     | logs/a.csv logs/d1/b.csv
          logs/d[!1]        | logs/d2/é.tsv
          logs/d?/?.{tsv,x} | logs/d2/é.tsv
          log*/a.csv        | logs/a.csv logs2/a.csv
          odd/x[1].csv      | odd/x[1].csv
          **/a.csv          | logs/a.csv logs2/a.csv
          """)
  void resolvesLocations(String location, String expected) throws IOException {
    put("logs/", "logs/a.csv", "logs/d1/b.csv", "logs/d2/é.tsv", "logs2/a.csv", "odd/x[1].csv");
    put("odd/x1.csv", "_mayfly/jobs/j/1-w/a.csv");
    assertThat(resolve(location)).containsExactly(expected.split(" ", -1));
  }

  @Test
  void aClustersDefaultSpeedsAreThoseThatATestPlansWith() {
    assertThat(StoreCatalog.speedsOf(ClusterSpeeds.DEFAULTS, 1)).isEqualTo(Speeds.CLOUD);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, true, 1", "2, 1, true, 0.75", "8, 3, true, 0.25", "8, 3, false, 1"})
  void aNewJobCountsOnTheFreeSlotsOrAnEvenShare(int busy, int jobs, boolean byLoad, double share)
      throws IOException {
    var cluster =
        new ClusterStatus(
            8, busy, busy, 0, jobs, 0, 0, 0, 0, null, null, List.of(), ClusterSpeeds.DEFAULTS);
    assertThat(
            StoreCatalog.open(store, () -> cluster, byLoad, _ -> List.of(), _ -> {})
                .speeds()
                .share())
        .isEqualTo(share);
  }

  @Test
  void refusesPartOfANameAndSaysWhatWouldMatch() throws IOException {
    put("logs2/a.csv");
    assertThatThrownBy(() -> resolve("logs"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("no input files at 'logs'", "'logs*'");
  }

  @Test
  void aPublishedOutputIsItsNewestVersionsFiles() throws IOException {
    Manifest old = publish(1, "old");
    List<String> newest = keys(publish(2, "b", "a"));
    assertThat(resolve("results/daily")).isEqualTo(newest);
    assertThat(resolve("results/**/manifest-*")).isEqualTo(newest);
    assertThat(resolve(old.key().toString())).isEqualTo(keys(old));
    publish(3);
    assertThat(resolve("results/daily")).isEmpty();
  }

  @Test
  void namesAreHiddenOnlyBelowWhatTheLocationSpells() throws IOException {
    put("_in/.a.crc", "_in/a_b.csv", "_in/_SUCCESS", "_in/_day=1/b.csv", "_in/d_$folder$");
    put("_in/_temporary/0/c.csv", "unfinished/_temporary/0/c.csv");
    for (String location : List.of("_in", "_in/", "_in/*", "_i*")) {
      assertThat(resolve(location)).containsExactly("_in/_day=1/b.csv", "_in/a_b.csv");
    }
    assertThat(resolve("_in/_temporary")).containsExactly("_in/_temporary/0/c.csv");
    assertThatThrownBy(() -> resolve("unfinished")).hasMessageContaining("only markers");
  }

  @Test
  void publishingAtOnePathChangesNoTableAtAnother() throws IOException {
    put("logs/d1/a.csv");
    List<String> daily = keys(publish(1, "a"));
    publishAt("results/daily/copy", 2, "copy");
    put("_mayfly/file-folders/logs/_mark", "_mayfly/file-folders/logs/d1/_mark");
    publishAt("logs/clean", 3, "clean");
    publishAt("logs/d1/clean", 4, "clean");
    publishAt("logs/d1/a.csv/clean", 5, "clean");

    for (String location :
        List.of(
            "results/daily", "results", "results/**/manifest-*", "results/daily/**/manifest-*")) {
      assertThat(resolve(location)).as(location).isEqualTo(daily);
    }
    for (String location : List.of("logs", "logs/*", "logs/d1", "logs/{d1,d2*}", "logs/d1/a.csv")) {
      assertThat(resolve(location)).as(location).containsExactly("logs/d1/a.csv");
    }
    assertThat(resolve("results/daily/copy")).hasSize(1).isNotEqualTo(daily);
    assertThat(resolve("{logs,results/{daily,daily/copy}}")).hasSize(3);
    List<String> notices = new ArrayList<>();
    new StoreCatalog(store, 1, notices::add).resolve("logs");
    assertThat(notices).singleElement().asString().contains("leaves out", "logs/clean");
  }

  @Test
  void aFolderOfOutputsIsOneTableAndNoPlaceForAResult() throws IOException {
    publish(1, "a");
    publishAt("results/weekly", 2, "b");

    assertThat(resolve("results")).hasSize(2);
  }

  @Test
  void filesAreNotPutWhereTheyWouldHideOutputs() throws IOException {
    publish(1, "a");
    Path file = Files.writeString(scratch.resolve("stray.csv"), "x");
    for (String prefix : List.of("results", "results/daily", "results/new", "results/daily/a/b")) {
      assertThatThrownBy(() -> Uploads.put(store, file, prefix))
          .hasMessageContaining("table of published outputs");
    }
    Files.createDirectories(scratch.resolve("tree/results/new"));
    Files.writeString(scratch.resolve("tree/results/new/a.csv"), "x");
    assertThatThrownBy(() -> Uploads.put(store, scratch.resolve("tree"), ""))
        .hasMessageContaining("'results/' is a table of published outputs");
    assertThat(Uploads.put(store, file, "results/_notes")).hasSize(1);
    put("logs/a.csv");
    publishAt("logs/clean", 2, "b");
    assertThat(Uploads.put(store, file, "logs/new")).hasSize(1);
    assertThat(Uploads.put(store, file, "logs")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "orders, orders/a.csv, orders/scratch, _SUCCESS",
    "orders/new, orders/new/a.csv, orders/scratch, _SUCCESS",
    "orders, orders/day=1/a.csv, orders/day=1/scratch, b.csv"
  })
  void theLastFilesOfATableAreNotDeletedIfOutputsWouldTakeTheirPlace(
      String prefix, String old, String output, String exported) throws IOException {
    put(old, "others/a.csv", "_mayfly/file-folders/orders/_mark");
    publishAt(output, 2, "b");
    Files.writeString(scratch.resolve(exported), "x");

    assertThatThrownBy(() -> Uploads.put(store, scratch, prefix, Uploads.Others.DELETE))
        .hasMessageContaining("'" + output + "'");
    assertThat(resolve("orders")).containsExactly(old);
    assertThat(Uploads.put(store, scratch, "others", Uploads.Others.DELETE).deleted()).hasSize(1);
  }

  @Test
  void planningNotesTheVersionOfItsOwnOutputThatItRead() throws IOException {
    StoreCatalog early = new StoreCatalog(store, 1).publishingAt("results/daily");
    assertThatThrownBy(() -> early.resolve("results/daily")).hasMessageContaining("no input files");
    assertThat(early.versionRead()).hasValue(0L);

    Manifest first = publish(1, "a");
    publish(2);
    put("logs/a.csv");
    StoreCatalog catalog = early.publishingAt("results/daily");
    catalog.resolve("logs");
    assertThat(catalog.versionRead()).isEmpty();
    catalog.resolve("results/daily");
    assertThat(catalog.versionRead()).hasValue(2L);
    catalog.resolve(first.key().toString());
    assertThat(catalog.versionRead()).hasValue(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"in/_2027-01-04.csv", "in/_old/a.parquet", "in/.a.csv", "in/_20270104"})
  void aHiddenFileThatMayHoldRowsNeedsAChoice(String key) throws IOException {
    put(
        "in/b.csv",
        "in/._b.csv",
        "in/_manifest.json",
        "in/_committed_vacuum12",
        "in/.git/a.json",
        key);
    assertThatThrownBy(() -> resolve("in")).hasMessageContainingAll(key, "hidden_files");
    StoreCatalog catalog = new StoreCatalog(store, 1);
    assertThat(catalog.resolve("in", HiddenFiles.SKIP))
        .map(InputFile::key)
        .containsExactly("in/b.csv");
    assertThat(catalog.resolve("in", HiddenFiles.DATA))
        .map(InputFile::key)
        .containsExactly(key, "in/b.csv");
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, Delta",
    ".hoodie/hoodie.properties, Hudi",
    "_spark_metadata/0, Spark",
    "metadata/v1.metadata.json, Iceberg"
  })
  void aTableWithALogIsRefusedFromAboveAndBelow(String log, String kind) throws IOException {
    put("lake/t/data/d=1/a.parquet", "lake/t/" + log, "lake/plain/a.parquet");
    for (String location : List.of("lake", "lake/t/", "lake/t/data/d=1", "lake/t/**/*.parquet")) {
      assertThatThrownBy(() -> resolve(location)).hasMessageContainingAll("'lake/t/'", kind);
    }
    assertThat(resolve("lake/{plain,other*}")).hasSize(1);
    assertThat(resolve("lake/t/data/d=1/a.parquet")).hasSize(1);
  }

  @Test
  void aFolderIsEitherAnOutputOrFiles() throws IOException {
    List<String> published = keys(publish(1, "a"));
    put("results/daily/x.csv");
    assertThatThrownBy(() -> resolve("results/daily")).hasMessageContaining("holds both");
    assertThat(resolve("results/daily/manifest-*")).isEqualTo(published);
    assertThat(resolve("results/daily/*.csv")).containsExactly("results/daily/x.csv");
  }

  @ParameterizedTest
  @CsvSource({
    "logs, logs, false",
    "logs/, /logs/clean/, false",
    "results/*, results/total, false",
    "results, results/daily, false",
    "results/daily, results/daily/more, false",
    "results/daily/, results/daily, true",
    "logs, logs2, true",
    "logs, logs/_clean, true",
    "logs/*.csv, logs/clean, true"
  })
  void aResultMayNotJoinItsOwnInput(String location, String output, boolean allowed)
      throws IOException {
    publish(1, "a");
    put("logs/a.csv");
    StoreCatalog catalog = new StoreCatalog(store, 1).publishingAt(output);
    if (allowed) {
      assertThat(catalog.resolve(location)).hasSize(1);
    } else {
      assertThatThrownBy(() -> catalog.resolve(location)).hasMessageContaining("inside the input");
    }
  }

  @Test
  void downloadsInOrderAndNeverMixesTwoResults() throws IOException {
    Manifest manifest = publish(1, "b", "a");
    List<Path> files = Downloads.download(store, manifest, scratch.resolve("new/out"));
    assertThat(files.get(0)).hasFileName("part-00000.csv.gz").hasContent("b");
    assertThat(files.get(1)).hasContent("a");
    assertThatThrownBy(() -> Downloads.download(store, manifest, scratch.resolve("new/out")))
        .hasMessageContaining("already holds");
  }

  @Test
  void oneCorruptFileLeavesNothing() throws IOException {
    Manifest manifest = publish(1, "good", "fine");
    store.put(keys(manifest).getLast(), "foul".getBytes(UTF_8));
    for (Path target : List.of(scratch, scratch.resolve("new"))) {
      assertThatThrownBy(() -> Downloads.download(store, manifest, target))
          .hasMessageContainingAll(keys(manifest).getLast(), "corrupt");
      assertThat(scratch).isEmptyDirectory();
    }
  }

  @Test
  void putsAFileOrAFoldersContents() throws IOException {
    Path file = Files.writeString(Files.createDirectory(scratch.resolve("d")).resolve("a b"), "x");
    assertThat(Uploads.put(store, scratch, "/in//"))
        .containsExactly(new Uploads.Uploaded("in/d/a b", 1));
    assertThat(Uploads.put(store, file, "one")).containsExactly(new Uploads.Uploaded("one/a b", 1));
    assertThatThrownBy(() -> Uploads.put(store, file, "_mayfly"))
        .hasMessageContaining("own folder");
    assertThatThrownBy(() -> Uploads.put(store, file, "s3://other/x")).hasMessageContaining("URL");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderOfOutputsKeepsTheKeysAndValuesBelowIt(boolean exists) throws IOException {
    publishAt("env=x/bill/day=1/eu/hr=09", 1, "a");
    publishAt("env=x/bill/day=2", 2, "b");
    Path target = exists ? scratch : scratch.resolve("new");
    List<Manifest> outputs = Downloads.select(store, "env=x/bill/");
    assertThat(Downloads.download(store, "env=x/bill/", outputs, target))
        .allMatch(Files::isRegularFile)
        .map(file -> target.relativize(file).toString())
        .containsExactly(
            "day=1/hr=09/part-00000-env_x_bill_day_1_eu_hr_09.csv.gz",
            "day=2/part-00001-env_x_bill_day_2.csv.gz");
    assertThat(target.toFile().list()).containsExactlyInAnyOrder("day=1", "day=2");
    assertThatThrownBy(() -> Downloads.download(store, outputs.getFirst(), target))
        .hasMessageContaining("already holds part-*");
  }

  @Test
  void aVersionThatAnInterruptedRemovalLeftIsNotRead() throws IOException {
    Manifest removed = publish(1, "a");
    String key = removed.key().toString();
    store.put(ManifestKey.tombstone(removed.path(), 2, "rm").toString(), new byte[0]);

    assertThatThrownBy(() -> Downloads.select(store, key)).hasMessageContaining("was removed");
    assertThatThrownBy(() -> resolve(key)).hasMessageContaining("was removed");
    Manifest later = publish(3, "b");
    assertThatThrownBy(() -> resolve(ManifestKey.prefix(removed.path()) + "0000000001*"))
        .hasMessageContaining("was removed");
    assertThat(Downloads.select(store, later.key().toString())).containsExactly(later);
  }

  @Test
  void aKilledDownloadIsTakenBackByTheNext() throws IOException {
    Path staging = Files.createDirectories(scratch.resolve(".mayfly-get/files"));
    Files.write(
        staging.resolveSibling("delivering"), List.of("part-00000.csv.gz", "part-00001.csv.gz"));
    Files.writeString(scratch.resolve("part-00000.csv.gz"), "delivered");
    Files.writeString(staging.resolve("part-00001.csv.gz"), "not yet");
    List<Path> files = Downloads.download(store, publish(1, "a"), scratch);
    assertThat(scratch.toFile().list()).containsExactly("part-00000.csv.gz");
    assertThat(files.getFirst()).hasContent("a");
  }

  @Test
  void aFolderThatIsPutAgainDeletesNothingUnasked() throws IOException {
    Uploads.put(store, folder("export", "a +1.csv"), "t");
    Uploads.put(store, folder("export", "a +1.csv", "b.csv"), "t");
    Uploads.put(store, folder("other", "d.csv"), "t");
    Path export = folder("export", "e.csv");
    assertThatThrownBy(() -> Uploads.put(store, export, "t"))
        .hasMessageContainingAll("t/a +1.csv", "--add", "--replace");
    assertThat(resolve("t")).containsExactly("t/a +1.csv", "t/b.csv", "t/d.csv");
    assertThat(Uploads.put(store, export, "t", Uploads.Others.KEEP).kept()).hasSize(3);
    Uploads.put(store, export, "t", Uploads.Others.DELETE);
    assertThat(resolve("t")).containsExactly("t/e.csv");
  }

  @Test
  void replacingAFolderSparesPublishedOutputs() throws IOException {
    List<String> published = keys(publish(1, "a"));
    put(published.getFirst(), "old.csv");
    var result = Uploads.put(store, folder("export", "a.csv"), "/", Uploads.Others.DELETE);
    assertThat(result.deleted()).containsExactly("old.csv");
  }

  @Test
  void aPutThatFailsHalfwayChangesNothing() throws IOException {
    Path export = folder("export", "a.csv");
    Files.createSymbolicLink(export.resolve("z.csv"), export.resolve("absent"));
    assertThatThrownBy(() -> Uploads.put(store, export, "t")).hasMessageContaining("z.csv");
    assertThat(store.list("")).isEmpty();
  }

  /** A local folder that holds just these files. */
  private Path folder(String name, String... files) throws IOException {
    Path folder = Files.createDirectories(scratch.resolve(name));
    try (var old = Files.list(folder)) {
      for (Path file : old.toList()) {
        Files.delete(file);
      }
    }
    for (String file : files) {
      Files.writeString(folder.resolve(file), file);
    }
    return folder;
  }

  @Test
  void readsLogsByAttemptAndThenByTime() throws IOException {
    List<String> inOrder =
        List.of(
            "_mayfly/logs/j/9-w-2.log", "_mayfly/logs/j/9-w-10.log", "_mayfly/logs/j/10-w-1.log");
    put(inOrder.toArray(String[]::new));
    List<String> read = new ArrayList<>();
    JobLogs.read(store, "j", piece -> read.add(piece.text()));
    assertThat(read).isEqualTo(inOrder);
  }

  @Test
  void aPublishedFileIsCheckedAtPlanningAndCannotBeNamedWithoutItsManifest() throws IOException {
    String key = keys(publish(1, "good")).getFirst();
    store.put(key, "goof".getBytes(UTF_8));
    StoreCatalog catalog = new StoreCatalog(store, 1);
    InputFile file = catalog.resolve("results/daily").getFirst();
    assertThatThrownBy(() -> catalog.read(file, 0, 1).read())
        .hasMessageContaining(key + " is corrupt");
    assertThatThrownBy(() -> resolve(key)).hasMessageContaining("only through its manifest");
  }

  private List<String> resolve(String location) throws IOException {
    return new StoreCatalog(store, 1).resolve(location).stream().map(InputFile::key).toList();
  }

  private void put(String... keys) throws IOException {
    for (String key : keys) {
      store.put(key, key.getBytes(UTF_8));
    }
  }

  private static List<String> keys(Manifest manifest) {
    return manifest.files().stream().map(Manifest.DataFile::key).toList();
  }

  private Manifest publish(int version, String... contents) throws IOException {
    return publishAt("results/daily", version, contents);
  }

  private Manifest publishAt(String path, int version, String... contents) throws IOException {
    List<Manifest.DataFile> files = new ArrayList<>();
    for (String content : contents) {
      String key = "_mayfly/jobs/j" + version + "/1-w/" + content + ".csv.gz";
      CRC32C checksum = new CRC32C();
      checksum.update(content.getBytes(UTF_8));
      store.put(key, content.getBytes(UTF_8));
      files.add(new Manifest.DataFile(key, content.length(), 1, checksum.getValue()));
    }
    var manifest = new Manifest(1, path, version, "j" + version, "a", 0, "csv", List.of(), files);
    new Manifests(store).write(manifest);
    return manifest;
  }
}
