package dev.mayfly.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.SigningClock;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the client meets on AWS and in a sandbox, but not at a local store. */
@Timeout(60)
class CloudConditionsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final Map<String, String> environment = new HashMap<>();
  private final List<Headers> seen = new CopyOnWriteArrayList<>();
  private volatile HttpHandler handler = exchange -> reply(exchange, 200, "data");
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          seen.add(exchange.getRequestHeaders());
          handler.handle(exchange);
        });
    server.start();
    environment.put(
        "MAYFLY_STORAGE_ENDPOINTS", "http://127.0.0.1:" + server.getAddress().getPort());
    environment.put("MAYFLY_STORAGE_BUCKET", "bucket");
    environment.put("AWS_ACCESS_KEY_ID", "role");
    environment.put("AWS_SECRET_ACCESS_KEY", "secret");
    environment.put("AWS_SESSION_TOKEN", "to/ken+==");
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aRolesSessionTokenIsSentAndSigned() throws IOException {
    try (RemoteStore store = store()) {
      store.get("k");
    }
    assertSignedBy("role", "to/ken+==");
  }

  @Test
  void keysFromAFileAreRenewedWithoutARestart(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("keys");
    environment.put("MAYFLY_STORAGE_CREDENTIALS_FILE", file.toString());
    assertThatThrownBy(this::store).hasMessageContaining(file.toString());
    String keys = "AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=s\nAWS_SESSION_TOKEN=%s\n";
    Files.writeString(file, keys.formatted("first", "one=="));
    try (RemoteStore store = store()) {
      store.get("k");
      assertSignedBy("first", "one==");
      Files.writeString(file, keys.formatted("second", "two=="));
      store.get("k");
      assertSignedBy("second", "two==");
      Files.writeString(file, "");
      assertThatThrownBy(() -> store.get("k"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(file.toString());
    }
  }

  @Test
  void aRefusalBeforeALargeBodyIsReportedInsteadOfTheBrokenPipe() {
    handler = exchange -> reply(exchange, 400, "<Error><Code>ExpiredToken</Code></Error>");
    try (RemoteStore store = store()) {
      assertThatThrownBy(() -> store.put("k", new byte[32 << 20]))
          .hasMessageContaining("ExpiredToken");
    }
    assertThat(seen).hasSize(1);
  }

  @Test
  void aRequestOutlastsAFileOfKeysThatIsRenewedLate(@TempDir Path folder) throws IOException {
    String keys = "AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=s\nAWS_SESSION_TOKEN=";
    Path file = Files.writeString(folder.resolve("keys"), keys + "old");
    environment.put("MAYFLY_STORAGE_CREDENTIALS_FILE", file.toString());
    handler =
        exchange -> {
          boolean isOld =
              "old".equals(exchange.getRequestHeaders().getFirst("x-amz-security-token"));
          Files.writeString(file, keys + "new");
          reply(exchange, isOld ? 400 : 200, isOld ? "<Code>ExpiredToken</Code>" : "data");
        };
    try (RemoteStore store = store()) {
      assertThat(store.get("k")).asString(UTF_8).isEqualTo("data");
    }
  }

  @Test
  void requestsAreSignedByTheGivenClockWhichHearsTheStores() throws IOException {
    List<String> dates = new CopyOnWriteArrayList<>();
    var clock =
        new SigningClock() {
          @Override
          public Instant instant() {
            return Instant.parse("2001-02-03T04:05:06Z");
          }

          @Override
          public void storeShowed(String date) {
            dates.add(date);
          }
        };
    handler = exchange -> reply(exchange, 403, "<Code>AccessDenied</Code>");
    StorageSettings settings = StorageSettings.fromEnvironment(environment).withClock(clock);
    try (RemoteStore store = Stores.open(settings.withBucket("other"))) {
      assertThatThrownBy(() -> store.get("k")).hasMessageContaining("AccessDenied");
    }
    assertThat(seen.getLast().getFirst("x-amz-date")).isEqualTo("20010203T040506Z");
    assertThat(dates).isNotEmpty().allMatch(date -> date.endsWith(" GMT"));
  }

  @Test
  void aSignatureThatIsTooOldIsMadeAgainOnce() {
    handler = exchange -> reply(exchange, 403, "<Code>RequestTimeTooSkewed</Code>");
    try (RemoteStore store = store()) {
      assertThatThrownBy(() -> store.get("k")).hasMessageContaining("RequestTimeTooSkewed");
    }
    assertThat(seen).hasSize(2);
  }

  @Test
  void aDeleteIsNotSentOnAConnectionThatTheStoreMayHaveClosed() throws Exception {
    environment.put("MAYFLY_STORAGE_KIND", "s3");
    Set<InetSocketAddress> old = ConcurrentHashMap.newKeySet();
    handler =
        exchange -> {
          if (old.add(exchange.getRemoteAddress())) {
            reply(exchange, 200, "<DeleteResult/>");
          }
          exchange.close();
        };
    try (RemoteStore store = store()) {
      store.get("k");
      Thread.sleep(2_100);
      assertThat(store.deleteCleanly(List.of("k"))).isTrue();
    }
  }

  @Test
  void aRedirectNamesTheBucketsRegion() {
    handler =
        exchange -> {
          exchange.getResponseHeaders().add("x-amz-bucket-region", "eu-west-1");
          reply(exchange, 301, "<Error><Code>PermanentRedirect</Code></Error>");
        };
    try (RemoteStore store = store()) {
      assertThatThrownBy(() -> store.get("k"))
          .hasMessageContainingAll("PermanentRedirect", "eu-west-1");
    }
  }

  @Test
  void idleConnectionsThatAllWentSilentCostOneStall() throws IOException {
    Set<InetSocketAddress> old = ConcurrentHashMap.newKeySet();
    handler =
        exchange -> {
          if (old.add(exchange.getRemoteAddress())) {
            reply(exchange, 200, "data");
          }
        };
    try (RemoteStore store = store()) {
      List<InputStream> reads = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        reads.add(store.read("k", 0, 4, null));
      }
      for (InputStream read : reads) {
        read.readAllBytes();
      }
      assertThat(store.get("k")).asString(UTF_8).isEqualTo("data");
      assertThat(store.requests().reads()).isEqualTo(8 + 2);
    }
  }

  @Test
  void requestsGoThroughASocksProxy() throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, LOOPBACK)) {
      Future<Integer> port = inBackground(() -> relayOnce(proxy));
      environment.put("MAYFLY_STORAGE_PROXY", "127.0.0.1:" + proxy.getLocalPort());
      try (RemoteStore store = store()) {
        assertThat(store.get("k")).asString(UTF_8).isEqualTo("data");
        assertThat(store.get("k")).asString(UTF_8).isEqualTo("data");
      }
      assertThat(port.get()).isEqualTo(server.getAddress().getPort());
    }
  }

  /** Joins one client to the test's server, and returns the port that it asked for. */
  private int relayOnce(ServerSocket proxy) throws IOException {
    try (Socket client = proxy.accept();
        Socket target = new Socket(LOOPBACK, server.getAddress().getPort())) {
      var in = new DataInputStream(client.getInputStream());
      assertThat(in.readByte()).as("the SOCKS version").isEqualTo((byte) 5);
      in.skipNBytes(in.readByte());
      client.getOutputStream().write(new byte[] {5, 0});
      assertThat(in.readNBytes(8)).containsExactly(5, 1, 0, 1, 127, 0, 0, 1);
      int port = in.readUnsignedShort();
      client.getOutputStream().write(new byte[] {5, 0, 0, 1, 0, 0, 0, 0, 0, 0});
      var _ = inBackground(() -> target.getInputStream().transferTo(client.getOutputStream()));
      in.transferTo(target.getOutputStream());
      return port;
    }
  }

  private static <T> Future<T> inBackground(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }

  private void assertSignedBy(String accessKey, String token) {
    assertThat(seen.getLast().getFirst("x-amz-security-token")).isEqualTo(token);
    assertThat(seen.getLast().getFirst("authorization"))
        .contains("Credential=" + accessKey + "/", ";x-amz-security-token");
  }

  private RemoteStore store() {
    return Stores.open(
        StorageSettings.fromEnvironment(environment),
        new RetryLimits(Duration.ofSeconds(2), Duration.ZERO));
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
