package dev.mayfly.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog.HiddenFiles;
import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.files.Uploads;
import dev.mayfly.client.put.PutJournal;
import dev.mayfly.formats.FolderColumns;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.listing.FileDigest;
import dev.mayfly.formats.listing.FileRuns;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.protocol.ManifestKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A survey skips folders and makes runs, yet finds just what a whole listing would. */
class LargeTablesTest {
  private static final int MANY = TableListing.MOST_NAMED + 500;

  private final PagedStore store = new PagedStore();

  @TempDir Path scratch;

  /** Takes the folders whose key has one of these values, or is another key. */
  private record Only(String key, Set<String> values) implements FolderChoice {
    @Override
    public boolean takes(String path) {
      return FolderColumns.pairs(path).stream()
          .allMatch(pair -> !pair.getKey().equals(key) || values.contains(pair.getValue()));
    }

    @Override
    public boolean decidesBy(String name) {
      return name.startsWith(key + "=");
    }
  }

  private void store(String... keys) throws IOException {
    for (String key : keys) {
      store.put(key, new byte[1]);
    }
  }

  private void fill(String folder, int files) throws IOException {
    for (int i = 0; i < files; i++) {
      store(folder + "/f" + (100_000 + i) + ".csv");
    }
  }

  private List<InputFile> survey(String location, FolderChoice folders) throws IOException {
    return new StoreCatalog(store, 1).survey(location, HiddenFiles.AUTO, folders);
  }

  private List<InputFile> named(List<InputFile> entries) throws IOException {
    return FileRuns.spellOut(entries, _ -> true, TableListing.listerOf(store));
  }

  private void assertAsIfListedWhole(String location, FolderChoice folders) throws IOException {
    assertThat(outcome(() -> survey(location, folders), folders))
        .as(location)
        .isEqualTo(outcome(() -> new StoreCatalog(store, 1).resolve(location), folders));
  }

  private static String outcome(Parallel.Call<List<InputFile>> listing, FolderChoice folders)
      throws IOException {
    try {
      List<InputFile> taken =
          listing.run().stream().filter(file -> folders.takes(file.folder())).toList();
      List<InputFile> files = TableFiles.of(taken, TableOptions.DEFAULT).files();
      return InputFile.count(files) + " files, " + FileDigest.of(files);
    } catch (BadInputException e) {
      return String.valueOf(e.getMessage());
    }
  }

  @Test
  void foldersAreSkippedAtAnyDepthWithoutBeingListed() throws IOException {
    for (int folder = 0; folder < 40; folder++) {
      fill("t/region=" + folder / 20 + "/raw/day=" + folder % 20, 300);
    }
    store(
        "t/region=1/raw/day=15.csv",
        "t/region=1/raw/day=16-x/a.csv",
        "t/region=1/raw/day=17/é.csv",
        "t/z.csv");
    Only days = new Only("day", Set.of("1", "16-x", "18"));
    assertThat(survey("t", days)).hasSize(4 * 300 + 3);
    assertThat(store.listed).hasValueLessThan(2500);
    for (String location :
        List.of(
            "t",
            "t/region=1/",
            "t/reg*/*/*/f1001*",
            "{t/region=0,t/z.csv}",
            "t/*/raw/day=7",
            "{t/region=0,t/region=1/raw/day=7}",
            "t/*.tsv")) {
      assertAsIfListedWhole(location, days);
      assertAsIfListedWhole(location, new Only("region", Set.of("2")));
    }
  }

  @Test
  void largeFoldersAreListedSideBySide() throws IOException {
    for (int day = 0; day < 6; day++) {
      fill("t/month=" + day / 3 + "/day=" + day, 1100);
    }
    store("t/month=0/day=1.csv", "t/month=1/a.csv", "t/z.csv");

    for (FolderChoice days :
        List.of(FolderChoice.ALL, new Only("day", Set.of("0", "1", "2", "5")))) {
      assertAsIfListedWhole("t", days);
      assertThat(store.longestRange).hasValueBetween(1100, 1110);
    }
  }

  @Test
  void aFileInASkippedFolderStillMakesItATableOfFiles() throws IOException {
    fill("t/_temporary", 1100);
    store("t/day=1/a.csv");
    publish("t/day=2");
    assertThatThrownBy(() -> survey("t", new Only("day", Set.of("2"))))
        .hasMessageContaining("holds both files");

    store("_mayfly/file-folders/t/_mark");
    assertThat(survey("t", new Only("day", Set.of("2")))).noneMatch(InputFile::isPublished);
  }

  @Test
  void theManifestsOfSkippedOutputsAreNotRead() throws IOException {
    publish("t/day=2");
    store(new ManifestKey("t/day=1", 1, "damaged").toString());
    assertThat(survey("t", new Only("day", Set.of("2"))))
        .map(InputFile::folder)
        .containsExactly("t/day=2");
  }

