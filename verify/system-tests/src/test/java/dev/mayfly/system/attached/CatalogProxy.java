package dev.mayfly.system.attached;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Stands before a REST catalog. A test decides when a request arrives there, even after its sender
 * has died, and what the sender is told.
 */
final class CatalogProxy implements AutoCloseable {
  /** What a request is. */
  enum Kind {
    LOAD,
    /** A commit that changes nothing. */
    PROBE,
    EMPTY_SNAPSHOT,
    /** A sealed request. */
    COMMIT
  }

  /** With the status zero, the connection closes instead. */
  record Answer(int status, String body) {
    static final Answer NONE = new Answer(0, "");

    static Answer error(int status) {
      return new Answer(
          status, "{\"error\": {\"message\": \"from the proxy\", \"code\": " + status + "}}");
    }
  }

  /** One request, which reaches the catalog each time that it is forwarded. */
  record Call(Kind kind, String body, HttpClient http, HttpRequest request) {
    Answer forward() throws IOException, InterruptedException {
      HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
      return new Answer(reply.statusCode(), reply.body());
    }
  }

  /** While it blocks, the request is held. */
  interface Rule {
    Answer answer(Call call) throws Exception;
  }

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Rule> byTable = new ConcurrentHashMap<>();
  private final URI catalog;

  CatalogProxy(URI catalog) throws IOException {
    this.catalog = catalog;
    server.setExecutor(threads);
    server.createContext("/", this::serve);
    server.start();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  void follow(String table, Rule rule) {
    byTable.put(table, rule);
  }

  /**
   * Applies a rule to a table's next request of a kind. The result is that request, once the rule
   * has ended.
   */
  Future<Call> once(String table, Kind kind, Rule rule) {
    var caught = new AtomicBoolean();
    var done = new CompletableFuture<Call>();
    follow(
        table,
        call -> {
          if (call.kind() != kind || caught.getAndSet(true)) {
            return call.forward();
          }
          try {
            Answer answer = rule.answer(call);
            done.complete(call);
            return answer;
          } catch (Exception | AssertionError e) {
            done.completeExceptionally(e);
            throw e;
          }
        });
    return done;
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      Kind kind =
          body.isEmpty()
              ? Kind.LOAD
              : body.contains("set-properties")
                  ? Kind.COMMIT
                  : body.contains("add-snapshot") ? Kind.EMPTY_SNAPSHOT : Kind.PROBE;
      HttpRequest request =
          HttpRequest.newBuilder(catalog.resolve(exchange.getRequestURI()))
              .header("Content-Type", "application/json")
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofString(body))
              .build();
      String table = exchange.getRequestURI().getPath().replaceFirst(".*/", "");
      Answer answer =
          byTable.getOrDefault(table, Call::forward).answer(new Call(kind, body, http, request));
      if (answer.status() != 0) {
        byte[] bytes = answer.body().getBytes(UTF_8);
        exchange.sendResponseHeaders(answer.status(), bytes.length == 0 ? -1 : bytes.length);
        exchange.getResponseBody().write(bytes);
      }
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
    http.shutdownNow();
  }
}
