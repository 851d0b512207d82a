package dev.mayfly.client.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.files.Uploads;
import dev.mayfly.storage.LostUploadException;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class UnseenUploadsTest {
  private final MemoryStore memory = new MemoryStore();
  private final AtomicInteger uploads = new AtomicInteger();
  private boolean losesParts;

  @Test
  void anUploadThatStorageLostIsSentAgain() throws IOException {
    replaceLosing(2);
    assertThat(uploads).hasValue(3);
    assertThat(memory.get("a")).containsExactly(1, 2);
  }

  @Test
  void anUploadThatIsLostBeforeItsLastPartIsSentAgain() throws IOException {
    losesParts = true;
    replaceLosing(2);
    assertThat(uploads).hasValue(3);
    assertThat(memory.get("a")).containsExactly(1, 2);
  }

  @Test
  void aStoreThatLosesEveryUploadIsGivenUp() {
    assertThatThrownBy(() -> replaceLosing(100)).hasMessageContaining("lost a part");
  }

  @Test
  void aFileThatHasChangedIsNotSentInPlaceOfALostUpload() throws IOException {
    try (var replacement = new UnseenUploads(losing(1))) {
      replacement.stage("a", () -> new ByteArrayInputStream(new byte[] {uploads.byteValue()}));
      assertThatThrownBy(() -> replacement.commit(new UnseenUploads.Guard() {}))
          .hasMessageContaining("has changed");
    }
    assertThat(memory.list("")).isEmpty();
  }

  @Test
  @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aPipesBytesAreSentAgain(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var writer = new FutureTask<>(() -> Files.write(pipe, new byte[] {1, 2}));
    Thread.ofPlatform().daemon().start(writer);

    assertThat(Uploads.put(losing(1), pipe, "t"))
        .containsExactly(new Uploads.Uploaded("t/pipe", 2));
    assertThat(uploads).hasValue(2);
    assertThat(memory.get("t/pipe")).containsExactly(1, 2);
  }

  @Test
  @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anInterruptEndsAPutFromAPipeThatHasStalled(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var put = new FutureTask<>(() -> Uploads.put(memory, pipe, "t"));
    Thread putting = Thread.ofPlatform().daemon().start(put);

    try (OutputStream writer = Files.newOutputStream(pipe)) {
      // More than a pipe holds, so the put is reading when this returns.
      writer.write(new byte[1 << 20]);
      Thread.sleep(200);
      putting.interrupt();
      assertThatThrownBy(put::get).hasCauseInstanceOf(InterruptedIOException.class);
    }
    assertThat(memory.list("")).isEmpty();
  }

  private void replaceLosing(int lost) throws IOException {
    try (var replacement = new UnseenUploads(losing(lost))) {
      replacement.stage("a", () -> new ByteArrayInputStream(new byte[] {1, 2}));
      replacement.commit(new UnseenUploads.Guard() {});
    }
  }

  private ObjectStore losing(int lost) {
    InvocationHandler loses =
        (_, method, arguments) ->
            method.getName().equals("upload") && uploads.incrementAndGet() <= lost
                ? new LostUpload()
                : method.invoke(memory, arguments);
    Class<?>[] types = {ObjectStore.class};
    return (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, loses);
  }

  private final class LostUpload extends ObjectStore.Upload {
    @Override
    public void write(int b) {}

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (losesParts) {
        throw new LostUploadException("a", new IOException("SlowDownWrite"));
      }
    }

    @Override
    public String commit() throws IOException {
      throw new LostUploadException("a", new IOException("InvalidPart"));
    }
  }
}
