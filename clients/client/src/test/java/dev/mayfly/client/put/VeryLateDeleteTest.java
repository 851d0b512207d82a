package dev.mayfly.client.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.files.Uploads;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VeryLateDeleteTest {
  private static final String DOUBTS = "_mayfly/puts/deleting/";

  private final MemoryStore store = new MemoryStore();

  @TempDir Path scratch;

  @Test
  void aDeleteThatOutlastsItsWaitRemovesNoLaterFile() throws IOException {
    List<String> held = new ArrayList<>();
    ObjectStore keepingFirstTry =
        new ForwardingStore(store) {
          @Override
          public boolean deleteCleanly(List<String> keys, Gate gate) throws IOException {
            held.addAll(keys);
            var _ = super.deleteCleanly(keys, gate);
            return false;
          }
        };
    putOnly("a.csv", store);
    putOnly("b.csv", keepingFirstTry);
    String doubt = store.list(DOUBTS).getFirst().key();
    store.put(DOUBTS + "1000-long-ago", store.get(doubt));
    store.delete(List.of(doubt));
    putOnly("a.csv", store);

    store.delete(held);
    KnownBug.shows(
        "k15-very-late-delete",
        "the later put's file",
        () -> assertThat(store.head("t/a.csv")).as("the later put's file").isPresent());
  }

  @Test
  void onMinioNothingIsPutUnderTheNameOfAnUnansweredDelete() throws IOException {
    ObjectStore minio =
        new ForwardingStore(store) {
          @Override
          public boolean hidesFolders() {
            return true;
          }

          @Override
          public boolean deleteCleanly(List<String> keys, Gate gate) throws IOException {
            var _ = super.deleteCleanly(keys, gate);
            return false;
          }
        };
    putOnly("a", minio);
    putOnly("b", minio);

    Deletions.requireNoneUnderWay(minio, Set.of("t/a.csv", "t/ab/x"));
    assertThatThrownBy(() -> Deletions.requireNoneUnderWay(minio, Set.of("t/a.csv", "t/a/x")))
        .hasMessageContaining("an earlier put deleted t/a,");
  }

  private void putOnly(String name, ObjectStore bucket) throws IOException {
    Path folder = Files.createTempDirectory(scratch, "local");
    Files.writeString(folder.resolve(name), name);
    Uploads.put(bucket, folder, "t", Uploads.Others.DELETE);
  }
}
