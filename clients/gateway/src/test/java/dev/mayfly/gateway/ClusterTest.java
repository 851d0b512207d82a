package dev.mayfly.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClusterTest {
  private static final byte[] PAGE =
      """
      <ListBucketResult><IsTruncated>false</IsTruncated>
      <Contents><Key>t/a</Key><Size>1</Size></Contents></ListBucketResult>\
      """
          .getBytes(UTF_8);

  private final CompletableFuture<HttpExchange> first = new CompletableFuture<>();

  @Test
  void aLatePageIsAskedForAgainWhileTheFirstRequestStaysOpen() throws IOException {
    var store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext("/", this::answerOnlyTheFirst);
    store.start();
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + store.getAddress().getPort()));
    var storage = new StorageSettings(urls, "b", new Credentials("a", "s")).withKind(StoreKind.S3);
    Map<String, String> environment = new HashMap<>(storage.toEnvironment());
    environment.put(SignedIn.GATEWAY_VARIABLE, "secret");
    try (MayflyClient client = Cluster.connect(urls, environment).own()) {
      assertThat(client.store().list("t/")).extracting(ObjectInfo::key).containsExactly("t/a");
    } finally {
      store.stop(0);
    }
  }

  private void answerOnlyTheFirst(HttpExchange exchange) throws IOException {
    if (!first.complete(exchange)) {
      try (HttpExchange late = first.join()) {
        late.sendResponseHeaders(200, PAGE.length);
        late.getResponseBody().write(PAGE);
      }
    }
  }
}
