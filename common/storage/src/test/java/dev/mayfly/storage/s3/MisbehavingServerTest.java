package dev.mayfly.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.LostUploadException;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RequestCounts;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.http.StorageDownException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies that S3 may give but that no real server gives on demand. */
@Timeout(60)
class MisbehavingServerTest {
  private record Scripted(int status, String body, Duration delay) {
    Scripted(int status, String body) {
      this(status, body, Duration.ZERO);
    }
  }

  private static final String OBJECT = "an object";
  private static final String NOTHING =
      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
  private static final String BEGUN =
      "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>";

  private final BlockingQueue<Scripted> script = new LinkedBlockingQueue<>();
  private final List<String> seen = new CopyOnWriteArrayList<>();
  private final List<String> paths = new CopyOnWriteArrayList<>();
  private final Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();
  private volatile String mark = "";
  private volatile String serverName = "AmazonS3";
  private volatile boolean mayOnlyRead;
  private volatile boolean hasHealthChecks;
  private StoreKind kind = StoreKind.S3;
  private HttpServer server;
  private RemoteStore store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    store = client(Duration.ofSeconds(10), server.getAddress().getPort());
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  @Test
  void aCompletionIsRepeatedAfterAnErrorInA200AndRecognisedAfterALostReply() throws IOException {
    completeOnAnUnansweredTry();

    assertThat(seen).containsExactly("POST", "PUT", "PUT", "POST", "POST", "POST", "HEAD");
    assertThat(store.requests()).isEqualTo(new RequestCounts(1, 6));
  }

  @Test
  void anUnansweredCompletionIsNotTrustedWhereItMayBeHalfDone() {
    beCareful();

    assertThatThrownBy(this::completeOnAnUnansweredTry).isInstanceOf(LostUploadException.class);
  }

  @Test
  void aSlowCompletionIsNotCutOffWhereThatWouldLoseTheUpload() throws IOException {
    beCareful();
    Duration stall = Duration.ofSeconds(4);
    ok(BEGUN, "");
    String done = "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>";
    script.add(new Scripted(200, done, stall.plusSeconds(1)));
    try (var patient = client(stall, server.getAddress().getPort());
        ObjectStore.Upload upload = patient.upload("k")) {
      upload.write(1);
      upload.stage();
      assertThat(upload.commit()).isEqualTo("e");
    }
    assertThat(seen).containsExactly("POST", "PUT", "POST");
  }

  @ParameterizedTest
  @CsvSource({"404, false", "503, true"})
  void aReadThatAlwaysFailsIsAnOutageOnlyIfAnotherFailsToo(int other, boolean isOutage) {
    script.addAll(Collections.nCopies(4, new Scripted(503, "")));
    script.add(new Scripted(other, ""));
    try (var brief =
        Stores.open(store.settings(), new RetryLimits(Duration.ofSeconds(10), Duration.ZERO))) {
      assertThatThrownBy(() -> brief.read("k", 0, 1, null).read())
          .hasMessageContaining(isOutage ? "storage failed" : "k can't be read")
          .matches(failure -> StorageDownException.isBehind(failure) == isOutage);
    }
  }

  @ParameterizedTest
  @CsvSource({"507, XMinioStorageFull, false", "503, SlowDownWrite, true"})
  void aPartThatIsNeverTakenFailsWithTheStoresAnswer(int status, String code, boolean isLost)
      throws IOException {
    ok(BEGUN);
    script.addAll(
        Collections.nCopies(4, new Scripted(status, "<Error><Code>" + code + "</Code></Error>")));
    var settings = store.settings().withKind(StoreKind.MINIO);
    try (var brief =
        Stores.open(settings, new RetryLimits(Duration.ofSeconds(10), Duration.ZERO))) {
      assertThatThrownBy(brief.upload("k")::stage)
          .hasMessageContaining(code)
          .matches(failure -> failure instanceof LostUploadException == isLost);
    }
  }

  private void completeOnAnUnansweredTry() throws IOException {
    ok(BEGUN, "", "");
    ok("<Error><Code>InternalError</Code></Error>", "   ");
    script.add(new Scripted(404, "<Error><Code>NoSuchUpload</Code></Error>"));
    ok("");
    try (ObjectStore.Upload upload = store.upload("k")) {
      upload.write(new byte[S3Upload.PART_BYTES + 1]);
      upload.commit();
    }
  }

