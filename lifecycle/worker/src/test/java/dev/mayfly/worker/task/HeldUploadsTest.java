package dev.mayfly.worker.task;

import static dev.mayfly.worker.lease.Saved.Sequel.FINISHES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.worker.Scripted;
import dev.mayfly.worker.training.Grants;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A warm sandbox whose store has not answered the writes of an attempt that has ended. */
class HeldUploadsTest {
  private final MemoryStore memory = new MemoryStore();
  private final Grants grants = new Grants(memory, "job");
  private final Map<String, Thread> uploaders = new ConcurrentHashMap<>();
  private final Semaphore held = new Semaphore(0);
  private final CountDownLatch answer = new CountDownLatch(1);

  @Test
  void theNextAttemptDoesNotQueueBehindThem(@TempDir Path scratch) throws Exception {
    ClassLoader loader = getClass().getClassLoader();
    ObjectStore store =
        (ObjectStore)
            Proxy.newProxyInstance(
                loader,
                new Class<?>[] {ObjectStore.class},
                (_, method, args) -> call(method, args));
    try (Sandbox sandbox = new Sandbox(store, loader, scratch, 100 << 20)) {
      int threads = ((ThreadPoolExecutor) sandbox.transfers()).getMaximumPoolSize();
      try (TaskAttempt _ = write(sandbox, threads, "held")) {
        held.acquire(threads);
      }
      Set<Thread> busy = Set.copyOf(uploaders.values());
      assertThat(busy).hasSize(threads);

      try (TaskAttempt next = write(sandbox, 1, "csv")) {
        // With this, a queued upload ends too. Its thread tells that it waited, and no clock has
        // to.
        answer.countDown();
        String key = next.save(FINISHES).get().checkpoint().getSegments(0).getKey();
        assertThat(uploaders.get(key)).isNotNull().isNotIn(busy);
      }
    }
  }

  /** Returns an attempt that has handed over some segments for upload. */
  private TaskAttempt write(Sandbox sandbox, int segments, String extension) throws Exception {
    Scripted writes =
        Scripted.once(
            task -> {
              for (int i = 0; i < segments; i++) {
                task.createSegment(extension).finish(0);
              }
            });
    TaskAttempt attempt =
        new TaskAttempt(sandbox, grants.of(writes, 0, 1).build(), "w", WriteTurns.AT_ONCE);
    attempt.restore();
    assertThat(attempt.step()).isFalse();
    return attempt;
  }

  private @Nullable Object call(Method method, Object[] arguments) throws Exception {
    if (method.getName().equals("put") && arguments[0] instanceof String key) {
      uploaders.put(key, Thread.currentThread());
      if (key.endsWith(".held")) {
        held.release();
        answer.await();
      }
    }
    return method.invoke(memory, arguments);
  }
}
