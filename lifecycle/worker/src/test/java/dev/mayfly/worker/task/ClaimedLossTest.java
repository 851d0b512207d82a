package dev.mayfly.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Failure.Cause;
import dev.mayfly.proto.Grant;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.worker.Scripted;
import dev.mayfly.worker.training.Grants;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task says that what it read fails its check, and the worker finds out whose fault that is. */
class ClaimedLossTest {
  private static final String KEY = "segment";
  private static final int SIZE = 200_000;

  private final MemoryStore store = new MemoryStore();
  private final byte[] written = new byte[SIZE];
  private Sandbox sandbox;

  @BeforeEach
  void open(@TempDir Path scratch) throws Throwable {
    sandbox = new Sandbox(store, getClass().getClassLoader(), scratch, 100 << 20);
    new Random(1).nextBytes(written);
    store.put(KEY, written);
  }

  @AfterEach
  void close() {
    sandbox.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "60000, 100000", "0, 200000"})
  void aComplaintAboutSoundBytesIsTheTasksOwnFault(long offset, long length) throws Throwable {
    Failure failure = explained(offset, length, () -> {});

    assertThat(failure.getCause()).isEqualTo(Cause.JOB_CODE);
    assertThat(failure.getLostKey()).isEmpty();
    assertThat(failure.getStackTrace()).contains("fails its check");
  }

  @Test
  void damageAtRestIsALoss() throws Throwable {
    store.put(KEY, damaged());
    assertLost(explained(1, 100, () -> {}));
  }

  @Test
  void damageOnTheWayIsALossThoughTheObjectIsSound() throws Throwable {
    store.put(KEY, damaged());
    assertLost(explained(1, 100, () -> store.put(KEY, written)));
  }

  @Test
  void anObjectThatWasMissingIsALossThoughItIsBack() throws Throwable {
    store.delete(List.of(KEY));
    assertLost(explained(1, 100, () -> store.put(KEY, written)));
  }

  @Test
  void aLossThatALifeIsTooShortToCheckIsBelieved() throws Throwable {
    assertLost(explained(1, 100, () -> sandbox.setLifetime(Duration.ZERO)));
  }

  private byte[] damaged() {
    byte[] bytes = written.clone();
    bytes[50]++;
    return bytes;
  }

  private static void assertLost(Failure failure) {
    assertThat(failure.getCause()).isEqualTo(Cause.LOST_OBJECT);
    assertThat(failure.getLostKey()).isEqualTo(KEY);
  }

  private Failure explained(long offset, long length, Executable afterTheRead) throws Throwable {
    CRC32C crc = new CRC32C();
    crc.update(written);
    int sum = (int) crc.getValue();
    Scripted complains =
        Scripted.once(
            task -> {
              try (InputStream in =
                  task.read(new StoredObject(KEY, SIZE, sum, 0), offset, length)) {
                in.readAllBytes();
                throw new LostObjectException(KEY, "fails its check");
              }
            });
    Grant grant = new Grants(store, "job").of(complains, 0, 1).build();
    try (TaskAttempt attempt = new TaskAttempt(sandbox, grant, "w", WriteTurns.AT_ONCE)) {
      attempt.restore();
      Throwable thrown = catchThrowable(attempt::step);
      afterTheRead.execute();
      return attempt.explain(thrown);
    }
  }
}
