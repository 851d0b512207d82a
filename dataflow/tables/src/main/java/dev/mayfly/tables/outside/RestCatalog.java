package dev.mayfly.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.IcebergOptions;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Asks an Iceberg REST catalog for one table. A secret goes only to an address that the table's
 * definition names, so it follows no redirect, and no address in the catalog's configuration.
 */
final class RestCatalog implements AutoCloseable {
  private static final Duration LONGEST_CALL = Duration.ofSeconds(20);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int MOST_TRIES = 3;
  private static final int LONGEST_QUOTE = 300;
  private static final String SECRET = "[!-~]{1,16384}";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final IcebergOptions options;
  private final OutsideFiles files;
  private final String root;
  private final List<String> secrets = new ArrayList<>();
  private @Nullable String token;

  RestCatalog(IcebergOptions options, OutsideFiles files) {
    this.options = options;
    this.files = files;
    this.root = String.valueOf(options.catalog()).replaceFirst("/*$", "/v1/");
  }

  /** The metadata of {@code NAMESPACE.TABLE}. */
  JsonNode load(String table) throws IOException {
    int dot = table.lastIndexOf('.');
    if (dot < 1 || dot == table.length() - 1 || table.contains("://")) {
      throw new BadInputException("With the option catalog, its location must be NAMESPACE.TABLE.");
    }
    signIn();
    String warehouse = options.warehouse();
    JsonNode config = get("config" + (warehouse == null ? "" : "?warehouse=" + encode(warehouse)));
    String prefix = setting(config, "prefix", "");
    String separator = URLDecoder.decode(setting(config, "namespace-separator", "%1F"), UTF_8);
    return get("%snamespaces/%s/tables/%s"
            .formatted(
                prefix.isEmpty() ? "" : prefix + "/",
                encode(table.substring(0, dot).replace(".", separator)),
                encode(table.substring(dot + 1))))
        .path("metadata");
  }

  private static String setting(JsonNode config, String name, String otherwise) {
    return config
        .path("overrides")
        .path(name)
        .asText(config.path("defaults").path(name).asText(otherwise));
  }

  private void signIn() throws IOException {
    if (options.tokenFile() != null) {
      token = secretIn(options.tokenFile());
    } else if (options.credentialFile() != null) {
      String credential = secretIn(options.credentialFile());
      int colon = credential.indexOf(':');
      String form =
          "grant_type=client_credentials&scope=%s&client_secret=%s%s"
              .formatted(
                  encode(Objects.requireNonNullElse(options.scope(), "catalog")),
                  encode(secret(credential.substring(colon + 1), options.credentialFile())),
                  colon < 0 ? "" : "&client_id=" + encode(credential.substring(0, colon)));
      URI server =
          Objects.requireNonNullElse(options.oauthServer(), URI.create(root + "oauth/tokens"));
      JsonNode answer =
          call(
              HttpRequest.newBuilder(server)
                  .header("Content-Type", "application/x-www-form-urlencoded")
                  .POST(HttpRequest.BodyPublishers.ofString(form))
                  .build());
      token = secret(answer.path("access_token").asText(""), "The answer of " + server);
    }
  }

  private String secretIn(String file) throws IOException {
    String text = new String(files.read(files.locationOf(file)), UTF_8);
    return secret(text.replaceFirst("^\uFEFF", "").strip(), file);
  }

  private String secret(String text, String source) {
    if (!text.matches(SECRET)) {
      throw new BadInputException(source + " must hold one secret, in ASCII and with no spaces.");
    }
    secrets.addAll(List.of(text, encode(text)));
    return text;
  }

  private JsonNode get(String path) throws IOException {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(root + path));
    return call(
        (token == null ? request : request.header("Authorization", "Bearer " + token)).build());
  }

  /** Every failure is the input's, since nothing in the cluster can mend it. */
  private JsonNode call(HttpRequest request) throws IOException {
    try {
      for (int tries = 1; ; tries++) {
        try {
          HttpResponse<byte[]> response =
              http.sendAsync(
                      request,
                      BodyHandlers.limiting(BodyHandlers.ofByteArray(), OutsideFiles.MOST_BYTES))
                  .get(LONGEST_CALL.toSeconds(), TimeUnit.SECONDS);
          if (tries == MOST_TRIES
              || (response.statusCode() < 500 && response.statusCode() != 429)) {
            return bodyOf(response);
          }
        } catch (ExecutionException e) {
          if (tries == MOST_TRIES) {
            throw failure(request, "failed: " + e.getCause());
          }
        }
        Thread.sleep(PAUSE.multipliedBy(tries));
      }
    } catch (TimeoutException e) {
      throw failure(request, "did not answer within " + LONGEST_CALL.toSeconds() + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while asking " + request.uri());
    }
  }

  private JsonNode bodyOf(HttpResponse<byte[]> response) {
    JsonNode body;
    try {
      body = JsonUtil.mapper().readTree(response.body());
    } catch (IOException quotesTheBody) {
      body = MissingNode.getInstance();
    }
    if (response.statusCode() != 200) {
      String said = body.at("/error/message").asText(body.path("error_description").asText(""));
      throw failure(
          response.request(),
          "answered " + response.statusCode() + (said.isEmpty() ? "" : ": " + said));
    } else if (!body.isObject()) {
      throw failure(response.request(), "did not answer as an Iceberg REST catalog does");
    }
    return body;
  }

  /** A server's error may repeat what it was sent. */
  private BadInputException failure(HttpRequest request, String problem) {
    String shown = secrets.stream().reduce(problem, (text, secret) -> text.replace(secret, "***"));
    return new BadInputException(
        request.uri() + " " + shown.substring(0, Math.min(shown.length(), LONGEST_QUOTE)) + ".");
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
