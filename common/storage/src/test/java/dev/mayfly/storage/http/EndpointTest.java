package dev.mayfly.storage.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Which endpoint gets a request when each has just failed one. */
class EndpointTest {
  /** Less in all than a node is avoided for after a stall. */
  private static final RetryLimits PATIENCE =
      new RetryLimits(Duration.ofMillis(300), Duration.ofSeconds(20));

  private final AtomicInteger writes = new AtomicInteger();

  @Test
  void oneAtWhichARequestStalledComesBeforeOneThatRefuses() throws IOException {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer live = HttpServer.create(anyPort, 0);
    live.createContext("/", this::answerAllButTheFirst);
    live.start();
    try (var dead = new Socket()) {
      dead.bind(anyPort);
      List<URI> nodes = List.of(uri(live.getAddress().getPort()), uri(dead.getLocalPort()));
      var settings = new StorageSettings(nodes, "bucket", new Credentials("a", "s"));
      try (var store = Stores.open(settings.withKind(StoreKind.S3), PATIENCE)) {
        store.put("k", new byte[1]);
      }
    } finally {
      live.stop(0);
    }

    assertThat(writes).hasValueGreaterThan(1);
  }

  @Test
  void oneThatIsSilentComesLast() {
    Endpoint silent = new Endpoint(uri(1));
    Endpoint refusing = new Endpoint(uri(2));
    silent.died();
    for (int tries = 0; tries < 4; tries++) {
      refusing.failed(false);
    }

    assertThat(silent.rank()).isGreaterThan(refusing.rank());
  }

  private void answerAllButTheFirst(HttpExchange exchange) throws IOException {
    if (writes.incrementAndGet() > 1) {
      try (exchange) {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(200, -1);
      }
    }
  }

  private static URI uri(int port) {
    return URI.create("http://127.0.0.1:" + port);
  }
}
