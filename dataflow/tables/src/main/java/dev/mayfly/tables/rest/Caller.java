package dev.mayfly.tables.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Sends signed-in requests, follows no redirect, and keeps secrets out of errors. Thread-safe. */
final class Caller implements AutoCloseable {
  private static final Duration LONGEST_CALL = Duration.ofSeconds(20);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int MOST_TRIES = 3;
  private static final int LONGEST_QUOTE = 300;
  private static final int MOST_BYTES = 256 << 20;
  private static final long USUAL_TOKEN_SECONDS = 3600;
  private static final String SECRET = "[!-~]{1,16384}";

  /** A token that OAuth 2 has given, and the {@link System#nanoTime} from which it is not used. */
  private record Granted(String token, long staleAt) {}

  /** A request has had no answer. */
  private static final class Silence extends IOException {
    private static final long serialVersionUID = 1;
    private final boolean wasQuick;

    Silence(String message, boolean wasQuick) {
      super(message);
      this.wasQuick = wasQuick;
    }
  }

  private interface Attempt {
    Reply make() throws IOException;
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final SignIn signIn;
  private final URI ownTokens;
  private final List<String> secrets;
  private volatile @Nullable Granted granted;

  /** The address is where the catalog itself gives out tokens. */
  Caller(SignIn signIn, URI ownTokens) {
    this.signIn = signIn;
    this.ownTokens = ownTokens;
    secrets =
        switch (signIn) {
          case SignIn.Token given -> List.of(checked(given.token(), given.source()));
          case SignIn.Client given -> List.of(checked(secretOf(given), given.source()));
          case SignIn.Anonymous _, SignIn.Signer _ -> List.of();
        };
  }

  private static String secretOf(SignIn.Client client) {
    return client.credential().substring(client.credential().indexOf(':') + 1);
  }

  private static String checked(String secret, String source) {
    if (!secret.matches(SECRET)) {
      throw new BadInputException(source + " must hold one secret, in ASCII and with no spaces.");
    }
    return secret;
  }

  /** Tries a few times, and throws {@link BadInputException} if no answer comes. */
  Reply get(URI address) throws IOException {
    return patiently(
        () -> {
          boolean hadToken = granted != null;
          Reply reply = signed("GET", address, new byte[0]);
          return hadToken && granted == null ? signed("GET", address, new byte[0]) : reply;
        });
  }

  /** Sends it once. After an IOException it may have arrived, or may arrive yet. */
  Reply post(URI address, byte[] json) throws IOException {
    return signed("POST", address, json);
  }

  private static Reply patiently(Attempt attempt) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        Reply reply = attempt.make();
        if (tries == MOST_TRIES || (reply.status() < 500 && reply.status() != 429)) {
          return reply;
        }
      } catch (Silence e) {
        if (tries == MOST_TRIES || !e.wasQuick) {
          throw new BadInputException(String.valueOf(e.getMessage()));
        }
      }
      try {
        Thread.sleep(PAUSE.multipliedBy(tries));
      } catch (InterruptedException e) {
        throw interrupted();
      }
    }
  }

  private Reply signed(String method, URI address, byte[] json) throws IOException {
    Map<String, String> headers =
        switch (signIn) {
          case SignIn.Anonymous _ -> Map.of();
          case SignIn.Token given -> Map.of("Authorization", "Bearer " + given.token());
          case SignIn.Client client -> Map.of("Authorization", "Bearer " + tokenOf(client));
          case SignIn.Signer signer -> signer.headersOf(method, address, json);
        };
    HttpRequest.Builder request = HttpRequest.newBuilder(address);
    headers.forEach(request::header);
    if (method.equals("POST")) {
      request
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofByteArray(json));
    }
    Reply reply =
        send(
            request.build(),
            headers.values().stream().map(value -> value.replaceFirst("^Bearer ", "")).toList());
    if (reply.status() == 401 || reply.status() == 419) {
      granted = null;
    }
    return reply;
  }

  private String tokenOf(SignIn.Client client) throws IOException {
    Granted known = granted;
    long now = System.nanoTime();
    if (known != null && now - known.staleAt() < 0) {
      return known.token();
    }
    int colon = client.credential().indexOf(':');
    String form =
        "grant_type=client_credentials&scope=%s&client_secret=%s%s"
            .formatted(
                encode(Objects.requireNonNullElse(client.scope(), "catalog")),
                encode(secretOf(client)),
                colon < 0 ? "" : "&client_id=" + encode(client.credential().substring(0, colon)));
    URI server = Objects.requireNonNullElse(client.server(), ownTokens);
    HttpRequest request =
        HttpRequest.newBuilder(server)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString(form))
            .build();
    JsonNode answer = patiently(() -> send(request, List.of())).require();
    String token = checked(answer.path("access_token").asText(""), "The answer of " + server);
    long seconds =
        Math.clamp(answer.path("expires_in").asLong(USUAL_TOKEN_SECONDS), 0, USUAL_TOKEN_SECONDS);
    granted = new Granted(token, now + TimeUnit.SECONDS.toNanos(seconds) / 2);
    return token;
  }

  private Reply send(HttpRequest request, List<String> hidden) throws IOException {
    Future<HttpResponse<byte[]>> call =
        http.sendAsync(request, BodyHandlers.limiting(BodyHandlers.ofByteArray(), MOST_BYTES));
    try {
      HttpResponse<byte[]> response = call.get(LONGEST_CALL.toSeconds(), TimeUnit.SECONDS);
      JsonNode body = jsonOf(response.body());
      String said = body.at("/error/message").asText(body.path("error_description").asText(""));
      String problem =
          response.statusCode() == 200
              ? "did not answer as an Iceberg REST catalog does"
              : "answered " + response.statusCode() + (said.isEmpty() ? "" : ": " + said);
      return new Reply(response.statusCode(), body, shown(request, problem, hidden));
    } catch (ExecutionException e) {
      throw new Silence(shown(request, "failed: " + e.getCause(), hidden), true);
    } catch (TimeoutException e) {
      throw new Silence(
          shown(request, "did not answer within " + LONGEST_CALL.toSeconds() + " s", hidden),
          false);
    } catch (InterruptedException e) {
      throw interrupted();
    } finally {
      call.cancel(true);
    }
  }

  private static JsonNode jsonOf(byte[] body) {
    try {
      return JsonUtil.mapper().readTree(body);
    } catch (IOException quotesTheBody) {
      return MissingNode.getInstance();
    }
  }

  /** A server's error may repeat what it was sent. */
  private String shown(HttpRequest request, String problem, List<String> hidden) {
    String text =
        Stream.concat(secrets.stream(), hidden.stream())
            .flatMap(secret -> Stream.of(secret, encode(secret)))
            .reduce(problem, (rest, secret) -> rest.replace(secret, "***"));
    return request.uri() + " " + text.substring(0, Math.min(text.length(), LONGEST_QUOTE)) + ".";
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while asking a catalog");
  }

  static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
