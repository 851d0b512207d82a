package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.HttpServer;
import dev.mayfly.http.Response;
import dev.mayfly.protocol.Invocation;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A Lambda endpoint that starts nothing, and leaves each call for the test to answer. */
final class ScriptedPlatform implements AutoCloseable {
  private final BlockingQueue<Exchange> calls = new LinkedBlockingQueue<>();
  private final HttpServer server =
      HttpServer.start(HttpServer.Options.of("platform", "127.0.0.1", 0), this::take);

  ScriptedPlatform() throws IOException {}

  private void take(Exchange call) {
    if ("DryRun".equals(call.header("X-Amz-Invocation-Type"))) {
      call.respond(Response.empty(204));
    } else {
      calls.add(call);
    }
  }

  URI uri() {
    return server.uri();
  }

  Exchange nextCall() throws InterruptedException {
    Exchange call = calls.poll(Rig.PATIENCE.toSeconds(), TimeUnit.SECONDS);
    assertThat(call).as("an invocation").isNotNull();
    return call;
  }

  static Invocation payload(Exchange call) {
    return Invocation.parse(new String(call.body(), UTF_8));
  }

  static Response error(int status, String type, String message) {
    return Response.json(status, ("{\"message\":\"" + message + "\"}").getBytes(UTF_8))
        .withHeader("X-Amzn-ErrorType", type);
  }

  static Response crash(String message) {
    return Response.json(200, ("{\"errorMessage\":\"" + message + "\"}").getBytes(UTF_8))
        .withHeader("X-Amz-Function-Error", "Unhandled");
  }

  @Override
  public void close() {
    server.close();
  }
}
