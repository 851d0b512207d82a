package dev.mayfly.client.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.scheduler.api.SubmitRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** One HTTP exchange with one member. It uses the JDK's oldest client, which starts fastest. */
final class Transport {
  private static final Duration CONNECT = Duration.ofSeconds(2);
  private static final int MAX_REPLY_BYTES = 256 << 20;

  /** A command that hands its statement to a gateway loads Jackson only after that. */
  private static final class Json {
    private static final JsonInclude.Value UNLESS_NULL =
        JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null);

    // A newer scheduler may say more than this client knows.
    static final JsonMapper MAPPER =
        JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            // An older one refuses a field that it does not know.
            .withConfigOverride(
                SubmitRequest.Phase.class, type -> type.setIncludeAsProperty(UNLESS_NULL))
            .withConfigOverride(StatementTry.class, type -> type.setIncludeAsProperty(UNLESS_NULL))
            .build();
  }

  private final String token;
  private final @Nullable String gatewaySecret;
  private final @Nullable SSLSocketFactory tls;

  Transport(String token, @Nullable SSLSocketFactory tls) {
    this(token, null, tls);
  }

  private Transport(String token, @Nullable String gatewaySecret, @Nullable SSLSocketFactory tls) {
    this.token = token;
    this.gatewaySecret = gatewaySecret;
    this.tls = tls;
  }

  Transport actingFor(String userToken, String secret) {
    return new Transport(userToken, secret, tls);
  }

  static void rehearse(List<Object> requests, List<Object> replies) {
    requests.forEach(Json.MAPPER::writeValueAsBytes);
    replies.forEach(
        reply -> Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(reply), reply.getClass()));
  }

  /** What to send, to whichever member, and how long that member is asked to hold it. */
  record Request(String method, String path, byte @Nullable [] body, Duration held) {
    static Request get(String path) {
      return poll(path, Duration.ZERO);
    }

    static Request poll(String path, Duration held) {
      return new Request("GET", path, null, held);
    }

    static Request write(String method, String path, Object body) {
      return new Request(method, path, Json.MAPPER.writeValueAsBytes(body), Duration.ZERO);
    }
  }

  /**
   * A member's whole answer.
   *
   * @param beforeLevels whether it is from a scheduler that states no release
   */
  record Reply(
      URI member, int status, @Nullable String location, boolean beforeLevels, byte[] body) {
    boolean succeeded() {
      return status / 100 == 2;
    }

    <T> T as(Class<T> type) throws IOException {
      try {
        return Json.MAPPER.readValue(body, type);
      } catch (JacksonException e) {
        throw new IOException(
            "%s answered HTTP %d, but not as a Mayfly scheduler does".formatted(member, status), e);
      }
    }

    Refusal refusal() throws IOException {
      return as(Refusal.class);
    }
  }

  Reply send(URI member, Request request, Duration timeout) throws IOException {
    var connection = (HttpURLConnection) member.resolve(request.path()).toURL().openConnection();
    if (tls != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls);
    }
    connection.setConnectTimeout((int) CONNECT.toMillis());
    connection.setReadTimeout((int) timeout.toMillis());
    connection.setInstanceFollowRedirects(false);
    connection.setRequestMethod(request.method());
    connection.setRequestProperty("Authorization", "Bearer " + token);
    if (gatewaySecret != null) {
      connection.setRequestProperty(SignedIn.GATEWAY_HEADER, gatewaySecret);
    }
    connection.setRequestProperty("User-Agent", "mayfly");
    connection.setRequestProperty(Release.HEADER, Release.CURRENT.toString());
    connection.setRequestProperty("Accept", "application/json");
    byte[] body = request.body();
    if (body != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      try (OutputStream out = connection.getOutputStream()) {
        out.write(body);
      }
    }
    int status = connection.getResponseCode();
    try (InputStream in =
        status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      byte[] answer = in == null ? new byte[0] : in.readNBytes(MAX_REPLY_BYTES);
      if (answer.length < connection.getContentLengthLong()) {
        throw new IOException("the answer was cut off");
      }
      boolean beforeLevels =
          connection.getHeaderField("Mayfly-Time") != null
              && connection.getHeaderField(Release.HEADER) == null;
      return new Reply(member, status, connection.getHeaderField("Location"), beforeLevels, answer);
    }
  }
}
