package dev.mayfly.worker.task;

import static dev.mayfly.worker.lease.Saved.Sequel.FINISHES;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.proto.Grant;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.worker.Scripted;
import dev.mayfly.worker.training.Grants;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The store takes each body whole and then refuses it, so bytes never stop leaving. */
@Timeout(80)
class RefusedWritesTest {
  private final Semaphore refusals = new Semaphore(0);
  private volatile boolean full = true;

  @Test
  void aLargeWriteThatIsSentAgainAndAgainWaitsForStorage(@TempDir Path scratch) throws Exception {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    HttpServer server = HttpServer.create(address, 0, "/", this::answer);
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    var settings = new StorageSettings(List.of(url), "bucket", new Credentials("a", "s", null));
    Scripted writes =
        Scripted.once(
            task -> {
              ObjectWriter out = task.createSegment("bin");
              out.write(new byte[4 << 20]);
              out.finish(1);
            });
    Grant grant = new Grants(new MemoryStore(), "job").of(writes, 0, 1).build();
    try (RemoteStore store = Stores.open(settings, RetryLimits.DEFAULT);
        Sandbox sandbox = new Sandbox(store, getClass().getClassLoader(), scratch, 100 << 20);
        TaskAttempt attempt = new TaskAttempt(sandbox, grant, "w", WriteTurns.AT_ONCE)) {
      attempt.restore();
      attempt.step();
      refusals.acquire(2);
      assertThat(attempt.stalledKey()).endsWith(".bin");

      // Had its bytes counted as work, the pauses between tries would never add up to a delay.
      long end = System.nanoTime() + Duration.ofSeconds(1).toNanos();
      Duration before = attempt.storageDelay();
      while (System.nanoTime() - end < 0) {
        refusals.acquire();
      }
      assertThat(attempt.storageDelay().minus(before)).isGreaterThan(Duration.ofMillis(500));

      full = false;
      attempt.save(FINISHES).get();
      assertThat(attempt.stalledKey()).isNull();
    } finally {
      server.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      exchange.getResponseHeaders().add("ETag", "\"1\"");
      exchange.sendResponseHeaders(full ? 503 : 200, -1);
      refusals.release();
    }
  }
}
