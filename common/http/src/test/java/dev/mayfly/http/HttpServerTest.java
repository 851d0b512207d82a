package dev.mayfly.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpServerTest {
  private final BlockingQueue<Exchange> held = new LinkedBlockingQueue<>();
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server =
        HttpServer.start(
            HttpServer.Options.of("test", "127.0.0.1", 0).withMaxBodyBytes(10), held::add);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void continuesAnswersLaterAndKeepsTheConnection() throws Exception {
    try (Socket socket =
        send(
            server,
            "PUT /a%20b+?q=x%26y HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")) {
      assertThat(head(socket)).contains(" 100 ");
      socket.getOutputStream().write("hi".getBytes(UTF_8));
      Exchange exchange = held.take();
      assertThat(List.of(exchange.path(), exchange.query("q"), new String(exchange.body(), UTF_8)))
          .containsExactly("/a b+", "x&y", "hi");
      assertThat(exchange.respond(Response.empty(201))).isTrue();
      assertThat(exchange.respond(Response.empty(500))).isFalse();
      assertThat(head(socket)).contains(" 201 ");
      socket.getOutputStream().write("GET /next HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(held.take().path()).isEqualTo("/next");
    }
  }

  @Test
  void tellsAHandlerThatItsClientLeft() throws Exception {
    var left = new CountDownLatch(1);
    Socket socket = send(server, "GET / HTTP/1.1\r\n\r\n");
    Exchange exchange = held.take();
    exchange.onAbandoned(left::countDown);
    socket.close();
    left.await();
    assertThat(exchange.respond(Response.empty(200))).isFalse();
  }

  @Test
  void refusesLargeAndMalformedRequests() throws IOException {
    for (var bad :
        Map.of(
                "PUT / HTTP/1.1\r\nContent-Length: 11\r\n\r\n",
                " 413 ",
                "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nb\r\n01234567890\r\n",
                " 413 ",
                "GET /%zz HTTP/1.1\r\n\r\n",
                " 400 ",
                "nonsense\r\n\r\n",
                " 400 ")
            .entrySet()) {
      try (Socket socket = send(server, bad.getKey())) {
        assertThat(head(socket)).contains(bad.getValue());
      }
    }
    assertThat(held).isEmpty();
  }

  @Test
  void deadlinesEndSlowRequestsButNotLongPolls() throws Exception {
    Duration brief = Duration.ofMillis(500);
    try (var strict =
            HttpServer.start(
                HttpServer.Options.of("strict", "127.0.0.1", 0).withTimeouts(brief, brief),
                held::add);
        Socket poll = send(strict, "GET / HTTP/1.1\r\n\r\n")) {
      for (String partial : List.of("GET / HT", "PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\nx")) {
        try (Socket slow = send(strict, partial)) {
          assertThat(slow.getInputStream().read()).isEqualTo(-1);
        }
      }
      held.take().respond(Response.empty(200));
      assertThat(head(poll)).contains(" 200 ");
    }
  }

  @Test
  void namesABusyPort() {
    assertThatThrownBy(
            () ->
                HttpServer.start(
                    HttpServer.Options.of("second", "127.0.0.1", server.port()), held::add))
        .hasMessageContaining(server.port() + ": the port is busy");
  }

  @Test
  void aSignatureCoversTheBodyAndExpires() throws Exception {
    var keys = new Credentials("key", "secret");
    var request =
        new SigV4.Request(
            "POST", "/f%3A1", "", Map.of("host", "h"), SigV4.sha256Hex(new byte[] {'a'}));
    StringBuilder head =
        new StringBuilder("POST " + request.rawPath() + " HTTP/1.1\r\nContent-Length: 1\r\n");
    new SigV4(keys, "anywhere", "lambda")
        .sign(request, Instant.now())
        .forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
    var verifier = new SigV4Verifier(keys, "lambda");
    send(server, head + "\r\na").close();
    Exchange good = held.take();
    verifier.verify(good);
    assertThatThrownBy(
            () ->
                new SigV4Verifier(keys, "lambda", () -> Instant.now().plusSeconds(1_000))
                    .verify(good))
        .hasMessageContaining("15 minutes");
    send(server, head + "\r\nb").close();
    assertThatThrownBy(() -> verifier.verify(held.take()))
        .hasMessageContaining("signature is wrong");
  }

  @Test
  void durationsReadBack() {
    for (String text : List.of("500ms", "20s", "10m", "0s")) {
      assertThat(Durations.format(Durations.parse(text))).isEqualTo(text);
    }
    assertThat(Durations.parse("1.5h")).isEqualTo(Duration.ofMinutes(90));
    assertThatThrownBy(() -> Durations.parse("10")).hasMessageContaining("like 500ms");
  }

  private static Socket send(HttpServer to, String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), to.port());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String head(Socket socket) throws IOException {
    StringBuilder head = new StringBuilder();
    for (int next; head.indexOf("\r\n\r\n") < 0 && (next = socket.getInputStream().read()) >= 0; ) {
      head.append((char) next);
    }
    return head.toString();
  }
}
