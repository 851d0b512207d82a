package dev.mayfly.client.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.files.Uploads;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command dies with a node of MinIO in the middle of a delete, and is repeated without it. */
class CutOffChangeTest {
  private static final String JOURNAL = KeyList.FOLDER + "changing/";

  private final Nodes store = new Nodes();

  @TempDir Path scratch;

  @Test
  void aFileThatAReplaceWasDeletingStaysAway() throws IOException {
    replaceWith("old.csv");
    store.cutOff = "t/old.csv"::equals;
    assertThatThrownBy(() -> replaceWith("new.csv")).hasMessage(Nodes.DEATH);

    replaceWith("new.csv");
    store.bringTheNodeBack();
    assertThat(keys("t/")).containsExactly("t/new.csv");
  }

  @Test
  void anEntryThatWasBeingForgottenDoesNotComeBackWithoutItsEnd() throws IOException {
    store.put(JOURNAL + "done", new byte[0]);
    store.put(JOURNAL + "done.1000", new byte[0]);
    store.cutOff = (JOURNAL + "done")::equals;
    assertThatThrownBy(() -> replaceWith("a.csv")).hasMessage(Nodes.DEATH);

    replaceWith("a.csv");
    store.bringTheNodeBack();
    assertThat(keys(JOURNAL + "done")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"out/", "_mayfly/jobs/"})
  void aVersionThatAPruneWasDeletingStaysAway(String deleting) throws IOException {
    Manifests manifests = new Manifests(store);
    String file = Layout.jobFolder("job") + "1-w/0.csv";
    store.put(file, new byte[1]);
    var files = List.of(new Manifest.DataFile(file, 1, 1, 0));
    manifests.write(new Manifest(1, "out", 1, "job", "ana", 0, "csv", List.of(), files));
    store.cutOff = key -> key.startsWith(deleting);
    assertThatThrownBy(() -> manifests.pruneBelow("out", 2)).hasMessage(Nodes.DEATH);

    assertThat(manifests.pruneBelow("out", 2)).hasSize(1);
    store.bringTheNodeBack();
    assertThat(keys("")).isEmpty();
  }

  private void replaceWith(String name) throws IOException {
    Path folder = Files.createTempDirectory(scratch, "local");
    Files.writeString(folder.resolve(name), name);
    Uploads.put(store, folder, "t", Uploads.Others.DELETE);
  }

  private List<String> keys(String prefix) throws IOException {
    return store.list(prefix).stream().map(ObjectInfo::key).toList();
  }

  /** Treats a half-deleted object as {@code MinioNodesTest} shows that MinIO does. */
  private static final class Nodes extends ForwardingStore {
    static final String DEATH = "the node has died";

    private final Map<String, byte[]> halfDeleted = new ConcurrentHashMap<>();
    Predicate<String> cutOff = _ -> false;

    Nodes() {
      super(new MemoryStore());
    }

    @Override
    public void delete(List<String> keys) throws IOException {
      for (String key : keys) {
        if (cutOff.test(key)) {
          cutOff = _ -> false;
          halfDeleted.put(key, behind.get(key));
          behind.delete(List.of(key));
          throw new IOException(DEATH);
        }
      }
      behind.delete(keys);
    }

    @Override
    public boolean deleteCleanly(List<String> keys, Gate gate) throws IOException {
      gate.pass();
      delete(keys);
      return true;
    }

    @Override
    public boolean deleteAgain(List<String> keys, Gate gate) throws IOException {
      keys.forEach(halfDeleted::remove);
      return deleteCleanly(keys, gate);
    }

    void bringTheNodeBack() throws IOException {
      for (Map.Entry<String, byte[]> object : halfDeleted.entrySet()) {
        behind.put(object.getKey(), object.getValue());
      }
    }
  }
}
