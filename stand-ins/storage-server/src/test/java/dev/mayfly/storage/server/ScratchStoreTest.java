package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.http.StorageDownException;
import dev.mayfly.storage.s3.ScratchBuckets;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first scratch bucket exists, and the second does not. */
class ScratchStoreTest {
  private static final Credentials KEYS = new Credentials("test", "secret");
  private static final String FOLDER = "_mayfly/jobs/job/7-worker/";

  @AutoClose private final StorageServer server;
  @AutoClose private final RemoteStore own;
  private final ObjectStore store;

  ScratchStoreTest(@TempDir Path folder) throws IOException {
    server = StorageServer.start(folder, KEYS);
    own =
        Stores.open(
            new StorageSettings(List.of(server.uri()), "bucket", KEYS).withKind(StoreKind.BUNDLED));
    own.ensureBuckets(1);
    store = new ScratchBuckets(own);
  }

  @ParameterizedTest
  @CsvSource({"1, bucket-scratch-1", "2, bucket"})
  void anObjectIsReadFromWhereverItCouldBeWritten(int number, String bucket) throws IOException {
    String small = FOLDER + 0 + ScratchBuckets.markOf(number) + ".rows";
    String large = FOLDER + 1 + ScratchBuckets.markOf(number) + ".rows";
    assertThatThrownBy(() -> store.read(small, 0, 1, null))
        .isInstanceOf(NoSuchObjectException.class);
    assertThat(store.head(small)).isEmpty();

    store.put(small, new byte[] {1, 2, 3});
    try (ObjectStore.Upload upload = store.upload(large)) {
      upload.write(new byte[] {1, 2, 3});
      upload.commit();
    }

    assertThat(own.bucket(bucket).list(FOLDER)).map(ObjectInfo::key).containsExactly(small, large);
    for (String key : List.of(small, large)) {
      try (InputStream in = store.read(key, 1, 2, null)) {
        assertThat(in.readAllBytes()).containsExactly(2, 3);
      }
      assertThat(store.head(key)).isPresent();
      assertThat(store.checksumOnDisk(key, 3).orElseThrow()).isNotEqualTo(ObjectStore.UNREADABLE);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "_mayfly/jobs/j/7-w/3-s12.rows, 12",
    "_mayfly/jobs/j/7-s1.w/3.rows, 0",
    "_mayfly/jobs/j/7-w/3-s1, 0",
    "_mayfly/jobs/j/7-w/3-s99999999999.rows, 0",
    "clicks/3-s1.csv, 0"
  })
  void onlyAnAttemptsObjectCanNameOne(String key, int number) {
    assertThat(ScratchBuckets.numberOf(key)).isEqualTo(number);
  }

  @Test
  void oneThatKeepsFailingIsDoneWithout() throws IOException {
    String before = FOLDER + 0 + ScratchBuckets.markOf(1) + ".rows";
    String after = FOLDER + 1 + ScratchBuckets.markOf(1) + ".rows";
    store.put(before, new byte[1]);
    AtomicInteger failures = new AtomicInteger();
    InvocationHandler failing =
        (_, _, _) -> {
          failures.incrementAndGet();
          throw new StorageDownException("503", new IOException());
        };
    Class<?>[] types = {ObjectStore.class};
    ObjectStore sick =
        new ForwardingStore(own) {
          @Override
          public ObjectStore scratch(int number) {
            return (ObjectStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), types, failing);
          }
        };
    ObjectStore without = new ScratchBuckets(sick, Duration.ZERO);

    without.put(after, new byte[1]);
    assertThat(without.head(after)).isPresent();
    assertThat(failures).hasValue(1);
    assertThatThrownBy(() -> without.read(before, 0, 1, null))
        .isInstanceOf(NoSuchObjectException.class);
    assertThat(failures).hasValue(2);
  }

  @Test
  void aLargePartIsOneRequest() throws IOException {
    byte[] part = new byte[ObjectStore.Upload.PART_BYTES + 1];
    long before = own.requests().writes();
    try (ObjectStore.Upload upload = store.upload("large")) {
      upload.writePart(part);
      upload.writePart(part);
      upload.commit();
    }
    assertThat(own.requests().writes() - before).isEqualTo(4);
    assertThat(store.head("large").orElseThrow().size()).isEqualTo(2L * part.length);
  }
}
