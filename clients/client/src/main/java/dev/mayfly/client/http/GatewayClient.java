package dev.mayfly.client.http;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.Profile;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs one statement through a profile's gateways, and turns to the next if one fails. */
public final class GatewayClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final Profile profile;
  private final WaitLimits limits;
  private final HttpClient http;
  private volatile @Nullable String next;
  private volatile int current;

  public GatewayClient(Profile profile, WaitLimits limits) throws IOException {
    if (profile.gateways().isEmpty()) {
      throw new IOException(
          "this profile has no keys to the bucket, so it needs a gateway's URL, as "
              + Profile.GATEWAYS
              + "=URL in "
              + Profile.FILE);
    }
    this.profile = profile;
    this.limits = limits;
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
    String body = send(first, "/v1/statement", WaitLimits.BRIEF.outage());
    while (true) {
      JsonNode response = JsonMapper.shared().readTree(body);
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
        body = send(HttpRequest.newBuilder(), path, limits.outage());
      } catch (UnavailableException e) {
        throw new UnavailableException(e.getMessage() + "; the statement may still take effect");
      }
    }
  }

  /** Cancels the statement, unless it has ended. Any thread may call this. */
  public void cancel() throws IOException {
    String path = next;
    if (path != null) {
      var _ = send(HttpRequest.newBuilder().DELETE(), path, WaitLimits.BRIEF.outage());
    }
  }

  private String send(HttpRequest.Builder request, String path, Duration patience)
      throws IOException {
    long deadline = System.nanoTime() + patience.toNanos();
    request.header("Authorization", "Bearer " + profile.token()).timeout(TIMEOUT);
    try {
      for (int turn = current; ; turn++) {
        URI gateway = profile.gateways().get(turn % profile.gateways().size());
        try {
          String answer = sendOnce(request.uri(gateway.resolve(path)).build());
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

  private String sendOnce(HttpRequest request) throws IOException, InterruptedException {
    String gateway = "the gateway at " + request.uri().getAuthority();
    HttpResponse<String> response;
    try {
      response = http.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new UnavailableException(gateway + " does not answer: " + e);
    }
    if (response.statusCode() / 100 == 2) {
      return response.body();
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
