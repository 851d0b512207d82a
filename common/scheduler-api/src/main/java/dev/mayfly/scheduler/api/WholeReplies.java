package dev.mayfly.scheduler.api;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The JDK's client applies a request's timeout only until the headers have come. */
public final class WholeReplies {
  private WholeReplies() {}

  /** Sends a request that has a timeout, and applies that to the reply's body too. */
  public static <T> HttpResponse<T> await(
      HttpClient client, HttpRequest request, HttpResponse.BodyHandler<T> body)
      throws IOException, InterruptedException {
    Duration timeout = request.timeout().orElseThrow();
    Future<HttpResponse<T>> reply = client.sendAsync(request, body);
    try {
      return reply.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new HttpTimeoutException("no whole reply came within " + timeout.toMillis() + " ms");
    } finally {
      reply.cancel(true);
    }
  }
}
