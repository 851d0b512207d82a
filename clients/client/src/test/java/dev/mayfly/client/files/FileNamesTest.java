package dev.mayfly.client.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.MemoryStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A put refuses a name under which its file would not be found again. */
class FileNamesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "M%FCller.csv, is not UTF-8",
    "M%F6ller/a.csv, is not UTF-8",
    "a__XLDIR__/x.csv, __XLDIR__",
    "a__XLDIR__, __XLDIR__",
    "manifest-1799155800-export.json, manifest"
  })
  void nothingIsStored(String bytes, String reason) throws IOException {
    Path file = Path.of(URI.create(folder.toUri() + bytes));
    Files.createDirectories(file.getParent());
    Files.writeString(file, "n");
    Files.writeString(folder.resolve("plain.csv"), "n");
    MemoryStore store = new MemoryStore();

    assertThatThrownBy(() -> Uploads.put(store, folder, "t")).hasMessageContaining(reason);
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void thePathOfARemovedOutputCanHoldAFile() throws IOException {
    Path file = Files.writeString(folder.resolve("b.csv"), "n");
    MemoryStore store = new MemoryStore();
    store.put(ManifestKey.tombstone("data/b.csv", 2, "job").toString(), new byte[0]);

    assertThat(Uploads.put(store, file, "data")).hasSize(1);
    assertThat(new StoreCatalog(store, 1).resolve("data/b.csv")).hasSize(1);
  }

  /** On MinIO the file would hide what is left, and no rm could delete it. */
  @Test
  void aRemovalMustBeFinishedFirst() throws IOException {
    Path file = Files.writeString(folder.resolve("b.csv"), "n");
    MemoryStore store = new MemoryStore();
    store.put(new ManifestKey("data/b.csv", 1, "old").toString(), new byte[0]);
    store.put(ManifestKey.tombstone("data/b.csv", 2, "job").toString(), new byte[0]);

    assertThatThrownBy(() -> Uploads.put(store, file, "data")).hasMessageContaining("old.json");
  }
}
