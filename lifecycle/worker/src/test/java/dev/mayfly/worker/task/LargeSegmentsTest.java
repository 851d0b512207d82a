package dev.mayfly.worker.task;

import static dev.mayfly.worker.lease.Saved.Sequel.FINISHES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.worker.Scripted;
import dev.mayfly.worker.training.Grants;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeSegmentsTest {
  /** A tenth of it may wait to be uploaded. */
  private static final long HEAP = 500 << 20;

  private final AtomicInteger parts = new AtomicInteger();
  private final ObjectStore store =
      new ForwardingStore(new MemoryStore()) {
        @Override
        public Upload upload(String key) throws IOException {
          return counting(behind.upload(key));
        }
      };

  private ObjectStore.Upload counting(ObjectStore.Upload upload) {
    return new ObjectStore.Upload() {
      @Override
      public void write(int value) {
        throw new UnsupportedOperationException("it must be given whole parts");
      }

      @Override
      public void writePart(byte[] part) throws IOException {
        parts.incrementAndGet();
        upload.write(part);
      }

      @Override
      public String commit() throws IOException {
        return upload.commit();
      }
    };
  }

  private static byte[] bytesOf(int megabytes) {
    byte[] bytes = new byte[megabytes << 20];
    new SplittableRandom(megabytes).nextBytes(bytes);
    return bytes;
  }

  @ParameterizedTest(name = "{0} MB, expected to be {1}, go in {2} parts")
  @CsvSource({"45, 45, 0", "55, 55, 3", "55, 0, 4", "15, 55, 0", "55, 45, 2"})
  void aSegmentOfAKnownSizeTakesAsFewRequestsAsMemoryAllows(
      int megabytes, long expected, int wanted, @TempDir Path scratch) throws Exception {
    Scripted writes =
        Scripted.once(
            task -> {
              ObjectWriter out = task.createPassingSegment("rows");
              out.expect(expected << 20);
              out.write(bytesOf(megabytes));
              out.finish(0);
            });
    var grant = new Grants(store, "job").of(writes, 0, 1).setIntermediate(true).build();
    try (Sandbox sandbox = new Sandbox(store, getClass().getClassLoader(), scratch, HEAP);
        TaskAttempt attempt = new TaskAttempt(sandbox, grant, "w", WriteTurns.AT_ONCE)) {
      attempt.restore();
      assertThat(attempt.step()).isFalse();
      String key = attempt.save(FINISHES).get().checkpoint().getSegments(0).getKey();

      assertThat(parts).hasValue(wanted);
      assertThat(Arrays.mismatch(store.get(key), bytesOf(megabytes))).isEqualTo(-1);
    }
  }
}
