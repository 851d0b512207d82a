package dev.mayfly.client.http;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.Profile;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.scheduler.api.WholeReplies;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.json.JsonMapper;

/** Runs one statement through a profile's gateways, and turns to the next if one fails. */
public final class GatewayClient implements AutoCloseable {
  /** For a whole reply, which may be a page of several megabytes. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final Duration PAUSE = Duration.ofMillis(250);

  private final Profile profile;
  private final WaitLimits limits;
  private final Duration timeout;
  private final HttpClient http;
  private volatile @Nullable String next;
  private volatile int current;
  private volatile boolean mayWrite;

  public GatewayClient(Profile profile, WaitLimits limits) throws IOException {
    this(profile, limits, TIMEOUT);
  }

  GatewayClient(Profile profile, WaitLimits limits, Duration timeout) throws IOException {
    if (profile.gateways().isEmpty()) {
      throw new IOException(
          "this profile has no keys to the bucket, so it needs a gateway's URL, as "
              + Profile.GATEWAYS
              + "=URL in "
              + Profile.FILE);
    }
    this.profile = profile;
    this.limits = limits;
    this.timeout = timeout;
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(2))
            .sslContext(Tls.fromEnvironment(profile.environment()).clientContext())
            .build();
  }

  /** Sends a statement with its session's headers, and passes on each response, to the last. */
  public void run(String sql, Map<String, String> session, Consumer<JsonNode> responses)
      throws IOException {
    HttpRequest.Builder first =
        HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(sql));
    session.forEach(first::header);
    Reply reply = send(first, "/v1/statement", WaitLimits.BRIEF.outage());
    mayWrite = !reply.headers().allValues("X-Mayfly-May-Write").contains("false");
    while (true) {
      JsonNode response = reply.body();
      String path =
          response.has("nextUri")
              ? URI.create(response.get("nextUri").asString()).getRawPath()
              : null;
      next = path;
      responses.accept(response);
      if (path == null) {
        return;
      }
      try {
        reply = send(HttpRequest.newBuilder(), path, limits.outage());
      } catch (UnavailableException e) {
        throw new UnavailableException(e.getMessage() + "; the statement may still take effect");
      }
    }
  }

  /**
   * Cancels a query, whose rows nobody would read. Returns whether it leaves a write under way. Any
   * thread may call this.
   */
  public boolean leave() throws IOException {
    String path = next;
    if (path != null && !mayWrite) {
      var _ = send(HttpRequest.newBuilder().DELETE(), path, WaitLimits.BRIEF.outage());
    }
    return path != null && mayWrite;
  }

  private record Reply(HttpHeaders headers, JsonNode body) {}

  private Reply send(HttpRequest.Builder request, String path, Duration patience)
      throws IOException {
    long deadline = System.nanoTime() + patience.toNanos();
    request.header("Authorization", "Bearer " + profile.token()).timeout(timeout);
    try {
      for (int turn = current; ; turn++) {
        URI gateway = profile.gateways().get(turn % profile.gateways().size());
        try {
          Reply answer = sendOnce(request.uri(gateway.resolve(path)).build());
          current = turn;
          return answer;
        } catch (UnavailableException e) {
          if (System.nanoTime() - deadline > 0) {
            throw e;
          }
          Thread.sleep(PAUSE);
        }
      }
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    }
  }

  private Reply sendOnce(HttpRequest request) throws IOException, InterruptedException {
    String gateway = "the gateway at " + request.uri().getAuthority();
    HttpResponse<String> response;
    try {
      response = WholeReplies.await(http, request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() / 100 == 2) {
        // A reply that was cut inside its headers can look whole, with no body.
        String body = response.statusCode() == 204 ? "{}" : response.body();
        return new Reply(response.headers(), JsonMapper.shared().readValue(body, JsonNode.class));
      }
    } catch (IOException | MismatchedInputException | UnexpectedEndOfInputException e) {
      throw new UnavailableException(gateway + " does not answer: " + e);
    }
    String problem = gateway + " answered HTTP " + response.statusCode() + ": " + response.body();
    throw response.statusCode() >= 500
        ? new UnavailableException(problem)
        : new IOException(problem);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