  @Test
  void anObjectThatEndpointsDenyIsMissingOnlyIfItIsNotListed() throws IOException {
    int port = server.getAddress().getPort();
    Scripted missing = new Scripted(404, "<Error><Code>NoSuchKey</Code></Error>");
    String listing = "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>";
    try (var spread = client(Duration.ofSeconds(10), port, port, port, port)) {
      script.addAll(List.of(missing, missing));
      ok(listing.formatted("k"), OBJECT);
      assertThat(spread.get("k")).asString(UTF_8).isEqualTo(OBJECT);

      script.addAll(List.of(missing, missing));
      ok(listing.formatted("k2"));
      assertThatThrownBy(() -> spread.get("k")).isInstanceOf(NoSuchObjectException.class);
      assertThat(seen).hasSize(7);
    }
  }

  @Test
  void aPutIsCleanOnlyIfItsFirstTrySucceeds() throws IOException {
    script.add(new Scripted(500, ""));
    ok("", "");

    assertThat(store.putCleanly("k", new byte[0])).isFalse();
    assertThat(store.putCleanly("l", new byte[0])).isTrue();
  }

  @Test
  void aDeleteCountsOnlyIfMinioHadAQuorumBeforeAndAfterIt() throws IOException {
    beCareful();
    Scripted tooFewDisks = new Scripted(503, "");
    String deleted = "<DeleteResult></DeleteResult>";
    script.add(tooFewDisks);
    ok(BEGUN, "", deleted);
    script.add(tooFewDisks);
    ok(BEGUN, "", deleted, BEGUN, "");

    assertThat(store.deleteCleanly(List.of("k"))).isFalse();
    assertThat(script).isEmpty();
  }

  @Test
  void everyKeyOfADeleteIsCheckedSinceEachMayBeInAnotherErasureSet() throws IOException {
    beCareful();
    script.addAll(Collections.nCopies(13, new Scripted(200, BEGUN)));
    store.delete(List.of("a", "b", "c"));
    assertThat(script).isEmpty();
    assertThat(seen.subList(0, 6)).filteredOn("DELETE"::equals).hasSize(3);

    ok(BEGUN, "", "<DeleteResult></DeleteResult>", BEGUN, "");
    store.discard(List.of("a", "b", "c"));
    assertThat(script).isEmpty();
  }

  @Test
  void severalNodesGetNoBatchSinceTheyWouldAcknowledgeOneThatFewDisksGot() throws IOException {
    beCareful();
    int port = server.getAddress().getPort();
    script.addAll(Collections.nCopies(12, new Scripted(200, BEGUN)));
    try (var nodes = client(Duration.ofSeconds(10), port, port)) {
      assertThat(nodes.deleteCleanly(List.of("a", "b"))).isTrue();
    }

    // For each key, one delete, and an upload that is begun and aborted before and after it.
    assertThat(seen).filteredOn("POST"::equals).hasSize(4);
    assertThat(seen).filteredOn("DELETE"::equals).hasSize(6);
  }

  @Test
  void aMinioThatIsFullStillDeletes() throws IOException {
    beCareful();
    Scripted full = new Scripted(507, "<Error><Code>XMinioStorageFull</Code></Error>");
    Scripted deleted = new Scripted(200, "<DeleteResult></DeleteResult>");
    script.addAll(List.of(full, deleted, full));

    store.delete(List.of("k"));
    assertThat(script).isEmpty();
  }

