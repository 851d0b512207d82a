package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A scripted MinIO node that is healing, which its own health check does not say. */
class HealingNodeTest {
  private static final String DISKS =
      """
      {"Disks":[{"endpoint":"1","healing":true,"state":"ok","pool_index":0,"set_index":0},
      {"endpoint":"2","state":"offline","pool_index":0,"set_index":0},
      {"endpoint":"3","state":"ok","pool_index":0,"set_index":0},
      {"endpoint":"4","state":"ok","pool_index":0,"set_index":0}],
      "Backend":{"StandardSCData":[2],"TotalSets":[1],"DrivesPerSet":[4]}}
      """;

  private final AtomicInteger counts = new AtomicInteger();

  @Test
  void aCountThatWasDoubtedLetsNoListingPass() throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", this::answer);
    node.start();
    URI uri = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    var settings = Fixtures.settings(uri, uri).withKind(StoreKind.MINIO);
    try (var store = Stores.open(settings, Fixtures.BRIEF)) {
      Throwable refusal = catchThrowable(() -> store.listSome("sales/"));
      assertThat(counts.get()).isPositive();
      assertThat(refusal).hasMessageContaining("still healing");
    } finally {
      node.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      URI asked = exchange.getRequestURI();
      if (asked.getPath().startsWith("/minio/health/")) {
        exchange.sendResponseHeaders(asked.getQuery() == null ? 200 : 412, -1);
        return;
      }
      if (exchange.getRequestMethod().equals("POST")) {
        exchange.sendResponseHeaders(403, -1);
        return;
      }
      String body = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
      if (asked.getPath().endsWith("/storageinfo")) {
        counts.incrementAndGet();
        body = DISKS;
      }
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(200, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
