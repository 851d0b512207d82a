package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SubmitRequest;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Speaks to one member as one user. It follows no redirect and repeats nothing. */
record ApiClient(HttpClient http, String url, String token) {
  static final JsonMapper JSON = new JsonMapper();

  ApiClient as(String otherToken) {
    return new ApiClient(http, url, otherToken);
  }

  /** A string is sent as it is, and any other body as JSON. */
  CompletableFuture<HttpResponse<String>> start(
      String method, String path, Object body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .timeout(Rig.PATIENCE.multipliedBy(2))
            .method(
                method,
                HttpRequest.BodyPublishers.ofString(
                    body instanceof String text ? text : JSON.writeValueAsString(body)));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  HttpResponse<String> send(String method, String path, Object body, String... headers) {
    return start(method, path, body, headers).join();
  }

  /** The first status that is not 503. */
  int statusOnceAvailable(String path) throws Exception {
    var status = new AtomicInteger();
    Rig.eventually(
        "an answer",
        () -> {
          status.set(send("GET", path, "").statusCode());
          return status.get() != 503;
        });
    return status.get();
  }

  static <T> T parse(HttpResponse<String> response, Class<T> type) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JSON.readValue(response.body(), type);
  }

  <T> T get(String path, Class<T> type) {
    return parse(send("GET", path, ""), type);
  }

  Refusal refused(String method, String path, Object body) {
    HttpResponse<String> response = send(method, path, body);
    assertThat(response.statusCode()).as(response.body()).isGreaterThanOrEqualTo(400);
    Refusal refusal = JSON.readValue(response.body(), Refusal.class);
    assertThat(response.statusCode()).isEqualTo(refusal.reason().httpStatus());
    assertThat(response.headers().firstValueAsLong("Retry-After").orElse(0))
        .isEqualTo(refusal.retryAfterSeconds());
    return refusal;
  }

  static ReserveRequest reservation(String output, boolean replace) {
    return ReserveRequest.of(
            UUID.randomUUID().toString(), "hash", System.currentTimeMillis(), output)
        .replace(replace)
        .build();
  }

  String reserve(ReserveRequest request) {
    return parse(send("POST", "/v1/jobs", request), JobStatus.class).id();
  }

  /** One stage of tasks that each cover positions 0 to 100. */
  static SubmitRequest plan(String name, int tasks) {
    SubmitRequest.Stage stage =
        new SubmitRequest.Stage(
            "scan",
            new SubmitRequest.Part(new byte[] {1, 2, 3}, null),
            List.of(),
            Stream.generate(() -> new SubmitRequest.Task(0, 100, 0, null)).limit(tasks).toList(),
            0);
    return new SubmitRequest(
        name, null, List.of(stage), "csv", List.of(new SubmitRequest.Column("n", "BIGINT")));
  }

  String submit(ReserveRequest request, SubmitRequest plan) {
    String job = reserve(request);
    return parse(send("PUT", "/v1/jobs/" + job + "/plan", plan), JobStatus.class).id();
  }

  String submit(String output, int tasks) {
    return submit(reservation(output, false), plan("test", tasks));
  }

  JobStatus awaitEnd(String job) {
    return get("/v1/jobs/" + job + "?wait=" + Rig.PATIENCE.toMillis(), JobStatus.class);
  }

  /** The value of one series, spelt with its labels; zero if it has not appeared. */
  double metric(String series) {
    return send("GET", "/metrics", "")
        .body()
        .lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length() + 1)))
        .sum();
  }
}
