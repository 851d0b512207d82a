package dev.mayfly.alternatives.isolation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/**
 * The design that lost: the platform's process stays, and passes each invocation to a new child.
 * The arguments are whether to start each child before its invocation, and the child's command.
 */
public final class Supervisor {
  private Supervisor() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    boolean ahead = Boolean.parseBoolean(arguments[0]);
    List<String> worker = List.of(arguments).subList(1, arguments.length);
    while (true) {
      Sandbox spare = ahead ? Sandbox.start(worker, System.getenv()) : null;
      HttpURLConnection next = open("next");
      String payload;
      try (InputStream in = next.getInputStream()) {
        payload = new String(in.readAllBytes(), UTF_8);
      }
      try (Sandbox child = spare == null ? Sandbox.start(worker, System.getenv()) : spare) {
        long deadline = next.getHeaderFieldLong("Lambda-Runtime-Deadline-Ms", 0);
        child.api().invoke(payload, Duration.ofMillis(deadline - System.currentTimeMillis()));
        var reply = open(next.getHeaderField("Lambda-Runtime-Aws-Request-Id") + "/response");
        reply.setDoOutput(true);
        reply.getOutputStream().write(child.api().result().body().getBytes(UTF_8));
        reply.getInputStream().close();
      }
    }
  }

  private static HttpURLConnection open(String path) throws IOException {
    String base = "http://" + System.getenv("AWS_LAMBDA_RUNTIME_API") + "/2018-06-01/runtime/";
    return (HttpURLConnection) URI.create(base + "invocation/" + path).toURL().openConnection();
  }
}
