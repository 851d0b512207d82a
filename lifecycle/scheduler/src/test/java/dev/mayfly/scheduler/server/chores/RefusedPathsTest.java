package dev.mayfly.scheduler.server.chores;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.proto.OutputSpec;
import dev.mayfly.protocol.JobFindings;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An empty store that answers every write with one error. */
@Timeout(60)
class RefusedPathsTest {
  private HttpServer server;
  private RemoteStore store;
  private volatile int status;
  private volatile String code;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store =
        Stores.open(
            new StorageSettings(List.of(endpoint), "bucket", new Credentials("key", "secret"))
                .withKind(StoreKind.S3),
            new RetryLimits(Duration.ofSeconds(20), Duration.ofMillis(200)));
  }

  private void answer(HttpExchange call) throws IOException {
    try (call) {
      call.getRequestBody().readAllBytes();
      boolean reads = call.getRequestMethod().equals("GET");
      boolean ofAnObject = call.getRequestURI().getPath().matches("/bucket/.+");
      if (call.getRequestMethod().equals("HEAD")) {
        call.sendResponseHeaders(404, -1);
        return;
      }
      if (reads && ofAnObject) {
        byte[] missing = "<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8);
        call.sendResponseHeaders(404, missing.length);
        call.getResponseBody().write(missing);
        return;
      }
      byte[] body =
          (reads
                  ? "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
                  : "<Error><Code>" + code + "</Code></Error>")
              .getBytes(UTF_8);
      call.sendResponseHeaders(reads ? 200 : status, body.length);
      call.getResponseBody().write(body);
    }
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  private Event.ChoreResult run(Effect.StorageWork work) {
    CompletableFuture<Event> end = new CompletableFuture<>();
    try (ChoreRunner chores = new ChoreRunner(store, new StoredOutputs(store, Set.of()))) {
      chores.start(new Effect.Chore(1, work), end::complete);
      return ((Event.ChoreEnded) end.join()).result();
    }
  }

  @Test
  void aDeniedPathIsFoundBeforeTheSeal() {
    status = 403;
    code = "AccessDenied";
    var checked =
        (Event.Checked) run(new Effect.CheckOutput("raw/result", "ana", false, List.of()));
    assertThat(checked.seen().getObstacle()).contains("raw/result", "AccessDenied");
  }

  @ParameterizedTest
  @CsvSource({
    "403, AccessDenied, true",
    "301, PermanentRedirect, true",
    "403, InvalidAccessKeyId, false",
    "503, SlowDown, false"
  })
  void aSweepPassesOverAScratchBucketOnlyIfThatIsShut(int answer, String error, boolean passes) {
    status = answer;
    code = error;
    assertThat(run(new Effect.InScratch(1, new Effect.Delete(List.of("a", "b")))))
        .isInstanceOf(passes ? Event.Shut.class : Event.Failed.class);
  }

  /** A denial can be lifted and an outage can pass, and then a late write would publish. */
  @ParameterizedTest
  @CsvSource({
    "90, 503, SlowDownWrite, true",
    "80, 503, SlowDownWrite, false",
    "90, 503, SlowDown, false",
    "90, 403, AccessDenied, false",
    "80, 400, InvalidArgument, false",
    "80, 400, KeyTooLongError, true"
  })
  void aSealedJobIsGivenUpOnlyForItsKey(int characters, int answer, String error, boolean never) {
    status = answer;
    code = error;
    var manifest =
        new Effect.WriteManifest(
            1,
            "売".repeat(characters),
            1,
            "job",
            "ana",
            1,
            OutputSpec.getDefaultInstance(),
            List.of(),
            new JobFindings().badRecords());
    assertThat(run(manifest)).isInstanceOf(never ? Event.Unstorable.class : Event.Failed.class);
  }
}
