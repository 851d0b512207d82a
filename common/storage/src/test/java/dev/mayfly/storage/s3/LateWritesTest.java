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
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store takes a large write's bytes at once, as MinIO's buffers do, and holds its reply. */
@Timeout(60)
class LateWritesTest {
  private static final int LARGE = 12 << 20;

  private final List<HttpExchange> writes = new CopyOnWriteArrayList<>();
  private final AtomicInteger questions = new AtomicInteger();
  private volatile HttpHandler onQuestion = _ -> {};
  private volatile int heldWrite;
  private volatile boolean readsHeldWrite = true;
  private HttpServer server;
  private StorageSettings settings;
  private RemoteStore store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handle);
    server.start();
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    settings = new StorageSettings(List.of(uri), "bucket", new Credentials("a", "s"));
    store =
        Stores.open(
            settings, new RetryLimits(Duration.ofSeconds(2), Duration.ZERO).repeatingLate());
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  @Test
  void aWriteIsNotSentAgainWhileTheStoreHoldsOrRefusesQuestionsAboutIt() throws IOException {
    onQuestion =
        question -> {
          if (questions.get() == 2) {
            reply(question, 503, "", "");
          } else if (questions.get() == 3) {
            answerFirst();
          }
        };
    assertThat(store.put("k", new byte[LARGE])).isEqualTo("first");
    assertThat(store.sentBytes()).isEqualTo(LARGE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 20, LARGE})
  void aLostReplyIsMadeUpForWithoutTheBytes(int size) throws IOException {
    onQuestion =
        question ->
            describe(question, writes.getFirst().getRequestHeaders().getFirst(S3Put.MARK_HEADER));
    assertThat(store.put("k", new byte[size])).isEqualTo("stored");
    assertThat(store.sentBytes()).isEqualTo(size);
  }

  @Test
  void aWriteThatTheStoreLacksIsSentAgain() throws IOException {
    onQuestion = question -> reply(question, 404, "", "");
    assertThat(store.put("k", new byte[LARGE])).isEqualTo("again");
    assertThat(questions).hasPositiveValue();
  }

  /** With no usual speed to go by, buffers are allowed to hide such a write for 42 s. */
  @Test
  @Timeout(30)
  void aWriteThatIsMissingAfterFourTimesTheUsualTimeIsSentAgain() throws IOException {
    onQuestion = question -> reply(question, 404, "", "");
    store.expectWritesAt(16_000_000);
    assertThat(store.put("k", new byte[4 << 20])).isEqualTo("again");
    assertThat(writes.getFirst().getRemoteAddress())
        .isNotEqualTo(writes.getLast().getRemoteAddress());
  }

  @Test
  void aWriteWhoseBytesStopLeavingGetsACopyBeforeItsDeadline() throws IOException {
    readsHeldWrite = false;
    onQuestion = question -> reply(question, 404, "", "");
    try (RemoteStore patient =
        Stores.open(
            settings, new RetryLimits(Duration.ofMinutes(5), Duration.ZERO).repeatingLate())) {
      patient.expectWritesAt(50_000_000);
      assertThat(patient.put("k", new byte[LARGE])).isEqualTo("again");
    }
  }

  @Test
  @Timeout(30)
  void aHungPartIsCutOffAndSentAgainWhereItMayNotHaveACopy() throws IOException {
    onQuestion = question -> listParts(question, "");
    store.expectWritesAt(50_000_000);
    stagePart();
    assertThat(writes).hasSize(2);
  }

  @Test
  void anotherWritersObjectIsNotTakenForTheWrite() throws IOException {
    onQuestion = question -> describe(question, "another");
    assertThat(store.put("k", new byte[LARGE])).isEqualTo("again");
    assertThat(questions).hasPositiveValue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500_000})
  void aWriteThatBuffersMayStillHoldIsNotSentAgain(long usualSpeed) throws IOException {
    store.expectWritesAt(usualSpeed);
    onQuestion =
        question -> {
          reply(question, 404, "", "");
          if (questions.get() == 2) {
            answerFirst();
          }
        };
    assertThat(store.put("k", new byte[4 << 20])).isEqualTo("first");
    assertThat(writes).hasSize(1);
  }

  @Test
  void aPartThatMinioListsButDoesNotAnswerIsTriedAgain() throws IOException {
    onQuestion = question -> listParts(question, "<Part><PartNumber>1</PartNumber></Part>");
    stagePart();
    assertThat(questions).hasValue(1);
    assertThat(writes).hasSize(2);
  }

  @Test
  void aPartThatMinioDoesNotListYetIsAwaited() throws IOException {
    onQuestion =
        question -> {
          listParts(question, "<NextPartNumberMarker>1</NextPartNumberMarker>");
          if (questions.get() == 3) {
            answerFirst();
          }
        };
    stagePart();
    assertThat(writes).hasSize(1);
  }

  /** A MinIO node crashes if it is asked for the parts after the last one that it has. */
  @Test
  void aLaterPartIsLookedForAmongAllTheParts() throws IOException {
    List<String> queries = new CopyOnWriteArrayList<>();
    onQuestion =
        question -> {
          queries.add(question.getRequestURI().getQuery());
          listParts(question, "<Part><PartNumber>1</PartNumber></Part>");
          if (questions.get() == 2) {
            reply(writes.get(heldWrite), 200, "second", "");
          }
        };
    heldWrite = 1;
    try (ObjectStore.Upload upload = store.upload("k")) {
      upload.write(new byte[ObjectStore.Upload.PART_BYTES + LARGE]);
      upload.stage();
    }
    assertThat(queries).containsOnly("uploadId=u");
    assertThat(writes).hasSize(2);
  }

  private void stagePart() throws IOException {
    try (ObjectStore.Upload upload = store.upload("k")) {
      upload.write(new byte[LARGE]);
      upload.stage();
    }
  }

  private void handle(HttpExchange exchange) throws IOException {
    if (readsHeldWrite || writes.size() != heldWrite) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
    }
    switch (exchange.getRequestMethod()) {
      case "PUT" -> {
        writes.add(exchange);
        if (writes.size() - 1 != heldWrite) {
          reply(exchange, 200, "again", "");
        }
      }
      case "GET", "HEAD" -> {
        questions.incrementAndGet();
        onQuestion.handle(exchange);
      }
      default -> reply(exchange, 200, "", "<Result><UploadId>u</UploadId></Result>");
    }
  }

  private void answerFirst() throws IOException {
    reply(writes.getFirst(), 200, "first", "");
  }

  private static void describe(HttpExchange question, String mark) throws IOException {
    question.getResponseHeaders().add(S3Put.MARK_HEADER, mark);
    reply(question, 200, "stored", "");
  }

  private static void listParts(HttpExchange question, String content) throws IOException {
    reply(question, 200, "", "<ListPartsResult>" + content + "</ListPartsResult>");
  }

  private static void reply(HttpExchange exchange, int status, String etag, String body)
      throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().add("etag", etag);
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
