package dev.mayfly.platform.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.platform.profile.PlatformJson;
import dev.mayfly.platform.profile.Profile;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Calls a platform's admin routes. Thread-safe. */
public final class PlatformClient {
  public static final String KEY_PREFIX = "MAYFLY_PLATFORM";
  public static final String SERVICE = "lambda";
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  /** The platform answered, and said no. */
  public static final class Refused extends IOException {
    private static final long serialVersionUID = 1;
    private final int status;

    Refused(int status, String body) {
      super("the platform answered " + status + ": " + body.strip());
      this.status = status;
    }

    public int status() {
      return status;
    }
  }

  private final URI endpoint;
  private final SigV4 signer;
  private final Tls tls;
  private @Nullable HttpClient http;

  public PlatformClient(URI endpoint, Credentials credentials, Tls tls) {
    this.endpoint = endpoint;
    this.signer = new SigV4(credentials, StorageSettings.DEFAULT_REGION, SERVICE);
    this.tls = tls;
  }

  /** Trusts what this process's {@code MAYFLY_TLS_*} variables say. */
  public PlatformClient(URI endpoint, String accessKey, String secretKey) {
    this(endpoint, new Credentials(accessKey, secretKey), Tls.fromEnvironment(System.getenv()));
  }

  /** Takes the keys and the trust store from a cluster's variables. */
  public PlatformClient(URI endpoint, Map<String, String> environment) {
    this(
        endpoint,
        Credentials.fromEnvironment(environment, KEY_PREFIX),
        Tls.fromEnvironment(environment));
  }

  public Meter meter() throws IOException {
    return call("GET", "/admin/meter", null, Meter.class);
  }

  public FaultReport faults() throws IOException {
    return call("GET", "/admin/faults", null, FaultReport.class);
  }

  public List<HostView> hosts() throws IOException {
    return List.of(call("GET", "/admin/hosts", null, HostView[].class));
  }

  /** The most recently ended runs, and then those that are still running. */
  public List<InvocationView> invocations() throws IOException {
    return List.of(call("GET", "/admin/invocations", null, InvocationView[].class));
  }

  public Profile profile() throws IOException {
    return call("GET", "/admin/profile", null, Profile.class);
  }

  public Profile setProfile(Profile profile) throws IOException {
    return call("PUT", "/admin/profile", profile, Profile.class);
  }

  /** Changes only the fields named, such as {@code Map.of("faults", "5%", "lifetime", "20s")}. */
  public Profile changeProfile(Map<String, ?> fields) throws IOException {
    return call("PUT", "/admin/profile", fields, Profile.class);
  }

  /** Returns the faults that fired, once they have. It is empty if there was nothing to hit. */
  public List<FiredFault> inject(Injection injection) throws IOException {
    return List.of(call("POST", "/admin/inject", injection, FiredFault[].class));
  }

  /** Ends every idle sandbox, and says how many there were. */
  public int dropWarm() throws IOException {
    return call("POST", "/admin/drop-warm", null, Integer.class);
  }

  /** Makes a signed call with a JSON body and a JSON answer. */
  public <T> T call(String method, String path, @Nullable Object body, Class<T> answer)
      throws IOException {
    byte[] bytes = body == null ? new byte[0] : PlatformJson.MAPPER.writeValueAsBytes(body);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(endpoint.resolve(path))
            .timeout(TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(bytes));
    var covered =
        new SigV4.Request(method, path, "", Map.of("host", hostHeader()), SigV4.sha256Hex(bytes));
    Map<String, String> headers = signer.sign(covered, Instant.now());
    headers.remove("host");
    headers.forEach(request::header);
    HttpResponse<byte[]> response = send(request.build());
    if (response.statusCode() != 200) {
      throw new Refused(response.statusCode(), new String(response.body(), UTF_8));
    }
    return PlatformJson.ofAnyRelease(response.body(), answer);
  }

  /** As the JDK's client writes it. */
  private String hostHeader() {
    int usual = "https".equals(endpoint.getScheme()) ? 443 : 80;
    return endpoint.getPort() == usual ? endpoint.getHost() : endpoint.getRawAuthority();
  }

  private HttpResponse<byte[]> send(HttpRequest request) throws IOException {
    try {
      return http().send(request, HttpResponse.BodyHandlers.ofByteArray());
    } catch (IOException e) {
      throw new IOException("cannot reach the platform at " + endpoint + ": " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while calling the platform");
    }
  }

  private synchronized HttpClient http() throws IOException {
    if (http == null) {
      http =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .connectTimeout(CONNECT_TIMEOUT)
              .sslContext(tls.clientContext())
              .build();
    }
    return http;
  }
}
