package dev.mayfly.scheduler.server.chores;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredOutputsTest {
  private final MemoryStore store = new MemoryStore();
  private final StoredOutputs outputs = new StoredOutputs(store, Set.of("team", "org/open"));

  @BeforeEach
  void fill() throws IOException {
    for (String path :
        "bill/2027/day=1 bill/2027/day=1/in team/ana/x mixed/a demo/out/a gone/a".split(" ", -1)) {
      publish(path, path.endsWith("/in") ? "bo" : "ana");
    }
    publish("mixed/b", "bo");
    for (String key : List.of("bill/_SUCCESS", "demo/z/a.csv", "marked/_SUCCESS", "sales/a.csv")) {
      store.put(key, new byte[1]);
    }
    store.put(ManifestKey.tombstone("gone/a", 2, "rm").toString(), new byte[1]);
  }

  private void publish(String path, String owner) throws IOException {
    new Manifests(store)
        .write(new Manifest(1, path, 1, "job", owner, 1, "csv", List.of(), List.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "bill/sample, bill/, ana",
    "bill/2027/day=2, bill/2027/, ana",
    "bill/far/down/sample, bill/, ana",
    "bill/2027/day=1/extra, bill/2027/day=1/, ana",
    "mixed/c, mixed/, bo",
    "team/bo/x, team/,",
    "team/ana/y, team/ana/, ana",
    "demo/out/b, demo/out/, ana",
    "demo/other, demo/,",
    "gone/a, '',",
    "gone/b, '',",
    "marked, '',",
    "naïve path/1.0, '',"
  })
  void theNearestFolderThatHoldsAnythingDecides(String path, String folder, String owner)
      throws IOException {
    PublishedVersion seen = outputs.look(path, "bo", false);

    assertThat(seen.getObstacle()).isEmpty();
    assertThat(seen.getFolder()).isEqualTo(folder);
    assertThat(seen.hasFolderOwner() ? seen.getFolderOwner() : null).isEqualTo(owner);
    assertThat(store.list("_mayfly/")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "bill, false, bill/2027/day=1",
    "demo/z, false, demo/z/a.csv",
    "sales/a.csv, false, is a file",
    "sales/a.csv/out, false, is a file",
    "org, false, shared",
    "bill/2027/day=1, true, --recursive"
  })
  void whatWouldChangeAnotherTableIsAnObstacle(String path, boolean removes, String words)
      throws IOException {
    assertThat(outputs.look(path, "ana", removes).getObstacle()).contains(words);
  }

  @Test
  void theFolderOfPrintedResultsBelongsToTheAnalystThatItNames() throws IOException {
    for (String path : List.of("_printed-ana", "_printed-ana/x", "_printed-ana/x/y")) {
      assertThat(outputs.look(path, "bo", false).getFolderOwner()).isEqualTo("ana");
    }
    publish("_printed-ana/taken", "bo");
    assertThat(outputs.look("_printed-ana/x", "ana", false).getFolderOwner()).isEqualTo("ana");
  }

  @Test
  void aNameOfOver255BytesIsRefusedUnlessItIsAlreadyStored() throws IOException {
    String path = "日".repeat(86);
    assertThat(outputs.look(path, "ana", false).getObstacle()).contains("255 bytes");

    publish(path, "ana");
    assertThat(outputs.look(path, "ana", false).getObstacle()).isEmpty();
  }

  @Test
  void aNameThatMinioWouldNeverListIsRefused() throws IOException {
    assertThat(outputs.look("a__XLDIR__/b", "ana", false).getObstacle()).contains("never lists");
  }

  @Test
  void onlyAFolderOfFilesIsMarkedAsOne() throws IOException {
    for (String path : List.of("bill/x", "team/x", "gone/x", "top", "sales/other/x")) {
      assertThat(outputs.lookToWrite(path, "ana", false, true).getObstacle()).isEmpty();
    }

    assertThat(store.list("_mayfly/"))
        .map(ObjectInfo::key)
        .containsExactly("_mayfly/file-folders/sales/_mark");
  }

  @Test
  void aStrayFileDoesNotMakeAFolderOfOutputsOneOfFiles() throws IOException {
    store.put("team/notes.csv", new byte[1]);

    assertThat(outputs.lookToWrite("team/x", "ana", false, true).getObstacle()).isEmpty();

    assertThat(store.list("_mayfly/")).isEmpty();
  }

  @Test
  void norDoStrayFilesThatFillTheFirstPage() throws IOException {
    store.put("team/a.csv", new byte[1]);
    var paged =
        new ForwardingStore(store) {
          @Override
          public List<ObjectInfo> listSome(String prefix) throws IOException {
            return list(prefix).stream().limit(1).toList();
          }
        };

    assertThat(
            new StoredOutputs(paged, Set.of())
                .lookToWrite("team/x", "ana", false, true)
                .getObstacle())
        .isEmpty();

    assertThat(store.list("_mayfly/")).isEmpty();
  }
}
