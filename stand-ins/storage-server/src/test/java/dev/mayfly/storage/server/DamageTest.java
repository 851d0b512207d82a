package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the bundled store and its client make of a disk that changes bytes. */
class DamageTest {
  @TempDir Path folder;
  private StorageServer server;
  private RemoteStore store;

  @BeforeEach
  void start() throws IOException {
    server = Fixtures.server(folder, "{}");
    store = Stores.open(Fixtures.settings(server.uri()), Fixtures.BRIEF);
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    server.close();
  }

  @Test
  void aFileThatRottedOnTheDiskIsAnError() throws IOException {
    String etag = Fixtures.putAsAFile(store, "k", new byte[1000]);
    try (var file = new RandomAccessFile(fileOf("k").toFile(), "rw")) {
      file.write(1);
    }
    assertThatThrownBy(() -> read(500, 1, etag)).hasMessageContaining("k is damaged");
  }

  /** The store keeps no checksums of its own under this name, as for a file of 0.5.0's. */
  @Test
  void rotThatTheStoreCannotSeeIsFoundByTheClient() throws IOException {
    String key = "_mayfly/k";
    String etag = Fixtures.putAsAFile(store, key, new byte[1000]);
    try (var file = new RandomAccessFile(fileOf(key).toFile(), "rw")) {
      file.write(1);
    }
    try (InputStream in = store.read(key, 500, 10, etag)) {
      assertThatThrownBy(in::read).hasMessageContainingAll("k is damaged", "fail their checksum");
    }
  }

  /** It has no checksums of a put's. The later places are met when the reply is under way. */
  @ParameterizedTest
  @ValueSource(ints = {0, 65_536, 1_048_576, 3_000_000, 4_999_999})
  void rotInAnotherToolsFileIsAnError(int place) throws IOException {
    String etag = store.put("k", new byte[5_000_000]);
    try (var file = new RandomAccessFile(fileOf("k").toFile(), "rw")) {
      file.seek(place);
      file.write(1);
    }

    assertThatThrownBy(() -> read(0, 5_000_000, etag))
        .hasMessageContainingAll("k is damaged", "offset " + (place - place % 65_536));
    assertThatThrownBy(() -> read(place, 1, etag)).hasMessageContaining("k is damaged");
    assertThat(read(2_000_000, 10, etag)).isEqualTo(new byte[10]);
  }

  private byte[] read(int offset, int length, String etag) throws IOException {
    try (InputStream in = store.read("k", offset, length, etag)) {
      return in.readAllBytes();
    }
  }

  @Test
  void anObjectWhoseFileIsCutShortIsLostAndNoOutage() throws IOException {
    store.put("k", new byte[1000]);
    try (var file = new RandomAccessFile(fileOf("k").toFile(), "rw")) {
      file.setLength(500);
    }

    assertThatThrownBy(() -> store.read("k", 0, 1000, null))
        .isInstanceOf(ObjectChangedException.class)
        .hasMessageContaining("is damaged");
    assertThatThrownBy(() -> store.head("k")).isInstanceOf(ObjectChangedException.class);
    assertThat(store.checksumOnDisk("k", 1000)).hasValue(ObjectStore.UNREADABLE);
    store.delete(List.of("k"));
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void aFileThatHasLeftTheDiskIsNotListed() throws IOException {
    store.put("a", new byte[1]);
    store.put("marker", new byte[1]);
    Files.delete(fileOf("marker"));

    assertThat(Fixtures.keys(store, "")).containsExactly("a");
  }

  @Test
  void aFolderThatWentBackIsNeitherListedNorChanged(@TempDir Path backup) throws IOException {
    store.put("a", new byte[1]);
    copy(folder, backup);
    store.delete(List.of("a"));
    copy(backup, folder);

    assertThatThrownBy(() -> store.list("")).hasMessageContaining("restart");
    assertThatThrownBy(() -> store.put("marker", new byte[0])).hasMessageContaining("restart");
    stop();
    start();
    assertThat(Fixtures.keys(store, "")).containsExactly("a");
  }

  private Path fileOf(String key) {
    String name = SigV4.sha256Hex(key.getBytes(UTF_8));
    return folder.resolve("buckets/bucket/objects").resolve(name.substring(0, 1)).resolve(name);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path file : tree.filter(Files::isRegularFile).toList()) {
        Path target = to.resolve(from.relativize(file));
        Files.createDirectories(target.getParent());
        Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
