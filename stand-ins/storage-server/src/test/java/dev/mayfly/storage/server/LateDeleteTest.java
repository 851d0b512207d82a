package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.signing.SigV4;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A put relies on a delete having no effect once its signature has expired. */
class LateDeleteTest {
  private static final Duration VALIDITY = Duration.ofMinutes(15);
  private static final Duration LEFT = Duration.ofSeconds(8);
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX");
  private static final byte[] BODY =
      "<Delete><Object><Key>a.csv</Key></Object></Delete>".getBytes(UTF_8);

  @Test
  void aDeleteThatWasTakenInTimeRemovesNothingOnceItHasExpired(@TempDir Path folder)
      throws Exception {
    try (StorageServer server = Fixtures.server(folder, "{}");
        var store = Stores.open(Fixtures.settings(server.uri()));
        var socket = new Socket(server.uri().getHost(), server.uri().getPort())) {
      Instant expires = Instant.now().plus(LEFT);
      socket.getOutputStream().write(head(server.uri(), expires.minus(VALIDITY)));
      Thread.sleep(Duration.between(Instant.now(), expires).plusSeconds(1));
      assertThat(server.statistics().requests()).containsEntry("deleteBatch", 1L);
      store.put("a.csv", new byte[1]);

      socket.getOutputStream().write(BODY);
      var reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(reply.readLine()).contains("403");
      assertThat(store.head("a.csv")).isPresent();
    }
  }

  @ParameterizedTest
  @EnumSource(StoreKind.class)
  void aRequestThatPassedItsGateIsRefusedByADiskWithoutItsWitness(
      StoreKind kind, @TempDir Path folder) throws Exception {
    var passed =
        new ObjectStore.Gate() {
          @Override
          public void pass() {}

          @Override
          public Optional<String> witness() {
            return Optional.of("witness");
          }
        };
    try (StorageServer server = Fixtures.server(folder, "{}");
        var store = Stores.open(Fixtures.settings(server.uri()).withKind(kind))) {
      store.put("a.csv", new byte[1]);

      assertThatIOException().isThrownBy(() -> store.deleteCleanly(List.of("a.csv"), passed));
      assertThatIOException().isThrownBy(() -> store.has("b.csv", passed));

      store.put("witness", new byte[0]);
      assertThat(store.has("a.csv", passed)).isTrue();
      assertThat(store.deleteCleanly(List.of("a.csv"), passed)).isTrue();
      assertThat(store.has("a.csv", passed)).isFalse();
    }
  }

  @Test
  void aPauseAfterItsGateDoesNotMakeADeleteLastLonger() throws IOException {
    List<String> signed = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          signed.addAll(exchange.getRequestHeaders().getOrDefault(SigV4.DATE_HEADER, List.of()));
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("<DeleteResult/>".getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    List<Instant> passed = new ArrayList<>();
    ObjectStore.Gate pausing =
        () -> {
          passed.add(Instant.now());
          while (Instant.now().isBefore(passed.getFirst().plusSeconds(1))) {
            LockSupport.parkNanos(10_000_000);
          }
        };
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var store = Stores.open(Fixtures.settings(uri))) {
      var _ = store.deleteCleanly(List.of("a.csv"), pausing);
    } finally {
      server.stop(0);
    }

    assertThat(TIMESTAMP.parse(signed.getFirst(), Instant::from))
        .isBeforeOrEqualTo(passed.getFirst());
  }

  private static byte[] head(URI store, Instant signed) {
    String path = "/" + Fixtures.BUCKET;
    var request =
        new SigV4.Request(
            "POST", path, "delete=", Map.of("host", store.getAuthority()), SigV4.sha256Hex(BODY));
    var head = new StringBuilder("POST " + path + "?delete= HTTP/1.1\r\n");
    new SigV4(Fixtures.KEYS, StorageSettings.DEFAULT_REGION, "s3")
        .sign(request, signed)
        .forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
    return (head + "content-length: " + BODY.length + "\r\n\r\n").getBytes(UTF_8);
  }
}
