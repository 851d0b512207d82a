package dev.mayfly.worker.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** The Lambda Runtime API for one sandbox. */
public final class LoopbackRuntimeApi implements AutoCloseable {
  private static final int MOST_WAITING = 16;

  /**
   * What the sandbox posted.
   *
   * @param kind {@code response} or {@code error}
   */
  public record Result(String kind, String body) {}

  private record Event(String payload, Duration lifetime) {}

  private final BlockingQueue<Event> events = new ArrayBlockingQueue<>(MOST_WAITING);
  private final BlockingQueue<Result> results = new ArrayBlockingQueue<>(MOST_WAITING);
  private final LoopbackHttp http;

  public LoopbackRuntimeApi() throws IOException {
    http = new LoopbackHttp(this::serve, null);
  }

  /** The value for {@code AWS_LAMBDA_RUNTIME_API}. */
  public String address() {
    return http.address();
  }

  /** Queues an invocation, whose lifetime starts when the sandbox takes it. */
  public void invoke(String payload, Duration lifetime) {
    events.add(new Event(payload, lifetime));
  }

  /** Waits for the next result. */
  public Result result() throws IOException, InterruptedException {
    Result result = results.poll(LoopbackScheduler.WAIT_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
    if (result == null) {
      throw new IOException("the worker posted no result");
    }
    return result;
  }

  private void serve(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String kind = path.substring(path.lastIndexOf('/') + 1);
    if (!kind.equals("next")) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      LoopbackHttp.respond(exchange, 202, "{\"status\":\"OK\"}".getBytes(UTF_8));
      results.add(new Result(kind, body));
      return;
    }
    try {
      Event event = events.take();
      long deadline = System.currentTimeMillis() + event.lifetime().toMillis();
      Headers headers = exchange.getResponseHeaders();
      headers.add("Content-Type", "application/json");
      headers.add("Lambda-Runtime-Aws-Request-Id", UUID.randomUUID().toString());
      headers.add("Lambda-Runtime-Deadline-Ms", Long.toString(deadline));
      headers.add("Lambda-Runtime-Invoked-Function-Arn", "arn:aws:lambda:us-east-1:0:function:f");
      headers.add("Lambda-Runtime-Trace-Id", "Root=1-0-0;Sampled=0");
      LoopbackHttp.respond(exchange, 200, event.payload().getBytes(UTF_8));
    } catch (InterruptedException closing) {
      exchange.close();
    }
  }

  @Override
  public void close() {
    http.close();
  }
}