  @Test
  void aListingCountsOnlyIfMinioHadAQuorum() throws IOException {
    beCareful();
    script.add(new Scripted(503, ""));
    ok(BEGUN, "", NOTHING);

    assertThat(store.listSome("")).isEmpty();
    assertThat(script).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, AmazonS3", "1, MinIO", "1, nginx"})
  void aListingCountsOnlyAtANodeThatCanReadEveryErasureSet(int endpoints, String name)
      throws IOException {
    beCareful();
    mayOnlyRead = true;
    serverName = name;
    hasHealthChecks = true;
    int[] ports = new int[endpoints];
    Arrays.fill(ports, server.getAddress().getPort());
    String whole =
        NOTHING.replace("</List", "<Contents><Key>k</Key><Size>1</Size></Contents></List");
    ok(NOTHING);
    script.add(new Scripted(503, ""));
    ok(whole, "", "", "<LifecycleConfiguration/>");

    try (var nodes = client(Duration.ofSeconds(10), ports)) {
      assertThat(nodes.listSome("")).hasSize(1);
    }
    assertThat(script).isEmpty();
  }

  @Test
  void aListingOfAnotherBucketChecksTheQuorumInItsOwn() throws IOException {
    beCareful();
    ok(BEGUN, "", NOTHING);

    assertThat(store.bucket("other").listSome("")).isEmpty();
    assertThat(seen).containsExactly("POST", "DELETE", "GET");
    assertThat(paths)
        .containsExactly("/bucket/_mayfly/quorum0", "/bucket/_mayfly/quorum0", "/other");
  }

  @Test
  void aNodeThatCallsUploadsInvalidGetsNoDelete() throws IOException {
    beCareful();
    script.add(new Scripted(400, "<Error><Code>InvalidRequest</Code></Error>"));
    ok(BEGUN, "", "<DeleteResult></DeleteResult>", BEGUN, "");

    assertThat(store.deleteCleanly(List.of("k"))).isTrue();
    assertThat(script).isEmpty();
  }

  @Test
  void aMinioThatHasLostItsQuorumIsListedInTheEnd() throws IOException {
    script.addAll(Collections.nCopies(12, new Scripted(503, "")));
    ok(NOTHING);
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var patient =
        Stores.open(new StorageSettings(List.of(endpoint), "bucket", new Credentials("a", "s")))) {
      assertThat(patient.listSome("")).isEmpty();
      assertThat(script).isEmpty();
    }
  }

  @Test
  void requestsThatComeOneAtATimeShareTwoConnections() throws IOException {
    int port = server.getAddress().getPort();
    try (var wide = client(Duration.ofSeconds(10), port, port, port, port, port, port)) {
      for (int i = 0; i < 12; i++) {
        ok("");
        wide.put("k", new byte[1]);
      }
    }
    assertThat(seen).hasSize(12);
    assertThat(connections).hasSize(2);
  }

  @Test
  void anIgnoredRangeIsAnError() {
    ok("the whole object");
    assertThatThrownBy(() -> store.read("k", 4, 5, null)).hasMessageContaining("another range");
  }

  @Test
  void neitherAnEmptyPageNorACutOneEndsAListing() throws IOException {
    String last = "<ListBucketResult><IsTruncated>false</IsTruncated>";
    ok(
        "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken></ListBucketResult>",
        last,
        last
            + "<Contents><Key>a&amp;b</Key><Size>1</Size><ETag>&quot;e&#34;</ETag></Contents></ListBucketResult>");
    assertThat(store.list("")).containsExactly(new ObjectInfo("a&b", 1, "\"e\""));
  }

  @Test
  void aKeyThatFailsInABatchIsDeletedAlone() throws IOException {
    ok("<DeleteResult><Error><Key>a</Key><Code>InternalError</Code></Error></DeleteResult>", "");
    store.delete(List.of("a", "b"));
    assertThat(seen).containsExactly("POST", "DELETE");
  }

  @Test
  void aWriteToAPausedEndpointMovesOnAndTheEndpointIsAvoided() throws IOException {
    try (var paused = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        var spread =
            client(Duration.ofSeconds(1), paused.getLocalPort(), server.getAddress().getPort())) {
      for (int i = 0; i < 4; i++) {
        ok("");
        spread.put("k", new byte[32 << 20]);
      }
      assertThat(spread.requests().writes()).isEqualTo(5);
    }
  }

