package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ReadDeniedException;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Features of AWS that Mayfly does not use, against a scripted server. */
final class OpenAwsBugsTest {
  private HttpServer server;

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void anArchivedObjectIsRefusedWithItsNameAndTheCause() throws IOException {
    URI uri = answer(403, "<Error><Code>InvalidObjectState</Code></Error>");

    try (var store = Stores.open(Fixtures.settings(uri).withKind(StoreKind.S3))) {
      assertThatThrownBy(() -> store.get("logs/2019.csv"))
          .isInstanceOf(ReadDeniedException.class)
          .hasMessageContainingAll("logs/2019.csv", "InvalidObjectState");
    }
  }

  @Test
  void theCredentialsThatSnapStartServesAreRead() throws IOException {
    URI uri = answer(200, "{\"AccessKeyId\":\"role\",\"SecretAccessKey\":\"s\",\"Token\":\"t\"}");
    Map<String, String> environment = Map.of("AWS_CONTAINER_CREDENTIALS_FULL_URI", uri.toString());

    KnownBug.shows(
        "l97-archived-objects-and-snapstart",
        "_ACCESS_KEY",
        () ->
            assertThat(Credentials.fromEnvironment(environment, StorageSettings.PREFIX).accessKey())
                .isEqualTo("role"));
  }

  private URI answer(int status, String body) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] bytes = body.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
          }
        });
    server.start();
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
