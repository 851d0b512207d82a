package dev.mayfly.worker.lambda;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.worker.session.InvocationEnd.Sequel;
import dev.mayfly.worker.session.Worker;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;

/** Takes invocations from the Lambda Runtime API, one after another. */
public final class RuntimeLoop {
  private static final Duration REQUEST_LIMIT = Duration.ofSeconds(30);

  /** Anything longer is not Mayfly's. */
  static final int PAYLOAD_BYTES = 64 << 10;

  /** A retry has its request's id, so Lambda tells it from a run that timed out by this. */
  private static final String RUN_HEADER = "Lambda-Runtime-Invocation-Id";

  private final String base;

  /** Creates a client of the API at {@code host:port}. */
  public RuntimeLoop(String address) {
    base = "http://" + address + "/2018-06-01/runtime/";
  }

  /** Waits for an invocation and serves it. Returns what is to become of this JVM. */
  public Sequel serveNext(Worker worker) throws IOException, InterruptedException {
    // No read timeout: an idle sandbox waits here for as long as the platform keeps it.
    HttpURLConnection next = open("invocation/next");
    String payload;
    try (InputStream in = next.getInputStream()) {
      payload = new String(in.readNBytes(PAYLOAD_BYTES), UTF_8);
    }
    String id = next.getHeaderField("Lambda-Runtime-Aws-Request-Id");
    long deadline = next.getHeaderFieldLong("Lambda-Runtime-Deadline-Ms", -1);
    if (id == null || deadline < 0) {
      throw new IOException("the Runtime API sent an invocation with no request id or deadline");
    }
    InvocationReply reply =
        InvocationReply.to(
            payload, Duration.ofMillis(deadline - System.currentTimeMillis()), worker);
    HttpURLConnection result =
        open("invocation/" + id + (reply.errorType() == null ? "/response" : "/error"));
    String run = next.getHeaderField(RUN_HEADER);
    if (run != null) {
      result.setRequestProperty(RUN_HEADER, run);
    }
    post(result, reply);
    return reply.sequel();
  }

  /** Tells the platform why this process cannot take any invocation. */
  public void reportInitError(String message) throws IOException {
    post(open("init/error"), new InvocationReply("Mayfly.BadSettings", message, Sequel.EXITS));
  }

  private static void post(HttpURLConnection request, InvocationReply reply) throws IOException {
    request.setReadTimeout((int) REQUEST_LIMIT.toMillis());
    request.setDoOutput(true);
    request.setRequestProperty("Content-Type", "application/json");
    if (reply.errorType() != null) {
      request.setRequestProperty("Lambda-Runtime-Function-Error-Type", reply.errorType());
    }
    try (OutputStream out = request.getOutputStream()) {
      out.write(reply.toJson().getBytes(UTF_8));
    }
    try (InputStream in = request.getInputStream()) {
      in.transferTo(OutputStream.nullOutputStream());
    }
  }

  private HttpURLConnection open(String path) throws IOException {
    var request =
        (HttpURLConnection) URI.create(base + path).toURL().openConnection(Proxy.NO_PROXY);
    request.setConnectTimeout((int) REQUEST_LIMIT.toMillis());
    return request;
  }
}
