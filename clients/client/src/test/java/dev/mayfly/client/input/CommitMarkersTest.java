package dev.mayfly.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitMarkersTest {
  private final MemoryStore store = new MemoryStore();

  /** Write 1 was vacuumed, 2 was overwritten by 4, 3 failed, and a task of 4 ran twice. */
  @BeforeEach
  void writeFolder() throws IOException {
    for (String name : List.of("1-a", "2-a", "3-a", "4-a", "4-b")) {
      put("part-0-tid-" + name + ".parquet", "rows");
    }
    put("part-by-hand.parquet", "rows");
    for (String marker : List.of("_started_2", "_started_3", "_SUCCESS", "_committed_vacuum9")) {
      put(marker, "");
    }
    put("_committed_2", "{\"added\":[\"part-0-tid-2-a.parquet\"],\"removed\":[]}");
    put(
        "_committed_4",
        "{\"added\":[\"part-0-tid-4-b.parquet\"],\"removed\":[\"part-0-tid-2-a.parquet\"]}");
  }

  private void put(String name, String text) throws IOException {
    store.put("t/d=1/" + name, text.getBytes(UTF_8));
  }

  private List<String> resolve(String location) throws IOException {
    return new StoreCatalog(store, 1).resolve(location).stream().map(InputFile::key).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "t/d=1/", "t/*/*.parquet", "t/d=1/part-*"})
  void onlyCommittedFilesAreData(String location) throws IOException {
    assertThat(resolve(location))
        .containsExactly(
            "t/d=1/part-0-tid-1-a.parquet",
            "t/d=1/part-0-tid-4-b.parquet",
            "t/d=1/part-by-hand.parquet");
  }

  @Test
  void nothingAboveAFolderIsListedForItsMarkers() throws IOException {
    ObjectStore limited =
        new ForwardingStore(store) {
          @Override
          public List<ObjectInfo> list(String prefix) throws IOException {
            assertThat(prefix).isNotEqualTo("t/_");
            return super.list(prefix);
          }
        };
    assertThat(new StoreCatalog(limited, 1).resolve("t/d=1")).hasSize(3);
  }

  @Test
  void aFileThatIsNamedInFullIsRead() throws IOException {
    assertThat(resolve("t/d=1/part-0-tid-3-a.parquet")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"added\":[\"part", "{}"})
  void aDamagedMarkerIsRefused(String text) throws IOException {
    put("_committed_3", text);
    assertThatThrownBy(() -> resolve("t")).hasMessageContaining("t/d=1/_committed_3");
  }
}
