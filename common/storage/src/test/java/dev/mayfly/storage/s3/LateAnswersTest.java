package dev.mayfly.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.http.Endpoint;
import dev.mayfly.storage.http.EndpointDialer;
import dev.mayfly.storage.http.Lateness;
import dev.mayfly.storage.http.Retries;
import dev.mayfly.storage.http.SlowTransfers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The stall deadline is longer than a test may take, so only a second request can end a wait. */
@Timeout(60)
class LateAnswersTest {
  private static final RetryLimits PATIENCE =
      new RetryLimits(Duration.ofMinutes(5), Duration.ZERO).repeatingLate();
  private static final HttpHandler SILENCE = _ -> {};

  /** How the first requests are treated. The rest are answered properly. */
  private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();

  private final List<String> bodies = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private StorageSettings settings;
  private RemoteStore store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          (script.isEmpty() ? (HttpHandler) LateAnswersTest::answer : script.remove())
              .handle(exchange);
        });
    server.start();
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    settings = new StorageSettings(List.of(uri), "bucket", new Credentials("a", "s"));
    store = Stores.open(settings, PATIENCE);
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  @Test
  void aReadIsAnsweredByItsThirdCopy() throws IOException {
    script.addAll(List.of(SILENCE, SILENCE));
    assertThat(store.get("k")).asString(UTF_8).isEqualTo("data");
    assertThat(store.requests().reads()).isEqualTo(3);
  }

  @Test
  void aSchedulerRepeatsALateListing() throws IOException {
    script.add(SILENCE);
    script.add(
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(
                    "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
                        .getBytes(UTF_8));
          }
        });
    try (var reader = Stores.open(settings.withKind(StoreKind.S3), PATIENCE.repeatingLateReads())) {
      assertThat(reader.list("markers/")).isEmpty();
    }
  }

  /** A marker's time counts only if it was sent once. */
  @Test
  void aSchedulerNeverRepeatsALateWrite() throws IOException {
    script.add(
        exchange -> {
          LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
          answer(exchange);
        });
    try (var reader = Stores.open(settings.withKind(StoreKind.S3), PATIENCE.repeatingLateReads())) {
      assertThat(reader.putCleanly("marker", new byte[1])).isTrue();
    }
    assertThat(bodies).hasSize(1);
  }

  @Test
  void amazonIsNotAskedToCheckItsDisks() throws IOException {
    try (var amazon = Stores.open(settings.withKind(StoreKind.S3), PATIENCE)) {
      assertThat(amazon.checksumOnDisk("k", 4)).isEmpty();
    }
    assertThat(bodies).isEmpty();
  }

  @Test
  void aWriteIsRepeatedWithTheSameBytes() throws IOException {
    script.add(SILENCE);
    String text = "x".repeat(100_000);
    store.put("k", text.getBytes(UTF_8));
    assertThat(bodies).hasSizeGreaterThan(1).containsOnly(text);
  }

  @Test
  void aCopyOfAWriteNeverOverwritesTheFirstAndReturnsItsEtag() throws IOException {
    AtomicReference<String> mark = new AtomicReference<>();
    List<String> conditions = new CopyOnWriteArrayList<>();
    server.createContext(
        "/bucket/once",
        exchange -> {
          if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.getResponseHeaders().add(S3Put.MARK_HEADER, mark.get());
            exchange.getResponseHeaders().add("etag", "first");
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
            return;
          }
          conditions.add(exchange.getRequestHeaders().getFirst("if-none-match"));
          if (!mark.compareAndSet(null, exchange.getRequestHeaders().getFirst(S3Put.MARK_HEADER))) {
            exchange.sendResponseHeaders(412, -1);
            exchange.close();
          }
        });
    assertThat(store.put("once", new byte[1])).isEqualTo("first");
    assertThat(conditions).hasSizeGreaterThan(1).containsOnly("*");
  }

  @Test
  void partsAndCompletionsAreNeverRacedOnMinio() {
    assertThat(new S3Request("PUT", "k").parameter("partNumber", "1").mayRace(StoreKind.MINIO))
        .isFalse();
    assertThat(new S3Request("POST", "k").parameter("uploadId", "u").mayRace(StoreKind.MINIO))
        .isFalse();
  }

  /** The store takes the first completion and holds its reply, so the copy finds no upload. */
  @ParameterizedTest
  @EnumSource(names = {"S3", "BUNDLED"})
  void elsewhereALatePartAndALateCompletionAreSentAgain(StoreKind kind) throws IOException {
    AtomicReference<String> mark = new AtomicReference<>();
    Map<String, Integer> seen = new ConcurrentHashMap<>();
    server.createContext(
        "/bucket/large",
        exchange -> {
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          String query = String.valueOf(exchange.getRequestURI().getQuery());
          boolean first = seen.merge(query, 1, Integer::sum) == 1;
          if (query.equals("uploads=")) {
            mark.set(exchange.getRequestHeaders().getFirst(S3Put.MARK_HEADER));
            reply(exchange, 200, "<Result><UploadId>u</UploadId></Result>");
          } else if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.getResponseHeaders().add(S3Put.MARK_HEADER, mark.get());
            exchange.getResponseHeaders().add("etag", "stored");
            reply(exchange, 200, "");
          } else if (!first) {
            boolean part = query.startsWith("partNumber");
            reply(exchange, part ? 200 : 404, part ? "" : "<Code>NoSuchUpload</Code>");
          }
        });
    try (var trusting = Stores.open(settings.withKind(kind), PATIENCE);
        ObjectStore.Upload upload = trusting.upload("large")) {
      upload.write(new byte[8 << 20]);
      upload.stage();
      assertThat(upload.commit()).isEqualTo("stored");
    }
    assertThat(seen.get("partNumber=1&uploadId=u")).isGreaterThan(1);
    assertThat(seen.get("uploadId=u")).isGreaterThan(1);
  }

  @Test
  void aLargeWriteIsAwaitedForAsLongAsItsOwnSpeedCallsFor() {
    int part = ObjectStore.Upload.PART_BYTES;
    assertThat(SlowTransfers.likelyArrivalMillis(part, 70, false)).isLessThan(500);
    assertThat(SlowTransfers.likelyArrivalMillis(part, 4_000, false)).isGreaterThan(12_000);
    assertThat(SlowTransfers.likelyArrivalMillis(3 << 20, 0, false)).isGreaterThan(30_000);
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  @Test
  void aReadThatGoesSilentHalfwayAsksForTheRest() throws IOException {
    script.add(
        exchange -> {
          exchange.sendResponseHeaders(200, 4);
          exchange.getResponseBody().write("da".getBytes(UTF_8));
          exchange.getResponseBody().flush();
        });
    assertThat(store.get("k")).asString(UTF_8).isEqualTo("data");
  }

  @Test
  void aRefusedCopyLeavesTheFirstToAnswer() throws IOException {
    AtomicReference<HttpExchange> first = new AtomicReference<>();
    script.add(first::set);
    script.add(
        exchange -> {
          exchange.sendResponseHeaders(404, -1);
          exchange.close();
          answer(first.get());
        });
    assertThat(store.get("k")).asString(UTF_8).isEqualTo("data");
  }

  @Test
  void aStoreThatIsSlowForEveryRequestGetsFewCopies() {
    Lateness lateness = new Lateness();
    int copies = 0;
    for (int request = 0; request < 1000; request++) {
      copies += lateness.limitMillis(0) < 2000 && lateness.mayRepeat() ? 1 : 0;
      lateness.answeredAfter(2000, 0);
    }
    assertThat(copies).isBetween(1, 8);
    assertThat(lateness.limitMillis(0)).isGreaterThan(4000);
  }

  @Test
  void oneSlowNodeAmongFastOnesGetsOneCopy() {
    Lateness lateness = new Lateness();
    int copies = 0;
    for (int request = 0; request < 100; request++) {
      int millis = request % 4 == 0 ? 1500 : 30;
      copies += lateness.limitMillis(0) < millis && lateness.mayRepeat() ? 1 : 0;
      lateness.answeredAfter(millis, 0);
    }
    assertThat(copies).isOne();
  }

  @Test
  void aSlowAnswerIsForgottenWithTimeOrAfterQuickOnes() {
    Lateness lateness = new Lateness();
    lateness.answeredAfter(3000, 0);
    assertThat(lateness.limitMillis(0)).isGreaterThan(3000);
    assertThat(lateness.limitMillis(Duration.ofSeconds(6).toNanos())).isLessThan(200);
    for (int request = 0; request < 50; request++) {
      lateness.answeredAfter(30, 0);
    }
    assertThat(lateness.limitMillis(0)).isLessThan(200);
  }

  /** The sockets take the whole body at once, so the writer sees no progress at all. */
  @Test
  void aSlowWriteThatBuffersHideIsSentOnceEvenAfterFastOnes() throws IOException {
    slowAt("/bucket/slow", 16 << 10, 60);
    try (var hasty = hasty(Duration.ofSeconds(1))) {
      hasty.put("fast", new byte[4 << 20]);
      hasty.put("slow", new byte[512 << 10]);
      assertThat(hasty.requests().writes()).isEqualTo(2);
    }
  }

  @Test
  void aSlowWriteThatOutgrowsTheBuffersIsSentOnce() throws IOException {
    slowAt("/bucket/slow", 32 << 10, 30);
    try (var hasty = hasty(Duration.ofSeconds(1))) {
      hasty.put("slow", new byte[6 << 20]);
      assertThat(hasty.requests().writes()).isOne();
    }
  }

  @Test
  void aReadThatTricklesIsNotAskedForAgain() throws IOException {
    assertThat(store.get("k")).isNotEmpty();
    script.add(
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 4);
            for (byte each : "slow".getBytes(UTF_8)) {
              exchange.getResponseBody().write(each);
              exchange.getResponseBody().flush();
              LockSupport.parkNanos(Duration.ofMillis(400).toNanos());
            }
          }
        });
    try (InputStream in = store.read("k", 0, 4, null)) {
      long asked = store.requests().reads();
      assertThat(in.readAllBytes()).asString(UTF_8).isEqualTo("slow");
      assertThat(store.requests().reads()).isEqualTo(asked);
    }
  }

  private RemoteStore hasty(Duration stall) {
    return Stores.open(settings, new RetryLimits(stall, Duration.ZERO).repeatingLate());
  }

  /** Takes a body in turns, with a pause after each. */
  private void slowAt(String path, int turnBytes, int pauseMillis) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            while (exchange.getRequestBody().readNBytes(turnBytes).length > 0) {
              LockSupport.parkNanos(Duration.ofMillis(pauseMillis).toNanos());
            }
            exchange.sendResponseHeaders(200, -1);
          }
        });
  }

  @Test
  void everyAddressOfANameIsTried() throws IOException {
    // A socket that is bound but does not listen refuses connections.
    try (Socket refusing = new Socket()) {
      refusing.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var dead = (InetSocketAddress) refusing.getLocalSocketAddress();
      Endpoint endpoint = new Endpoint(settings.endpoints().getFirst());
      for (int turn = 0; turn < 3; turn++) {
        List<InetSocketAddress> addresses = new ArrayList<>(List.of(dead, dead));
        addresses.add(turn, server.getAddress());
        try (Socket socket =
            new EndpointDialer(settings.tls(), null, 1, true)
                .reach(endpoint, addresses, new Retries(PATIENCE.stall(), PATIENCE.total()))) {
          assertThat(socket.getPort()).isEqualTo(server.getAddress().getPort());
        }
      }
    }
  }

  private static void answer(HttpExchange exchange) throws IOException {
    boolean rest = exchange.getRequestHeaders().containsKey("range");
    String body = rest ? "ta" : "data";
    try (exchange) {
      exchange.getResponseHeaders().add("content-range", "bytes 2-3/4");
      exchange.sendResponseHeaders(rest ? 206 : 200, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
