package dev.mayfly.cli.operate;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyReachTest {
  private static void ask(int status) throws IOException {
    HttpServer store =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    store.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + store.getAddress().getPort());
      KeyReach.requireOneBucket(
          new StorageSettings(List.of(url), "mayfly", new Credentials("a", "s")), false);
    } finally {
      store.stop(0);
    }
  }

  @Test
  void aUserCanBeAddedBeforeTheStoreAnswers() {
    assertThatCode(() -> ask(503)).doesNotThrowAnyException();
  }

  @Test
  void aKeyThatCannotInspectDisksIsNoDanger() {
    assertThatCode(() -> ask(403)).doesNotThrowAnyException();
  }
}