  @Test
  void everyNameThatMeansSomethingIsSeenAmongRuns() throws IOException {
    fill("t/many", MANY);
    assertThat(survey("t", FolderChoice.ALL)).hasSizeLessThan(FileLister.PAGE + MANY / 100);
    assertAsIfListedWhole("{t/many/f100500.csv,t/*/f1007*5.csv}", FolderChoice.ALL);
    for (int i = 0; i < 40; i++) {
      for (String folder : List.of("t/n", "t/n/bucket-1")) {
        store(folder + "/0" + i + "x.csv", folder + "/z" + i + "x.csv");
      }
    }
    store("t/n/_started_7", "t/n/a-tid-7-0.csv", "t/n/b.csv._COPYING_", "t/n/_temp.csv");
    store.put("t/n/_committed_6", "{\"added\":[],\"removed\":[\"z20x.csv\"]}".getBytes(UTF_8));
    assertAsIfListedWhole("t", FolderChoice.ALL);
    store.delete(List.of("t/n/_started_7", "t/n/a-tid-7-0.csv", "t/n/_committed_6"));
    Map<String, String> refusals =
        Map.of(
            "t/many/f120500.csv.gz",
            "seem to hold the same rows",
            "t/n/bucket-1/_2027.csv",
            "may hold rows",
            "t/n/bucket-1/data-" + new UUID(1, 1) + "-0.csv",
            "a Paimon table");
    for (Map.Entry<String, String> refusal : refusals.entrySet()) {
      store(refusal.getKey());
      assertThat(outcome(() -> survey("t", FolderChoice.ALL), FolderChoice.ALL))
          .contains(refusal.getValue());
      store.delete(List.of(refusal.getKey()));
    }
  }

  @Test
  void aPutDuringTheListingIsSeenWhole() throws IOException {
    fill("t", MANY);
    AtomicBoolean hasPut = new AtomicBoolean();
    List<InputFile> found =
        new StoreCatalog(store, 1)
            .inOneState(
                catalog -> {
                  List<InputFile> table = catalog.survey("t", HiddenFiles.AUTO, FolderChoice.ALL);
                  if (!hasPut.getAndSet(true)) {
                    for (String name : List.of("a", "f101000x", "f120500", "f130500x", "z")) {
                      Files.writeString(scratch.resolve(name + ".csv"), name);
                    }
                    Uploads.put(store, scratch, "t");
                  }
                  return table;
                });
    assertThat(InputFile.count(found)).isEqualTo(MANY + 4);
    assertThat(named(found))
        .isEqualTo(store.list("t/").stream().map(TableListing::fileOf).toList());
  }

  @Test
  void aCopyThatIsPutDuringTheListingIsSeenBesideTheLastFileOfARun() throws IOException {
    fill("t", MANY);
    AtomicBoolean hasPut = new AtomicBoolean();
    List<InputFile> found =
        new StoreCatalog(store, 1)
            .inOneState(
                catalog -> {
                  List<InputFile> table = catalog.survey("t", HiddenFiles.AUTO, FolderChoice.ALL);
                  if (!hasPut.getAndSet(true)) {
                    List<InputFile> run =
                        named(table.stream().filter(file -> file.run() != null).limit(1).toList());
                    Files.writeString(
                        scratch.resolve(run.getLast().key().substring(2) + ".gz"), "x");
                    Uploads.put(store, scratch, "t");
                  }
                  return table;
                });
    assertThat(outcome(() -> found, FolderChoice.ALL)).contains("seem to hold the same rows");
  }

  @Test
  void aListingThatOutlastsTheJournalOfPutsDoesNotCount() throws IOException {
    PutJournal journal = new PutJournal(store);
    PutJournal.View now = journal.view();
    var old = new PutJournal.View(Set.of(), Map.of(), now.takenAt().minus(Duration.ofMinutes(31)));
    assertThatThrownBy(() -> journal.atWork(old, now)).hasMessageContaining("over 30 minutes");
  }

  @Test
  void aRetrySeesAChangeInARunButNotWhereRunsAreCut() throws IOException {
    fill("t/day=2", MANY);
    String first = hashes();
    fill("t/day=1", 77);
    assertThat(hashes()).isEqualTo(first).contains("#" + MANY + ",");
    store.put("t/day=2/f120500.csv", new byte[] {1});
    assertThat(hashes().split(" ", -1)).doesNotContain(first.split(" ", -1));
  }

  private String hashes() throws IOException {
    StoreCatalog catalog = new StoreCatalog(store, 1);
    var _ = catalog.survey("t", HiddenFiles.AUTO, new Only("day", Set.of("2")));
    return catalog.inputHash() + " " + catalog.inputListing().text();
  }

  private void publish(String path) throws IOException {
    store("_mayfly/jobs/j/part");
    var file = new Manifest.DataFile("_mayfly/jobs/j/part", 1, 1, 0);
    new Manifests(store)
        .write(new Manifest(1, path, 1, "j", "a", 0, "csv", List.of(), List.of(file)));
  }
}
