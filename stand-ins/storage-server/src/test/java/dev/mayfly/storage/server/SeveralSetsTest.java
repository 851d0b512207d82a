package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A scripted MinIO node that has just started, and uses too few disks of the erasure set of one
 * key. It passes its health checks, lists that key's leftover copy, and acknowledges its deletion.
 */
class SeveralSetsTest {
  private static final String ENTRY = "k2-k30-several-erasure-sets";
  private static final String IN_THAT_SET = "t/deleted";
  private static final String LISTING =
      """
      <ListBucketResult><IsTruncated>false</IsTruncated>
      <Contents><Key>t/deleted</Key><Size>1</Size></Contents></ListBucketResult>\
      """;

  private HttpServer node;
  private RemoteStore store;

  @BeforeEach
  void start() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", SeveralSetsTest::answer);
    node.start();
    URI uri = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    store = Stores.open(Fixtures.settings(uri, uri).withKind(StoreKind.MINIO), Fixtures.BRIEF);
  }

  @AfterEach
  void stop() {
    store.close();
    node.stop(0);
  }

  @Test
  void aListingShowsNoDeletedFileOfASetThatItDidNotTry() throws IOException {
    List<String> listed = Fixtures.keys(store, "t/");

    KnownBug.shows(ENTRY, IN_THAT_SET, () -> assertThat(listed).isEmpty());
  }

  @Test
  void aSweepDoesNotTakeThatNodesWordForADelete() {
    assertThat(catchThrowable(() -> store.discard(List.of(IN_THAT_SET, "t/other"))))
        .hasMessageContaining("can't write");
    Throwable refusal = catchThrowable(() -> store.discard(List.of("t/other", IN_THAT_SET)));

    KnownBug.shows(ENTRY, "a refusal", () -> assertThat(refusal).as("a refusal").isNotNull());
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      URI asked = exchange.getRequestURI();
      String body =
          switch (exchange.getRequestMethod()) {
            case "POST" ->
                asked.getQuery().startsWith("delete")
                    ? "<DeleteResult></DeleteResult>"
                    : "<InitiateResult><UploadId>u</UploadId></InitiateResult>";
            default -> LISTING;
          };
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(asked.getPath().endsWith(IN_THAT_SET) ? 503 : 200, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