  /** Its kernel takes the connection and what fits its buffers. The stall deadline never comes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 32 << 20})
  void aDeadEndpointIsLeftAndThenPassedOver(int bytes) throws IOException {
    try (var paused = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        var both =
            client(Duration.ofMinutes(5), paused.getLocalPort(), server.getAddress().getPort())) {
      for (int i = 0; i < 4; i++) {
        ok("");
        both.put("k", new byte[bytes]);
      }
      assertThat(both.requests().writes()).isEqualTo(5);
    }
  }

  @Test
  void aSlowEndpointThatIsAliveKeepsItsRequest() throws IOException {
    int port = server.getAddress().getPort();
    script.add(new Scripted(200, "", Duration.ofSeconds(3)));
    try (var both = client(Duration.ofMinutes(5), port, port)) {
      both.put("k", new byte[1]);
    }
    assertThat(seen).containsExactly("PUT");
  }

  /** The stall deadline is longer than the test may take. */
  @Test
  void anEndpointThatTakesNoConnectionIsLeftLongBeforeTheStallDeadline() throws IOException {
    List<Socket> backlog = new ArrayList<>();
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var both =
            client(Duration.ofMinutes(5), silent.getLocalPort(), server.getAddress().getPort())) {
      // Once its queue is full, the kernel ignores further attempts, as a lost machine would.
      assertThatThrownBy(
              () -> {
                while (backlog.size() < 100) {
                  backlog.add(new Socket());
                  backlog.getLast().connect(silent.getLocalSocketAddress(), 500);
                }
              })
          .isInstanceOf(SocketTimeoutException.class);
      ok("", "");
      both.put("k", new byte[1]);
      both.put("k", new byte[1]);
      assertThat(seen).containsExactly("PUT", "PUT");
    } finally {
      for (Socket socket : backlog) {
        socket.close();
      }
    }
  }

  @Test
  void aWriteShowsProgressBeforeItIsAnswered() throws Exception {
    byte[] bytes = new byte[32 << 20];
    try (var slow = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        var writer = client(Duration.ofSeconds(30), slow.getLocalPort())) {
      var put =
          new FutureTask<>(
              () -> {
                writer.put("k", bytes);
                return true;
              });
      Thread.startVirtualThread(put);
      try (Socket socket = slow.accept()) {
        socket.getInputStream().skipNBytes(1 << 20);
        assertThat(writer.sentBytes()).isBetween(1L, bytes.length - 1L);
        socket.getInputStream().skipNBytes(bytes.length - (1 << 20));
        socket
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8));
        assertThat(put.get()).isTrue();
      }
      assertThat(writer.sentBytes()).isEqualTo(bytes.length);
    }
  }

  /** At this speed a third of a large send buffer takes longer to leave than the stall deadline. */
  @Test
  void aWriteThatMovesSlowlyBehindALargeBufferIsSentOnce() throws Exception {
    byte[] bytes = new byte[16 << 20];
    try (var slow = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        var writer = client(Duration.ofSeconds(1), slow.getLocalPort())) {
      var put = new FutureTask<>(() -> writer.put("k", bytes));
      Thread.startVirtualThread(put);
      try (Socket socket = slow.accept()) {
        int slowly = 1 << 20;
        for (int read = 0; read < slowly; read += 32 << 10) {
          socket.getInputStream().skipNBytes(32 << 10);
          Thread.sleep(100);
        }
        socket.getInputStream().skipNBytes(bytes.length - slowly);
        socket
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8));
        put.get();
      }
      assertThat(writer.requests().writes()).isOne();
    }
  }

  /** Takes the kind that is the default, whatever the server calls itself. */
  private void beCareful() {
    kind = StoreKind.fromEnvironment(Map.of());
    store.close();
    store = client(Duration.ofSeconds(10), server.getAddress().getPort());
  }

  private void ok(String... bodies) {
    Stream.of(bodies).forEach(body -> script.add(new Scripted(200, body)));
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      if (!hasHealthChecks && exchange.getRequestURI().getPath().startsWith("/minio/")) {
        exchange.sendResponseHeaders(403, -1);
        return;
      }
      connections.add(exchange.getRemoteAddress());
      seen.add(exchange.getRequestMethod());
      paths.add(exchange.getRequestURI().getPath());
      mark =
          exchange
              .getRequestHeaders()
              .getOrDefault("x-amz-meta-mayfly-upload", List.of(mark))
              .getFirst();
      exchange.getResponseHeaders().add("x-amz-meta-mayfly-upload", mark);
      exchange.getResponseHeaders().add("server", serverName);
      boolean isDenied = mayOnlyRead && exchange.getRequestMethod().equals("POST");
      Scripted next = isDenied ? new Scripted(403, "") : script.remove();
      Thread.sleep(next.delay());
      // An object must come with its length. The other replies are chunked, as S3's may be.
      int length = next.body().equals(OBJECT) ? OBJECT.length() : 0;
      exchange.sendResponseHeaders(next.status(), next.body().isEmpty() ? -1 : length);
      if (!next.body().isEmpty()) {
        exchange.getResponseBody().write(next.body().getBytes(UTF_8));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private RemoteStore client(Duration stall, int... ports) {
    List<URI> endpoints =
        IntStream.of(ports).mapToObj(port -> URI.create("http://127.0.0.1:" + port)).toList();
    return Stores.open(
        new StorageSettings(endpoints, "bucket", new Credentials("a", "s")).withKind(kind),
        new RetryLimits(stall, Duration.ZERO));
  }
}
