package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.http.Tls;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends the protocol's requests one at a time, each to the gateway that the test chooses. */
record RawClient(TestCluster cluster, HttpClient http, String token) implements AutoCloseable {
  static RawClient of(TestCluster cluster, String token) throws IOException {
    var tls = Tls.fromEnvironment(cluster.nodes().profile().environment()).clientContext();
    return new RawClient(
        cluster,
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls).build(),
        token);
  }

  RawClient as(String otherToken) {
    return new RawClient(cluster, http, otherToken);
  }

  HttpResponse<String> send(int gateway, String method, String path, String body) {
    return send(request(gateway, path), method, body);
  }

  private HttpRequest.Builder request(int gateway, String path) {
    return HttpRequest.newBuilder(cluster.nodes().url("gateway-" + gateway).resolve(path));
  }

  private HttpResponse<String> send(HttpRequest.Builder request, String method, String body) {
    return http.sendAsync(
            request
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .timeout(Eventually.DEADLINE)
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }

  JsonNode post(int gateway, String sql) {
    return parse(send(gateway, "POST", "/v1/statement", sql));
  }

  JsonNode post(int gateway, String sql, String key) {
    return parse(
        send(
            request(gateway, "/v1/statement").header("X-Trino-Session", "mayfly.key=" + key),
            "POST",
            sql));
  }

  JsonNode next(int gateway, JsonNode last) {
    return parse(send(gateway, "GET", nextPath(last), ""));
  }

  /** Follows a statement to its end, taking these gateways in turn. Returns every response. */
  List<JsonNode> finish(JsonNode first, int... gateways) {
    List<JsonNode> responses = new ArrayList<>(List.of(first));
    while (responses.getLast().has("nextUri")) {
      assertThat(responses).hasSizeLessThan(500);
      responses.add(next(gateways[responses.size() % gateways.length], responses.getLast()));
    }
    return responses;
  }

  static String errorOf(List<JsonNode> responses) {
    return responses.getLast().path("error").path("errorName").asString("");
  }

  static String nextPath(JsonNode response) {
    return URI.create(response.get("nextUri").asString()).getRawPath();
  }

  private static JsonNode parse(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response::body).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body());
  }

  @Override
  public void close() {
    http.close();
  }
}
